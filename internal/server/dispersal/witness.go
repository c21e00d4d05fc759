package dispersal

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/peerset"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// preferredWitnessCount exceeds the at most 3 storage nodes by which a certificate's signers miss a witness quorum.
	preferredWitnessCount = 8
	incarnationSize       = 8
	// maxIncarnationCount bounds the rounds that one server can cause by reporting restarts.
	maxIncarnationCount = 3
)

// confirmation asks servers, in rounds, to store one header.
type confirmation struct {
	sender      *Sender
	certificate header.Certificate
	payload     []byte

	mutex        sync.Mutex
	incarnations map[roster.NodeID][]string // the distinct replies of each server
	// repeated holds the servers whose reply in this round equals one in an earlier round.
	// All of them had the header when this round began.
	repeated roster.NodeSet
	pruned   roster.NodeSet // the servers that refused because they have pruned the header
}

// ConfirmHeader returns nil once a witness quorum holds a certified header durably. The certificate's
// signers already do. Servers then keep the block for the network's retention. If ctx ends first, the
// error names the members that did not answer. It wraps retrieval.ErrPruned if the servers that have not pruned the header are no witness quorum.
//
// The members of a mixed quorum must hold the header at one moment. Otherwise a member could lose its disk
// and become current without the header, before the last one has stored it.
func (s *Sender) ConfirmHeader(ctx context.Context, blockHeader header.Header, certificate header.Certificate) (err error) {
	network := s.runtime.Network
	c := &confirmation{
		sender: s, certificate: certificate, payload: EncodeRecord(ledger.Record{Header: blockHeader, Certificate: certificate}),
		incarnations: map[roster.NodeID][]string{}, pruned: roster.NodeSet{},
	}
	defer func() {
		if err != nil && !network.HasWitnessQuorum(func(node roster.NodeID) bool { return !c.pruned[node] }) {
			err = fmt.Errorf("height %d: %w", blockHeader.Height, retrieval.ErrPruned)
		}
	}()
	nonSigners := slices.DeleteFunc(slices.Clone(s.peers.Storage), c.includeSigners(nil))
	holders := c.runRound(ctx, slices.Concat(nonSigners, s.peers.Relays), s.peers.SampleConnected(nonSigners, preferredWitnessCount),
		func(holders roster.NodeSet) bool { return network.HasWitnessQuorum(c.includeSigners(holders)) })
	if err := network.CheckWitnessQuorum(c.includeSigners(holders)); err != nil {
		return err
	}
	isStorageOnly := func(holders roster.NodeSet) bool { return network.HasStorageWitnessQuorum(c.includeSigners(holders)) }
	isSufficient := func(holders roster.NodeSet) bool {
		return isStorageOnly(holders) || network.HasWitnessQuorum(holders.Has)
	}
	servers := slices.Concat(s.peers.Storage, s.peers.Relays)
	for !isStorageOnly(holders) && !network.HasWitnessQuorum(c.repeated.Has) {
		if holders = c.runRound(ctx, servers, servers, isSufficient); !isSufficient(holders) {
			return network.CheckWitnessQuorum(holders.Has)
		}
	}
	if s.needsRenewal(blockHeader.Hash()) {
		return c.renewRetention(ctx, servers)
	}
	return nil
}

// renewRetention returns nil once a quorum of storage nodes has answered. Signers must answer too:
// a request restarts their retention of the block, and fails if they have pruned it.
func (c *confirmation) renewRetention(ctx context.Context, servers []roster.NodeID) error {
	network := c.sender.runtime.Network
	checkQuorum := func(holders roster.NodeSet) error {
		return network.CheckCount(roster.RoleStorage, network.Quorum(), holders.Has)
	}
	holders := c.runRound(ctx, servers, servers, func(holders roster.NodeSet) bool { return checkQuorum(holders) == nil })
	if err := checkQuorum(holders); err != nil {
		return err
	}
	// The end of a round cancels its pending requests.
	remaining := slices.DeleteFunc(c.sender.peers.ListConnected(), holders.Has)
	ctx, cancel := context.WithTimeout(ctx, replicationHedgeDelay)
	defer cancel()
	laterHolders := c.runRound(ctx, remaining, remaining, func(holders roster.NodeSet) bool { return len(holders) == len(remaining) })
	for _, relay := range c.sender.peers.Relays {
		if !holders[relay] && !laterHolders[relay] {
			c.sender.missedRenewals.addRenewal(relay, missedRenewal{payload: c.payload, expiry: time.Now().Add(network.Retention)})
		}
	}
	return nil
}

func (c *confirmation) includeSigners(holders roster.NodeSet) func(roster.NodeID) bool {
	return func(node roster.NodeID) bool {
		return holders[node] || node.Role == roster.RoleStorage && c.certificate.HasSigner(node.Index)
	}
}

func (c *confirmation) runRound(ctx context.Context, nodes, preferred []roster.NodeID, isSufficient func(roster.NodeSet) bool) roster.NodeSet {
	c.repeated = roster.NodeSet{}
	return Replication{Nodes: nodes, Preferred: preferred, StoreAt: c.storeAt, IsSufficient: isSufficient}.Run(ctx)
}

func (c *confirmation) storeAt(ctx context.Context, node roster.NodeID) error {
	reply, err := c.sender.runtime.Mesh.Request(ctx, node, KindWitnessHeader, c.payload, incarnationSize)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if remote, isRemote := errors.AsType[*transport.RemoteError](err); isRemote && strings.HasSuffix(remote.Message, "refused: header_pruned") {
		c.pruned[node] = true
	}
	if err != nil {
		return err
	}
	switch known := c.incarnations[node]; {
	case slices.Contains(known, string(reply)):
		c.repeated[node] = true
	case len(known) == maxIncarnationCount:
		return fmt.Errorf("%s reported more than %d incarnations", node, maxIncarnationCount)
	default:
		c.incarnations[node] = append(known, string(reply))
	}
	return nil
}

// serveWitnessRequest answers once the record is on this server's disk. The reply is
// an incarnation, which changes when the server restarts or its ledger loses records.
func (r *Replica) serveWitnessRequest(ctx context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
	if from != peerset.Producer {
		return nil, fmt.Errorf("witness request from %s, which is not the producer", from)
	}
	announced, err := DecodeRecord(payload)
	if err != nil {
		return nil, err
	}
	generation, _ := r.ledger.GetGeneration()
	record, added, err := r.storeCandidate(candidate{record: announced, origin: originGossip, fromProducer: true})
	if err != nil {
		return nil, err
	}
	if err := r.renewRetention(record); err != nil {
		return nil, err
	}
	if added != 0 && !record.Verified {
		r.downloads.Start(record)
	}
	return binary.BigEndian.AppendUint64(nil, r.syncState.runID+generation), r.ledger.Flush(ctx)
}
