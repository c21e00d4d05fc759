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

// Sealer ends an epoch for a producer of a later one.
type Sealer struct {
	// Key is that of the later epoch's producer.
	Key   *roster.PrivateKey
	Ended *roster.Network
	// EndHeight is the first height after Ended.
	EndHeight uint64
	Requester transport.Requester
}

// Seal makes a witness quorum promise the final term, and then calls FetchHistory. After a nil
// error, the Outcome includes every recent header that has a receipt or may get one.
func (s Sealer) Seal(ctx context.Context) (Outcome, error) {
	claim := Record{Term: finalTerm}.Sign(s.Ended, s.Key)
	err := witness.Quorum{
		Network: s.Ended, Preferred: s.Ended.ListNodes(roster.RoleStorage, roster.RoleRelay),
		StoreAt: func(ctx context.Context, node roster.NodeID) (uint64, error) {
			incarnation, _, err := s.sendSeal(ctx, node, reportRequest{claim: claim, firstHeight: header.MaxHeight})
			return incarnation, err
		},
	}.Run(ctx)
	if err != nil {
		return Outcome{}, fmt.Errorf("seal epoch %d: %w", s.Ended.Epoch, err)
	}
	return s.FetchHistory(ctx)
}

// FetchHistory returns the recent headers and reservations of a start quorum. If ctx ends first,
// it returns an error together with those of the servers that have answered.
func (s Sealer) FetchHistory(ctx context.Context) (Outcome, error) {
	claim, learned := Record{Term: finalTerm}.Sign(s.Ended, s.Key), newHistory(s.Ended, nil, nil)
	firstHeight := getFirstAllocatedHeight(s.EndHeight - min(s.EndHeight, epoch.MaxLeadHeights))
	checkQuorum := func(hasReported func(roster.NodeID) bool) error { // Only current storage nodes answer.
		return s.Ended.CheckStartQuorum(hasReported, func(node roster.NodeID) bool { return node.Role == roster.RoleStorage && hasReported(node) })
	}
	collectReports(ctx, s.Ended, s.Ended.ListNodes(roster.RoleStorage), checkQuorum, func(ctx context.Context, node roster.NodeID) error {
		if learned.hasReported(node) {
			return nil
		}
		_, received, err := s.sendSeal(ctx, node, reportRequest{claim: claim, firstHeight: firstHeight, fingerprints: learned.listFingerprints()})
		if err != nil {
			return err
		}
		return learned.addReport(node, received)
	})
	outcome := Outcome{Headers: learned.listHeaders(), Reservations: learned.listReservations()}
	if err := checkQuorum(learned.hasReported); err != nil {
		return outcome, fmt.Errorf("learn the headers of epoch %d: %w", s.Ended.Epoch, err)
	}
	return outcome, nil
}

func (s Sealer) sendSeal(ctx context.Context, node roster.NodeID, request reportRequest) (incarnation uint64, _ report, _ error) {
	request.known = Record{Term: finalTerm} // No allocation is needed.
	reply, err := s.Requester.Request(ctx, node, KindSeal, request.encode(), incarnationSize+maxReportSize)
	if err != nil {
		return 0, report{}, err
	}
	reader := wire.NewReader(reply)
	incarnation = reader.ReadUint64()
	received, err := decodeReport(reader.ReadRemaining())
	return incarnation, received, err
}
