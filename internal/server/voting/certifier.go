// Package voting turns votes into certificates. On a storage node, a Certifier sends each vote to a few
// aggregators chosen by header hash, and to more after each timeout; they produce the storage certificate.
// On a relay, a RelayCertifier sends each vote to every relay, and adds a quorum of the relays' votes to
// the storage certificate, which yields the joint certificate.
package voting

import (
	"context"
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
)

// MaxHeaderCount bounds the headers with a pending vote, and separately those
// being aggregated. Beyond it, the header with the lowest height is evicted.
const MaxHeaderCount = 256

// Hooks connects a Certifier to its node. Both functions are required, are
// called without the Certifier's locks, and must not block.
type Hooks struct {
	// AdmitHeader reports whether the header is authentic and still needs a
	// certificate. Votes for other headers are neither collected nor sent again.
	AdmitHeader func(header.Header) bool
	// OnCertificate receives each verified certificate that this node aggregated. A header's second one
	// has enough signers to be its witnesses.
	OnCertificate func(header.Header, header.Certificate)
}

// Certifier sends this node's votes and aggregates received ones. It is safe
// for concurrent use.
type Certifier struct {
	admitHeader func(header.Header) bool
	sender      *sender
	collector   *collector
}

// NewCertifier registers the handler of KindVote on the runtime's mesh.
func NewCertifier(runtime *service.Runtime, hooks Hooks) *Certifier {
	c := &Certifier{admitHeader: hooks.AdmitHeader, collector: newCollector(runtime, hooks.OnCertificate)}
	c.sender = newSender(runtime, hooks.AdmitHeader, func(message VoteMessage) {
		c.addVote(runtime.Self.Index, message)
	})
	runtime.Mesh.Handle(KindVote, voteMessageSize, c.handleVote)
	runtime.Mesh.OnLinkChange(c.sender.handleLinkChange)
	return c
}

// SubmitVote sends vote, and keeps sending it until CancelHeader is called or
// AdmitHeader refuses the header.
func (c *Certifier) SubmitVote(blockHeader header.Header, vote header.Vote) {
	c.sender.addVote(blockHeader, vote)
}

// CancelHeader releases all state of a header that was certified or rejected.
// If this node's vote was pending, it returns the time since SubmitVote.
func (c *Certifier) CancelHeader(hash header.Hash) (elapsed time.Duration, wasPending bool) {
	c.collector.removeCollection(hash)
	return c.sender.removeVote(hash)
}

// RecordCertificate takes the signers of the highest certificate as evidence of
// which aggregators are running. certificate must be verified and stay unmodified.
func (c *Certifier) RecordCertificate(height uint64, certificate header.Certificate) {
	c.sender.recordCertificate(height, certificate)
}

// CountPendingVotes returns the number of this node's votes that await a certificate.
func (c *Certifier) CountPendingVotes() int { return c.sender.countVotes() }

// Run resends votes until ctx is cancelled, and then returns nil.
func (c *Certifier) Run(ctx context.Context) error {
	c.sender.run(ctx)
	return nil
}

func (c *Certifier) handleVote(from roster.NodeID, payload []byte) error {
	if from.Role != roster.RoleStorage {
		return fmt.Errorf("vote from %s, which is not a storage node", from)
	}
	message, err := DecodeVote(payload)
	if err == nil {
		c.addVote(from.Index, message)
	}
	return err
}

func (c *Certifier) addVote(storageIndex int, message VoteMessage) {
	if c.admitHeader(message.Header) {
		c.collector.addVote(storageIndex, message.Header, message.Vote)
	}
}

// evictLowestHeight makes room in a full table and reports whether it did.
func evictLowestHeight[Entry any](table map[header.Hash]Entry, getHeight func(Entry) uint64) bool {
	if len(table) < MaxHeaderCount {
		return false
	}
	lowestHash, lowestHeight := header.Hash{}, ^uint64(0)
	for hash, entry := range table {
		if height := getHeight(entry); height <= lowestHeight {
			lowestHash, lowestHeight = hash, height
		}
	}
	delete(table, lowestHash)
	return true
}
