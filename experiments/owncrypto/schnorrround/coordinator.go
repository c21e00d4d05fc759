package schnorrround

import (
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/experiments/owncrypto/schnorr"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/voting"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// attemptTimeout runs from a header's first nonce. By then, light nodes have the BLS form.
	attemptTimeout = 4 * time.Second
	// replacementTimeout is how long a quorum that includes previously failed
	// signers waits for other voters to replace them.
	replacementTimeout = 200 * time.Millisecond
)

// coordinator is an aggregator's side of the Schnorr rounds. It challenges one
// quorum per header, and produces nothing if any of those signers fails.
type coordinator struct {
	runtime *Runtime
	router  *router

	lock     sync.Mutex
	attempts map[header.Hash]*attempt
	// failureCounts holds, by storage index, the consecutive challenges that got no valid and timely share.
	failureCounts []int
}

func newCoordinator(runtime *Runtime, router *router) *coordinator {
	c := &coordinator{
		runtime: runtime, router: router,
		attempts: make(map[header.Hash]*attempt), failureCounts: make([]int, len(runtime.Network.Storage)),
	}
	router.registerHandler(KindShare, c.handleShare)
	return c
}

// startAttempt makes addNonce accept nonces for hash, also after its BLS certificate exists.
func (c *coordinator) startAttempt(hash header.Hash) {
	c.lock.Lock()
	defer c.lock.Unlock()
	if c.attempts[hash] == nil && len(c.attempts) < voting.MaxHeaderCount {
		c.attempts[hash] = &attempt{hash: hash, nonces: make(map[int]*schnorr.Nonce), shares: make(map[int]schnorr.Share)}
		time.AfterFunc(attemptTimeout, func() { c.finishAttempt(hash) })
	}
}

// addNonce reports whether nonce completed a quorum and the challenge was sent.
func (c *coordinator) addNonce(hash header.Hash, storageIndex int, nonce *schnorr.Nonce) bool {
	c.lock.Lock()
	if current := c.attempts[hash]; current != nil && current.session == nil {
		if current.nonces[storageIndex] == nil && len(current.nonces)+1 == c.runtime.Network.Quorum() {
			time.AfterFunc(replacementTimeout, func() { c.sendChallenge(hash, true) })
		}
		current.nonces[storageIndex] = nonce
	}
	c.lock.Unlock()
	return c.sendChallenge(hash, false)
}

// sendChallenge reports whether it started the second round for hash.
func (c *coordinator) sendChallenge(hash header.Hash, allowFailedSigners bool) bool {
	payload, signerIndices := c.prepareChallenge(hash, allowFailedSigners)
	for _, storageIndex := range signerIndices {
		c.router.sendMessage(storageIndex, KindChallenge, payload)
	}
	return payload != nil
}

// prepareChallenge returns a payload at most once per attempt.
func (c *coordinator) prepareChallenge(hash header.Hash, allowFailedSigners bool) (payload []byte, signerIndices []int) {
	c.lock.Lock()
	defer c.lock.Unlock()
	current := c.attempts[hash]
	if current == nil || current.session != nil {
		return nil, nil
	}
	quorum := c.runtime.Network.Quorum()
	signerIndices = current.selectSigners(quorum, c.failureCounts)
	if signerIndices == nil || c.failureCounts[signerIndices[quorum-1]] > 0 && !allowFailedSigners {
		return nil, nil
	}
	return current.createChallenge(c.runtime.Network, signerIndices).encode(), signerIndices
}

func (c *coordinator) handleShare(storageIndex int, payload []byte) error {
	hash, share, err := decodeShare(payload)
	if err != nil {
		return err
	}
	c.lock.Lock()
	isComplete := c.attempts[hash] != nil && c.attempts[hash].addShare(storageIndex, share, time.Now())
	c.lock.Unlock()
	if isComplete {
		c.finishAttempt(hash)
	}
	return nil
}

// finishAttempt releases the attempt for hash, and sends its certificate to the relays if it is valid.
func (c *coordinator) finishAttempt(hash header.Hash) {
	c.lock.Lock()
	finished := c.attempts[hash]
	delete(c.attempts, hash)
	c.lock.Unlock()
	if finished == nil || finished.session == nil {
		return
	}
	certificate, failedSigners := finished.combineShares(c.runtime.Network)
	c.updateFailureCounts(finished, failedSigners)
	if certificate == nil {
		c.runtime.CountDrop("schnorr_attempt_failed")
		c.runtime.Logger.Info("no Schnorr certificate: shares are missing or invalid", "header_hash", hash, "storage_indices", failedSigners)
		return
	}
	payload := EncodeSchnorrCertificate(hash, certificate)
	for _, relay := range c.runtime.Network.ListNodes(roster.RoleRelay) {
		c.runtime.Mesh.Send(relay, KindSchnorrCertificate, transport.PriorityHigh, payload)
	}
}

func (c *coordinator) updateFailureCounts(finished *attempt, failedSigners []int) {
	c.lock.Lock()
	defer c.lock.Unlock()
	for storageIndex := range finished.nonces {
		if slices.Contains(failedSigners, storageIndex) || slices.Contains(finished.lateSigners, storageIndex) {
			c.failureCounts[storageIndex]++
		} else {
			c.failureCounts[storageIndex] = 0
		}
	}
}
