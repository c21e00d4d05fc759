package term

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
)

const statusTimeout = 10 * time.Second

var (
	errNotCurrent = errors.New("the server has not learned the headers and the term of a start quorum")
	// errWrite replaces an error whose text contains a local path.
	errWrite = errors.New("cannot write the term")
)

// Ledger is what a Server needs of its node. Its functions are called concurrently.
type Ledger struct {
	// IsCurrent reports whether the node has fetched the headers and the State of a start quorum, and lost no record since.
	IsCurrent func() bool
	// GetGeneration returns a number that changes when the node loses records.
	GetGeneration func() uint64
	// ListHeaders returns at most limit headers from firstHeight on, in ascending order of height.
	ListHeaders func(firstHeight uint64, limit int) []ReportedHeader
	// GetHead returns the highest certified height.
	GetHead func() uint64
	// OnWriteFailure, if not nil, receives each failed write of the State in place of the log. size is the file's maximum, in bytes.
	OnWriteFailure func(size int, err error)
}

// Server keeps the State of a storage node or relay. It is safe for concurrent use.
type Server struct {
	runtime      *service.Runtime
	ledger       Ledger
	file         *stateFile
	reservations *reservationSet
	incarnation  uint64

	// mutex makes the check of a record and its merge atomic.
	mutex sync.Mutex
	// granted is the latest claim that this process has granted. A term that is known only from the disk or from
	// peers is granted to nobody, because an earlier run may have granted it to another process.
	granted Record
	// firstTerm is that of a report while the ledger has firstTermGeneration.
	firstTerm, firstTermGeneration uint64
}

// NewServer loads the State and registers its handlers on runtime.Mesh.
func NewServer(runtime *service.Runtime, ledger Ledger) (*Server, error) {
	file, err := openStateFile(runtime)
	if err != nil {
		return nil, err
	}
	s := &Server{runtime: runtime, ledger: ledger, file: file, reservations: newReservationSet(runtime, file), incarnation: rand.Uint64()}
	runtime.Mesh.Handle(KindRecord, 1+maxRecordSize, s.handleRecord)
	runtime.Mesh.HandleRequest(KindGetStatus, transport.RequestOptions{MaxSize: statusRequestSize}, s.serveStatus)
	runtime.Mesh.HandleRequest(KindStore, transport.RequestOptions{MaxSize: 1 + maxRecordSize}, s.serveStore)
	runtime.Mesh.HandleRequest(KindGetReport, transport.RequestOptions{MaxSize: maxReportRequestSize}, s.serveReport)
	runtime.Mesh.HandleRequest(KindGetReservations, transport.RequestOptions{MaxSize: maxReservationRequestSize}, s.serveReservations)
	runtime.Mesh.HandleRequest(KindSeal, transport.RequestOptions{MaxSize: maxReportRequestSize, Public: true}, s.serveSeal)
	runtime.Mesh.HandleRequest(KindSurvey, transport.RequestOptions{MaxSize: statusRequestSize}, s.serveSurvey)
	runtime.Mesh.HandleRequest(KindPing, transport.RequestOptions{}, func(context.Context, roster.NodeID, []byte) ([]byte, error) { return nil, errNotActive })
	runtime.Mesh.OnLinkChange(func(peer roster.NodeID, connected bool) {
		if connected && peer.Role == roster.RoleProducer {
			s.sendPromisedTerm(peer)
		}
	})
	return s, nil
}

// Admits reports whether this server may cast a first vote for blockHeader, or witness it. The header must be in
// the ledger before the call, so that the report of any promise that the call does not see includes it.
func (s *Server) Admits(blockHeader header.Header) bool {
	return blockHeader.Term <= getTermLimit(s.runtime.Now()) && s.file.getState().Admits(blockHeader.Height, blockHeader.Term)
}

// CheckHeader fences the sender of a new header: it returns an error unless Admits holds, and then tells the
// linked producers of the later term.
func (s *Server) CheckHeader(blockHeader header.Header) error {
	if s.Admits(blockHeader) {
		return nil
	}
	s.sendPromisedTerm(s.runtime.Network.ListNodes(roster.RoleProducer)...)
	return fmt.Errorf("term %d may not use height %d in term %d", blockHeader.Term, blockHeader.Height, s.file.getState().GetPromisedTerm())
}

// GetFirstHeight returns the height from which the producer of the latest allocation continues, or 0.
func (s *Server) GetFirstHeight() uint64 { return s.file.getState().Allocation.GetFirstHeight() }

func (s *Server) sendPromisedTerm(producers ...roster.NodeID) {
	state := s.file.getState()
	if record := state.Claim; state.GetPromisedTerm() > 0 {
		if record.Term < state.Allocation.Term {
			record = state.Allocation
		}
		for _, producer := range producers {
			s.runtime.Mesh.Send(producer, KindRecord, transport.PriorityHigh, encodeRecord(record))
		}
	}
}

// CopyState returns nil once this server has the State and the reservations of peer. With mustBeCurrent, it fails unless peer is current when it answers.
func (s *Server) CopyState(ctx context.Context, peer roster.NodeID, mustBeCurrent bool) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	previous := s.file.getState()
	if _, err := s.file.fetchStatus(ctx, s.runtime.Mesh, peer, mustBeCurrent); err != nil {
		return err
	}
	if state := s.file.getState(); previous.isSupersededBy(state.Claim) || previous.isSupersededBy(state.Allocation) {
		_ = s.saveState() // The state is in memory, so a failed write is only an old disk for the next start.
	}
	return s.copyReservations(ctx, peer, mustBeCurrent)
}

