package term

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/witness"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// storeTimeout bounds the rounds that store one record, and reportTimeout the reports of a start quorum.
	storeTimeout  = 5 * time.Second
	reportTimeout = 20 * time.Second
	// The reports of prefetchCount servers are requested first, so that the others omit their headers.
	prefetchCount   = 3
	prefetchTimeout = 2 * time.Second
)

// ErrSuperseded reports that another process has claimed the same or a later term.
var ErrSuperseded = errors.New("another producer process has claimed a later term")

// Candidate is a producer process that competes for terms. It is safe for concurrent use.
type Candidate struct {
	runtime      *service.Runtime
	file         *stateFile
	reservations []Reservation
	processID    uint64
	// isClaiming is set during Elect, and isElecting once that has a witness quorum's promise.
	isClaiming, isElecting atomic.Bool
	health                 health

	mutex sync.Mutex
	// ownAllocation is the latest one whose blocks and receipts this disk has.
	ownAllocation Record
	// endTerm ends the context of the term that this process holds. It is nil without one.
	endTerm context.CancelCauseFunc
}

// NewCandidate loads the State and registers its handlers on runtime.Mesh. The caller must call Run and RunHealthChecks.
func NewCandidate(runtime *service.Runtime) (*Candidate, error) {
	file, err := openStateFile(runtime)
	if err != nil {
		return nil, err
	}
	state := file.getState()
	c := &Candidate{runtime: runtime, file: file, reservations: loadReservations(runtime, state), processID: rand.Uint64(), ownAllocation: state.Allocation}
	runtime.Mesh.Handle(KindRecord, 1+maxRecordSize, func(_ roster.NodeID, payload []byte) error {
		defer c.endSupersededTerm()
		return file.mergeMessage(payload)
	})
	runtime.Mesh.HandleRequest(KindPing, transport.RequestOptions{}, c.servePing)
	runtime.Mesh.OnLinkChange(func(peer roster.NodeID, connected bool) {
		if allocation, isHeld := c.getHeldAllocation(); connected && isHeld {
			runtime.Mesh.Send(peer, KindRecord, transport.PriorityHigh, encodeRecord(allocation))
		}
	})
	return c, nil
}

// GetState returns the latest claim and allocation that this process knows.
func (c *Candidate) GetState() State { return c.file.getState() }

func (c *Candidate) getHeldAllocation() (_ Record, isHeld bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.ownAllocation, c.endTerm != nil
}

func (c *Candidate) endSupersededTerm() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.endTerm != nil && c.file.getState().GetPromisedTerm() > c.ownAllocation.Term {
		c.endTerm(ErrSuperseded)
		c.endTerm = nil
	}
}

// Election holds the inputs of Elect.
type Election struct {
	// Vacancy is the result of FindVacancy. The election claims the term after it, even if a later one is known by now.
	Vacancy *Vacancy
	// LastHeight is a height that is known to be used. The term starts above it.
	LastHeight uint64
	// Terms holds, by height, the terms of the blocks on the producer's disk.
	Terms map[uint64][]uint64
	// Signed are headers that the producer has, so that servers need not send them.
	Signed []header.Header
	// CheckStartQuorum returns nil if the servers that have reported are a start quorum.
	CheckStartQuorum func(hasReported func(roster.NodeID) bool) error
	// FilterHeaders, if set, returns the reported headers that may keep their heights. The heights of the others stay unused.
	// It must keep every header that has a certificate.
	FilterHeaders func(context.Context, []ReportedHeader) ([]ReportedHeader, error)
	// BeforeAllocation receives the outcome before it is stored anywhere.
	BeforeAllocation func(Outcome)
}

// Outcome is what an election has learned and decided.
type Outcome struct {
	Allocation Record
	// Headers and Reservations are the recent ones that Allocation admits.
	Headers      []ReportedHeader
	Reservations []Reservation
	// IsDiskOld means that another disk has stored a later allocation, and so may have sent receipts that this one lacks.
	IsDiskOld bool
}

