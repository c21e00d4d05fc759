package voting

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

// RelayCertifier creates joint certificates on a relay. It sends the relay's votes to every
// other relay, aggregates the votes that it receives, and publishes the result through the
// Replica, which reports it to Events.OnJointCertificate. It is safe for concurrent use.
type RelayCertifier struct {
	runtime *service.Runtime
	replica *dispersal.Replica
	// peers are the other relays.
	peers    []roster.NodeID
	votes    *relayVoteTable
	repairer *repairer
	gate     *witnessGate
}

// NewRelayCertifier registers the handlers of KindRelayVote, KindGetRelayVote and witness.KindWitnessed on the runtime's mesh.
// The caller passes the Replica's events to HandleBlock and HandleCertificate, and calls Run.
func NewRelayCertifier(runtime *service.Runtime, replica *dispersal.Replica) *RelayCertifier {
	relays := runtime.Network.ListNodes(roster.RoleRelay)
	c := &RelayCertifier{
		runtime: runtime,
		replica: replica,
		peers:   slices.Delete(relays, runtime.Self.Index, runtime.Self.Index+1),
		votes:   newRelayVoteTable(runtime.Network),
	}
	c.repairer, c.gate = newRepairer(c), newWitnessGate(c)
	runtime.Mesh.Handle(KindRelayVote, relayVoteMessageSize, c.handleVote)
	return c
}

// HandleBlock votes for a block that this relay has verified, unless it has a joint certificate.
// It leaves an old certified block to the rate-limited repair, because a light node may have caused its fetch.
func (c *RelayCertifier) HandleBlock(record ledger.Record) {
	isOld := record.Certificate != nil && record.Header.Height+header.HeightWindow <= c.replica.Ledger().Head()
	if record.JointCertificate == nil && !isOld {
		c.Vote(record.Header)
	}
}

// HandleCertificate completes the joint certificate of record if its relay votes are present. It does not block.
func (c *RelayCertifier) HandleCertificate(record ledger.Record) {
	if record.Header.Height+header.HeightWindow > c.replica.Ledger().Head() { // No vote waits for the history of a catch-up.
		c.runtime.Mesh.FlushBatched()
	}
	c.votes.scheduleTally(record.Header.Hash())
}

// Vote signs blockHeader and sends the vote to every relay. The vote states that the caller verified the whole block.
// Until the storage certificate exists, the vote waits for the write of the samples that the relay sends next.
func (c *RelayCertifier) Vote(blockHeader header.Header) {
	message := c.signVote(blockHeader.Hash())
	payload := message.Encode()
	for _, peer := range c.peers {
		c.runtime.Mesh.Send(peer, KindRelayVote, transport.PriorityBatched, payload)
	}
	if record, _ := c.replica.Ledger().Get(message.Hash); record.Certificate != nil {
		c.runtime.Mesh.FlushBatched()
	}
	c.votes.addVote(c.runtime.Self.Index, message)
}

func (c *RelayCertifier) signVote(hash header.Hash) RelayVoteMessage {
	return RelayVoteMessage{Hash: hash, Vote: header.SignVote(c.runtime.Key, hash)}
}

// Run aggregates votes and repairs missing joint certificates until ctx is cancelled, and then returns nil.
// Pairing checks run here, so that they block no link.
func (c *RelayCertifier) Run(ctx context.Context) error {
	var repair sync.WaitGroup
	defer repair.Wait()
	defer c.gate.confirmations.Wait()
	repair.Go(func() { c.repairer.run(ctx) })
	for timing.WaitForSignal(ctx, c.votes.hasScheduledTallies) {
		for hash, tally := range c.votes.takeScheduledTallies() {
			c.aggregateVotes(ctx, hash, tally)
		}
	}
	return nil
}

func (c *RelayCertifier) handleVote(from roster.NodeID, payload []byte) error {
	if from.Role != roster.RoleRelay {
		return fmt.Errorf("relay vote from %s, which is not a relay", from)
	}
	message, err := decodeRelayVote(payload)
	if err == nil && !c.votes.addVote(from.Index, message) {
		c.runtime.CountDrop("excluded_relay_vote")
	}
	return err
}

// aggregateVotes verifies the votes once this relay has the block or its storage certificate, so
// invented hashes cost no pairing. If the storage certificate comes last, it costs one point addition.
func (c *RelayCertifier) aggregateVotes(ctx context.Context, hash header.Hash, tally *relayTally) {
	record, _ := c.replica.Ledger().Get(hash)
	if record.JointCertificate != nil || record.Certificate == nil && !record.Verified {
		return
	}
	if tally.aggregator == nil {
		tally.aggregator = header.NewRelayAggregator(c.runtime.Network, hash)
	}
	for relayIndex, vote := range c.votes.takePendingVotes(tally) {
		for _, invalidIndex := range tally.aggregator.Add(relayIndex, vote) {
			c.runtime.CountDrop("invalid_relay_vote")
			c.votes.excludeRelay(invalidIndex)
		}
	}
	if record.Certificate == nil || !tally.aggregator.HasQuorum() || !c.gate.admitRecord(ctx, record) {
		return
	}
	joint, err := tally.aggregator.Join(record.Certificate)
	if err != nil {
		c.runtime.Logger.Warn("joint certificate not created", "height", record.Header.Height, "error", err)
		return
	}
	c.replica.PublishJointCertificate(record, joint)
}
