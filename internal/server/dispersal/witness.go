package dispersal

import (
	"context"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// preferredWitnessCount exceeds the at most 3 storage nodes by which a certificate's signers miss a witness quorum.
const preferredWitnessCount = 8

// ConfirmHeader returns nil once a witness quorum holds a certified header durably. The certificate's
// signers already do. If ctx ends first, the error names the members that did not answer.
func (s *Sender) ConfirmHeader(ctx context.Context, blockHeader header.Header, certificate header.Certificate) error {
	network := s.runtime.Network
	isSigner := func(node roster.NodeID) bool {
		return node.Role == roster.RoleStorage && certificate.HasSigner(node.Index)
	}
	includeSigners := func(holders roster.NodeSet) func(roster.NodeID) bool {
		return func(node roster.NodeID) bool { return isSigner(node) || holders[node] }
	}
	nonSigners := slices.DeleteFunc(slices.Clone(s.peers.storage), isSigner)
	payload := EncodeRecord(ledger.Record{Header: blockHeader, Certificate: certificate})
	holders := Replication{
		Nodes:     slices.Concat(nonSigners, s.peers.relays),
		Preferred: s.peers.sampleConnected(nonSigners, preferredWitnessCount),
		StoreAt: func(ctx context.Context, node roster.NodeID) error {
			_, err := s.runtime.Mesh.Request(ctx, node, KindWitnessHeader, payload, 0)
			return err
		},
		IsSufficient: func(holders roster.NodeSet) bool { return network.HasWitnessQuorum(includeSigners(holders)) },
	}.Run(ctx)
	return network.CheckWitnessQuorum(includeSigners(holders))
}

// serveWitnessRequest answers once the record is on this server's disk.
func (r *Replica) serveWitnessRequest(ctx context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
	if from != producerID {
		return nil, fmt.Errorf("witness request from %s, which is not the producer", from)
	}
	announced, err := DecodeRecord(payload)
	if err != nil {
		return nil, err
	}
	record, added, err := r.storeCandidate(candidate{record: announced, origin: originGossip, fromProducer: true})
	if err != nil {
		return nil, err
	}
	if added != 0 && !record.Verified {
		r.startDownload(record)
	}
	return nil, r.ledger.Flush(ctx)
}