// Elect makes one attempt to win the next term. The returned context ends with ctx, with Resign, or with
// the cause ErrSuperseded. Call Elect again only after an error or after that context has ended.
func (c *Candidate) Elect(ctx context.Context, election Election) (context.Context, Outcome, error) {
	c.isClaiming.Store(true)
	defer c.isClaiming.Store(false)
	claim := Record{Term: cmp.Or(election.Vacancy, &Vacancy{c.file.getState().GetPromisedTerm()}).Term + 1, ProcessID: c.processID}.Sign(c.runtime.Network, c.runtime.Key)
	if c.file.getState().IsSealed() {
		return nil, Outcome{}, ErrSuperseded
	}
	_ = c.file.mergeRecords(claim)
	if err := c.storeRecord(ctx, claim); err != nil {
		return nil, Outcome{}, fmt.Errorf("claim term %d: %w", claim.Term, err)
	}
	c.isElecting.Store(true)
	defer c.isElecting.Store(false)
	c.runtime.Mesh.SetYielding(false)
	learned := newHistory(c.runtime.Network, election.Signed, c.reservations)
	if err := c.fetchReports(ctx, claim, getFirstAllocatedHeight(election.LastHeight), learned, election.CheckStartQuorum); err != nil {
		return nil, Outcome{}, fmt.Errorf("learn the headers before term %d: %w", claim.Term, err)
	}
	outcome, err := c.allocateHeights(ctx, claim, election, learned)
	if err != nil {
		return nil, Outcome{}, err
	}
	election.BeforeAllocation(outcome)
	if err := c.storeAllocation(ctx, outcome.Allocation); err != nil {
		return nil, Outcome{}, fmt.Errorf("allocate the heights of term %d: %w", claim.Term, err)
	}
	termCtx, endTerm := context.WithCancelCause(ctx)
	c.mutex.Lock()
	c.endTerm = endTerm
	c.mutex.Unlock()
	c.endSupersededTerm()
	// A server that was not current, or was linked later, has not stored the allocation.
	payload := encodeRecord(outcome.Allocation)
	for _, server := range c.listConnectedServers() {
		c.runtime.Mesh.Send(server, KindRecord, transport.PriorityBatched, payload)
	}
	return termCtx, outcome, nil
}

func getFirstAllocatedHeight(lastHeight uint64) uint64 {
	return lastHeight - min(lastHeight, HistoryLength) + 1
}

func (c *Candidate) allocateHeights(ctx context.Context, claim Record, election Election, learned *history) (Outcome, error) {
	state, lastHeight, terms := c.file.getState(), election.LastHeight, maps.Clone(election.Terms)
	addTerm := func(height, term uint64) {
		lastHeight, terms[height] = max(lastHeight, height), append(slices.Clip(terms[height]), term)
	}
	outcome := Outcome{Headers: learned.listHeaders(), Reservations: learned.listReservations()}
	// No server has voted for a header above the limit, and a later term than the claim has no witness quorum.
	termLimit := max(claim.Term, getTermLimit(c.runtime.Now()))
	outcome.Headers = slices.DeleteFunc(outcome.Headers, func(r ReportedHeader) bool { return r.Header.Term > termLimit })
	highestTerm := state.Allocation.Term
	for _, reported := range outcome.Headers {
		lastHeight, highestTerm = max(lastHeight, reported.Header.Height), max(highestTerm, reported.Header.Term)
	}
	if highestTerm >= claim.Term { // Every server may have lost the term, and light nodes have returned its headers.
		_ = c.file.mergeRecords(Record{Term: highestTerm, ProcessID: c.processID}.Sign(c.runtime.Network, c.runtime.Key))
		return Outcome{}, ErrSuperseded
	}
	if election.FilterHeaders != nil {
		var err error
		if outcome.Headers, err = election.FilterHeaders(ctx, outcome.Headers); err != nil {
			return Outcome{}, fmt.Errorf("check the headers before term %d: %w", claim.Term, err)
		}
	}
	for _, reported := range outcome.Headers {
		addTerm(reported.Header.Height, reported.Header.Term)
	}
	for _, reservation := range outcome.Reservations {
		addTerm(reservation.Height, 0)
	}
	// The previous process may have assigned heights up to its first one without publishing them.
	// Servers would refuse a height far above every header, which only a leaked key would allocate.
	if firstHeight := state.Allocation.GetFirstHeight(); lastHeight == 0 || firstHeight <= lastHeight+header.HeightWindow/2 {
		lastHeight = max(lastHeight+1, firstHeight) - 1
	}
	spans := state.Allocation.Allocate(claim.Term, getFirstAllocatedHeight(lastHeight), lastHeight, terms)
	outcome.Allocation = Record{Term: claim.Term, Revision: 1, ProcessID: c.processID, Spans: spans}.Sign(c.runtime.Network, c.runtime.Key)
	outcome.Headers = slices.DeleteFunc(outcome.Headers, func(r ReportedHeader) bool { return !outcome.Allocation.Admits(r.Header.Height, r.Header.Term) })
	outcome.Reservations = slices.DeleteFunc(outcome.Reservations, func(r Reservation) bool { return !outcome.Allocation.Admits(r.Height, 0) })
	ownAllocation, _ := c.getHeldAllocation()
	outcome.IsDiskOld = state.Allocation.IsAfter(ownAllocation)
	return outcome, nil
}

