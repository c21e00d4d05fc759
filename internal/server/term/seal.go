package term

import (
	"context"
	"fmt"
	"math"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/witness"
	"github.com/baltra/dasnet/internal/transport"
)

// finalTerm is claimed by a producer of a later epoch, and never allocated. A server that has promised it
// therefore casts no first vote in its epoch again, and no producer of that epoch wins another term.
const finalTerm = math.MaxUint64

// IsSealed reports whether a producer of a later epoch has ended the epoch.
func (s State) IsSealed() bool { return s.Claim.Term == finalTerm }

// IsSealed is State.IsSealed.
func (s *Server) IsSealed() bool { return s.file.getState().IsSealed() }

// serveSeal is serveReport for the final term. Its caller need not be a member, because the signature authorizes it.
func (s *Server) serveSeal(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
	request, err := decodeReportRequest(payload)
	if err != nil {
		return nil, err
	}
	if request.claim.Term != finalTerm {
		return nil, fmt.Errorf("a seal has term %d, expected %d", request.claim.Term, uint64(finalTerm))
	}
	if err := s.checkCurrent(); err != nil {
		return nil, err
	}
	wasSealed := s.IsSealed()
	if err := s.file.verifyRecord(request.claim); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	err = s.file.mergeRecords(request.claim)
	s.mutex.Unlock()
	if err == nil {
		err = s.saveState()
	}
	if err != nil {
		return nil, err
	}
	if !wasSealed {
		s.sendPromisedTerm(s.runtime.Network.ListNodes(roster.RoleProducer)...)
	}
	reply, err := s.buildReport(request)
	return append(appendUint64s(nil, s.incarnation), reply...), err
}

// SealEpoch makes a witness quorum of ended promise the final term, and returns the recent headers and reservations of a start quorum.
// These include every one that has a receipt or may get one. successorKey is that of a producer of a later epoch, and endHeight is the first height after ended.
func SealEpoch(ctx context.Context, successorKey *roster.PrivateKey, ended *roster.Network, endHeight uint64, requester transport.Requester) (Outcome, error) {
	claim, learned := Record{Term: finalTerm}.Sign(ended, successorKey), newHistory(ended, nil, nil)
	firstHeight := getFirstAllocatedHeight(endHeight - min(endHeight, epoch.MaxLeadHeights))
	checkQuorum := func(hasReported func(roster.NodeID) bool) error { // Only current storage nodes answer.
		return ended.CheckStartQuorum(hasReported, func(node roster.NodeID) bool { return node.Role == roster.RoleStorage && hasReported(node) })
	}
	sendSeal := func(ctx context.Context, node roster.NodeID, request reportRequest) (incarnation uint64, _ report, _ error) {
		request.claim, request.known = claim, Record{Term: finalTerm}
		reply, err := requester.Request(ctx, node, KindSeal, request.encode(), incarnationSize+maxReportSize)
		if err != nil {
			return 0, report{}, err
		}
		reader := wire.NewReader(reply)
		incarnation = reader.ReadUint64()
		received, err := decodeReport(reader.ReadRemaining())
		return incarnation, received, err
	}
	err := witness.Quorum{
		Network: ended, Preferred: ended.ListNodes(roster.RoleStorage, roster.RoleRelay),
		StoreAt: func(ctx context.Context, node roster.NodeID) (uint64, error) {
			incarnation, _, err := sendSeal(ctx, node, reportRequest{firstHeight: header.MaxHeight})
			return incarnation, err
		},
	}.Run(ctx)
	if err != nil {
		return Outcome{}, fmt.Errorf("seal epoch %d: %w", ended.Epoch, err)
	}
	collectReports(ctx, ended, ended.ListNodes(roster.RoleStorage), checkQuorum, func(ctx context.Context, node roster.NodeID) error {
		if learned.hasReported(node) {
			return nil
		}
		_, received, err := sendSeal(ctx, node, reportRequest{firstHeight: firstHeight, fingerprints: learned.listFingerprints()})
		if err != nil {
			return err
		}
		return learned.addReport(node, received)
	})
	if err := checkQuorum(learned.hasReported); err != nil {
		return Outcome{}, fmt.Errorf("learn the headers of epoch %d: %w", ended.Epoch, err)
	}
	return Outcome{Headers: learned.listHeaders(), Reservations: learned.listReservations()}, nil
}
