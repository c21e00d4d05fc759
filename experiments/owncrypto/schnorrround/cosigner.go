package schnorrround

import (
	"fmt"
	"maps"
	"sync"

	"github.com/baltra/dasnet/experiments/owncrypto/schnorr"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/voting"
)

// cosigner is a voter's side of the Schnorr rounds. It has a nonce only for a
// header that the node voted for, and only in memory.
type cosigner struct {
	runtime *Runtime
	router  *router

	lock   sync.Mutex
	nonces map[header.Hash]*unusedNonces
}

type unusedNonces struct {
	height       uint64
	byAggregator map[int]schnorr.SecretNonce
}

func newCosigner(runtime *Runtime, router *router) *cosigner {
	c := &cosigner{runtime: runtime, router: router, nonces: make(map[header.Hash]*unusedNonces)}
	router.registerHandler(KindChallenge, c.handleChallenge)
	return c
}

// issueNonce returns a fresh nonce, which entitles the storage node at
// aggregatorIndex to one share for votedHeader. It replaces an earlier one.
func (c *cosigner) issueNonce(votedHeader header.Header, aggregatorIndex int) *schnorr.Nonce {
	hash := votedHeader.Hash()
	secret, public := schnorr.GenerateNonce()
	c.lock.Lock()
	defer c.lock.Unlock()
	if c.nonces[hash] == nil {
		maps.DeleteFunc(c.nonces, func(_ header.Hash, entry *unusedNonces) bool {
			return entry.height+voting.MaxHeaderCount <= votedHeader.Height
		})
		c.nonces[hash] = &unusedNonces{votedHeader.Height, make(map[int]schnorr.SecretNonce)}
	}
	c.nonces[hash].byAggregator[aggregatorIndex] = secret
	return public
}

// removeNonce returns each nonce at most once.
func (c *cosigner) removeNonce(hash header.Hash, aggregatorIndex int) (nonce schnorr.SecretNonce, found bool) {
	c.lock.Lock()
	defer c.lock.Unlock()
	if entry := c.nonces[hash]; entry != nil {
		nonce, found = entry.byAggregator[aggregatorIndex]
		delete(entry.byAggregator, aggregatorIndex)
	}
	return nonce, found
}

func (c *cosigner) handleChallenge(aggregatorIndex int, payload []byte) error {
	received, err := decodeChallenge(c.runtime.Network, payload)
	if err != nil {
		return err
	}
	if !received.signers.Has(c.runtime.Self.Index) {
		return fmt.Errorf("challenge does not list %s as a signer", c.runtime.Self)
	}
	nonce, found := c.removeNonce(received.hash, aggregatorIndex)
	if !found {
		c.runtime.CountDrop("challenge_without_nonce") // This node may have restarted since its vote.
		return nil
	}
	share, err := received.newSession(c.runtime.Network).Sign(c.runtime.SchnorrKey, nonce)
	if err == nil {
		c.router.sendMessage(aggregatorIndex, KindShare, encodeShare(received.hash, share))
	}
	return err
}