// Resign ends the held term with cause, so that the process runs another election.
func (c *Candidate) Resign(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.endTerm != nil {
		c.endTerm(cause)
		c.endTerm = nil
	}
}

// Revise stores the next revision of the held allocation on a witness quorum.
// A later election from an earlier copy of this disk then has Outcome.IsDiskOld.
func (c *Candidate) Revise(ctx context.Context) error {
	c.mutex.Lock()
	if c.endTerm == nil {
		c.mutex.Unlock()
		return ErrSuperseded
	}
	c.ownAllocation.Revision++
	c.ownAllocation = c.ownAllocation.Sign(c.runtime.Network, c.runtime.Key)
	allocation := c.ownAllocation
	c.mutex.Unlock()
	return c.storeAllocation(ctx, allocation)
}

// storeAllocation writes the producer's own disk first. If that fails, the disk counts as old at the next start.
func (c *Candidate) storeAllocation(ctx context.Context, allocation Record) error {
	_ = c.file.mergeRecords(allocation)
	c.mutex.Lock()
	if allocation.IsAfter(c.ownAllocation) {
		c.ownAllocation = allocation
	}
	c.mutex.Unlock()
	if err := c.file.saveState(State{Allocation: allocation}); err != nil {
		c.runtime.Logger.Warn("cannot write the term", "error", err)
	}
	return c.storeRecord(ctx, allocation)
}

// storeRecord returns nil once a witness quorum has granted record.
func (c *Candidate) storeRecord(ctx context.Context, record Record) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	payload, refusals := encodeRecord(record), c.newRefusalSet(cancel)
	return refusals.explainError(witness.Quorum{
		Network: c.runtime.Network, Preferred: c.listConnectedServers(),
		StoreAt: func(ctx context.Context, node roster.NodeID) (uint64, error) {
			reply, err := c.runtime.Mesh.Request(ctx, node, KindStore, payload, incarnationSize)
			if refusals.addResult(node, err); err != nil {
				return 0, err
			}
			return decodeIncarnation(reply)
		},
	}.Run(ctx))
}

func (c *Candidate) fetchReports(ctx context.Context, claim Record, firstHeight uint64, learned *history, checkQuorum func(func(roster.NodeID) bool) error) error {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	refusals := c.newRefusalSet(cancel)
	fetchReport := func(ctx context.Context, node roster.NodeID) error {
		if learned.hasReported(node) {
			return nil
		}
		request := reportRequest{claim, c.file.getState().Allocation, firstHeight, learned.listFingerprints()}
		reply, err := c.runtime.Mesh.Request(ctx, node, KindGetReport, request.encode(), maxReportSize)
		if refusals.addResult(node, err); err != nil {
			return err
		}
		received, err := decodeReport(reply)
		if err == nil {
			err = c.file.mergeRecords(received.state.Allocation)
		}
		if err != nil {
			return err
		}
		return learned.addReport(node, received)
	}
	collectReports(ctx, c.runtime.Network, c.sampleServers(roster.RoleStorage, prefetchCount), checkQuorum, fetchReport)
	return refusals.explainError(checkQuorum(learned.hasReported))
}