// fetchStatus merges the State of peer in memory, and returns the highest height that peer reports.
func (f *stateFile) fetchStatus(ctx context.Context, mesh transport.Mesh, peer roster.NodeID, mustBeCurrent bool) (uint64, error) {
	reply, err := mesh.Request(ctx, peer, KindGetStatus, statusRequest{mustBeCurrent, f.getState().Allocation}.encode(), maxStatusSize)
	if err != nil {
		return 0, err
	}
	fetched, err := decodeStatus(reply)
	if err != nil {
		return 0, err
	}
	return fetched.highestHeight, f.mergeRecords(fetched.state.Claim, fetched.state.Allocation)
}

// PersistState returns nil once the State is on disk. It does not call Ledger.OnWriteFailure.
func (s *Server) PersistState() error { return s.file.saveState(s.file.getState()) }

func (s *Server) saveState() error {
	switch err := s.PersistState(); {
	case err == nil:
		return nil
	case s.ledger.OnWriteFailure != nil:
		s.ledger.OnWriteFailure(maxStateSize, err)
	default:
		s.runtime.Logger.Warn("cannot write the term", "error", err)
	}
	return errWrite
}

// handleRecord takes the allocation that the producer sends on each new link. It stays in memory,
// because a witness quorum already has it on disk.
func (s *Server) handleRecord(from roster.NodeID, payload []byte) error {
	if from.Role != roster.RoleProducer {
		return nil
	}
	return s.file.mergeMessage(payload)
}

func (s *Server) serveStatus(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
	request, err := decodeStatusRequest(payload)
	if err != nil {
		return nil, err
	}
	if request.mustBeCurrent && !s.ledger.IsCurrent() {
		return nil, errNotCurrent
	}
	reply := status{highestHeight: s.ledger.GetHead(), state: s.file.getState().omitKnown(request.known)}
	for _, reported := range s.ledger.ListHeaders(reply.highestHeight+1, header.HeightWindow) {
		reply.highestHeight = reported.Header.Height
	}
	return reply.encode(), nil
}

func (s *Server) serveStore(_ context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
	record, err := decodeRecord(payload)
	if err == nil {
		err = s.storeRecord(from, record)
	}
	if err != nil {
		return nil, err
	}
	return appendUint64s(nil, s.incarnation), nil
}

// storeRecord returns nil once record is granted and durable.
func (s *Server) storeRecord(from roster.NodeID, record Record) error {
	if from.Role != roster.RoleProducer {
		return fmt.Errorf("term request from %s, which is not a producer", from)
	}
	generation := s.ledger.GetGeneration()
	if err := s.checkCurrent(); err != nil {
		return err
	}
	if err := s.grantRecord(from, record, generation); err != nil {
		return err
	}
	return s.saveState()
}

// checkCurrent fails on a storage node that may have forgotten a promise. Any two quorums share a storage node.
func (s *Server) checkCurrent() error {
	if s.runtime.Self.Role == roster.RoleStorage && !s.ledger.IsCurrent() {
		return errNotCurrent
	}
	return nil
}

func (s *Server) grantRecord(from roster.NodeID, record Record, generation uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	promised, isClaim := s.file.getState().GetPromisedTerm(), record.Revision == 0
	isRepeated := record.Term == s.granted.Term && record.Signature == s.granted.Signature
	if record.Term < promised || isClaim && record.Term == promised && !isRepeated {
		s.sendPromisedTerm(from)
		return transport.WithCode(codeSuperseded, fmt.Errorf("term %d is refused, because term %d is promised", record.Term, promised))
	}
	if err := s.file.mergeRecords(record); err != nil {
		return err
	}
	if isClaim {
		s.granted = record
	}
	if isClaim && !isRepeated && (s.firstTerm == 0 || s.firstTermGeneration != generation) {
		s.firstTerm, s.firstTermGeneration = record.Term, generation
	}
	return nil
}

func (s *Server) getFirstTerm() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.firstTermGeneration != s.ledger.GetGeneration() {
		return 0
	}
	return s.firstTerm
}

// serveReport lists the headers only after the promise, so the server votes for no header of an earlier term that it omits.
func (s *Server) serveReport(_ context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
	request, err := decodeReportRequest(payload)
	if err == nil {
		err = s.storeRecord(from, request.claim)
	}
	if err != nil {
		return nil, err
	}
	return s.buildReport(request)
}

func (s *Server) buildReport(request reportRequest) ([]byte, error) {
	slices.Sort(request.fingerprints)
	isKnown := func(value fingerprint) bool {
		_, found := slices.BinarySearch(request.fingerprints, value)
		return found
	}
	reply := report{state: s.file.getState().omitKnown(request.known)}
	for _, reported := range s.ledger.ListHeaders(request.firstHeight, maxReportedCount) {
		entry := reportEntry{reported, getHashFingerprint(reported.Header.Hash())}
		if isKnown(entry.fingerprint) {
			entry.Header = header.Header{}
		}
		reply.entries = append(reply.entries, entry)
	}
	for _, reservation := range s.reservations.listReservations() {
		if reservation.Height >= request.firstHeight && !isKnown(reservation.getFingerprint()) && len(reply.reservations) < maxReservationCount {
			reply.reservations = append(reply.reservations, reservation)
		}
	}
	reply.firstTerm = s.getFirstTerm()
	return reply.encode(), s.checkCurrent() // The reads above may have met an I/O error.
}