// collectReports calls fetchReport for one of the preferred servers, and then for all until they pass checkQuorum or ctx ends.
func collectReports(
	ctx context.Context, network *roster.Network, preferred []roster.NodeID,
	checkQuorum func(func(roster.NodeID) bool) error, fetchReport func(context.Context, roster.NodeID) error,
) {
	rand.Shuffle(len(preferred), func(i, j int) { preferred[i], preferred[j] = preferred[j], preferred[i] })
	sample := preferred[:min(len(preferred), prefetchCount)]
	prefetchCtx, cancelPrefetch := context.WithTimeout(ctx, prefetchTimeout)
	defer cancelPrefetch()
	witness.Replication{
		Nodes: sample, Preferred: sample[:min(1, len(sample))], StoreAt: fetchReport,
		IsSufficient: func(holders roster.NodeSet) bool { return len(holders) > 0 },
	}.Run(prefetchCtx)
	servers := network.ListNodes(roster.RoleStorage, roster.RoleRelay)
	witness.Replication{
		Nodes: servers, Preferred: servers, StoreAt: fetchReport,
		IsSufficient: func(holders roster.NodeSet) bool { return checkQuorum(holders.Has) == nil },
	}.Run(ctx)
}

// PollHeight asks one storage node and one relay for their terms, and returns the highest height
// that either reports. The height is not authenticated.
func (c *Candidate) PollHeight(ctx context.Context) uint64 {
	defer c.endSupersededTerm()
	var heights [2]uint64
	var requests sync.WaitGroup
	for index, server := range append(c.sampleServers(roster.RoleStorage, 1), c.sampleServers(roster.RoleRelay, 1)...) {
		requests.Go(func() {
			heights[index], _ = c.file.fetchStatus(transport.WithSilentCancel(ctx), c.runtime.Mesh, server, false)
		})
	}
	requests.Wait()
	return max(heights[0], heights[1])
}

func (c *Candidate) listConnectedServers() []roster.NodeID {
	servers := c.runtime.Network.ListNodes(roster.RoleStorage, roster.RoleRelay)
	return slices.DeleteFunc(servers, func(node roster.NodeID) bool { return !c.runtime.Mesh.IsConnected(node) })
}

// sampleServers returns up to limit connected servers of role, in random order.
func (c *Candidate) sampleServers(role roster.Role, limit int) []roster.NodeID {
	servers := slices.DeleteFunc(c.listConnectedServers(), func(node roster.NodeID) bool { return node.Role != role })
	rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	return servers[:min(len(servers), limit)]
}

// refusalSet ends a step of an election once the servers that have not refused its term are no witness quorum.
type refusalSet struct {
	candidate *Candidate
	cancel    context.CancelFunc

	mutex        sync.Mutex
	nodes        roster.NodeSet
	isSuperseded bool
}

func (c *Candidate) newRefusalSet(cancel context.CancelFunc) *refusalSet {
	return &refusalSet{candidate: c, cancel: cancel, nodes: roster.NodeSet{}}
}

func (s *refusalSet) addResult(node roster.NodeID, err error) {
	if !transport.HasCode(err, codeSuperseded) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.nodes[node] = true
	runtime := s.candidate.runtime
	if !runtime.Network.HasWitnessQuorum(func(node roster.NodeID) bool { return !s.nodes[node] && runtime.Mesh.IsConnected(node) }) {
		s.isSuperseded = true
		s.cancel()
	}
}

// explainError is called after the step's requests have ended.
func (s *refusalSet) explainError(err error) error {
	if err != nil && s.isSuperseded {
		return ErrSuperseded
	}
	return err
}
