package term

import (
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

// Storage nodes have promised term 1 to another process, and the candidate has not learned that.
func TestRefusedElectionEndsAtOnceAndTheNextOneWinsALaterTerm(t *testing.T) {
	for name, test := range map[string]struct {
		refusingCount int
		expectedError error
		expectedTerm  uint64
	}{
		"ByEveryStorageNode": {6, ErrSuperseded, 2},
		"ByMoreThanAThird":   {3, ErrSuperseded, 2},
		"ByAThird":           {2, nil, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				candidate, servers := startCluster(t)
				network := candidate.runtime.Network
				for _, server := range servers[:test.refusingCount] {
					requireNoError(t, server.storeRecord(producerID, Record{Term: 1, ProcessID: candidate.processID + 1}.Sign(network, candidate.runtime.Key)))
				}
				election := Election{
					Terms: map[uint64][]uint64{}, BeforeAllocation: func(Outcome) {},
					CheckStartQuorum: func(hasReported func(roster.NodeID) bool) error {
						return network.CheckStartQuorum(hasReported, roster.NodeSet{}.Has)
					},
				}
				start := time.Now()
				_, outcome, err := candidate.Elect(t.Context(), election)
				if elapsed := time.Since(start); !errors.Is(err, test.expectedError) || elapsed >= storeTimeout {
					t.Fatalf("error is %v after %v, expected %v before storeTimeout", err, elapsed, test.expectedError)
				}
				if err != nil {
					_, outcome, err = candidate.Elect(t.Context(), election)
					requireNoError(t, err)
				}
				if outcome.Allocation.Term != test.expectedTerm {
					t.Errorf("term is %d, expected %d", outcome.Allocation.Term, test.expectedTerm)
				}
			})
		})
	}
}

// startCluster links a Candidate to 6 storage nodes, which come first in servers, and 6 relays. Their ledgers are current and empty.
func startCluster(t *testing.T) (candidate *Candidate, servers []*Server) {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Emulated links deliver their data even after both ends have closed.
	network, keys := rostertest.NewNetwork(t, 6, 6)
	hub := transporttest.NewHub(network)
	startNode := func(node roster.NodeID, registerHandlers func(*service.Runtime) error) {
		runtime := servicetest.NewRuntime(t, hub, network, keys[node], t.TempDir())
		requireNoError(t, registerHandlers(runtime))
		runtime.Mesh.(*transporttest.Mesh).Start()
	}
	for _, node := range network.ListNodes(roster.RoleStorage, roster.RoleRelay) {
		startNode(node, func(runtime *service.Runtime) error {
			server, err := NewServer(runtime, Ledger{
				GetGeneration: func() uint64 { return 0 },
				IsCurrent:     func() bool { return true }, ListHeaders: func(uint64, int) []ReportedHeader { return nil },
			})
			servers = append(servers, server)
			return err
		})
	}
	startNode(producerID, func(runtime *service.Runtime) (err error) {
		candidate, err = NewCandidate(runtime)
		return err
	})
	synctest.Wait()
	return candidate, servers
}

// A leaked key stores the record on every server that takes it.
func TestExtremeRecordDoesNotBlockTheNextElection(t *testing.T) {
	const lastHeight = 100
	for name, createRecord := range map[string]func(termLimit uint64) Record{
		"MaximumClaim": func(uint64) Record { return Record{Term: math.MaxUint64} },
		"MaximumAllocation": func(uint64) Record {
			return Record{Term: math.MaxUint64, Revision: 1, Spans: []Span{{1, math.MaxUint64}}}
		},
		"ClaimAtTheLimit": func(termLimit uint64) Record { return Record{Term: termLimit} },
		"MaximumHeight": func(uint64) Record {
			return Record{Term: 7, Revision: math.MaxUint64, Spans: []Span{{header.MaxHeight, 7}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				candidate, servers := startCluster(t)
				network := candidate.runtime.Network
				for _, server := range servers {
					_ = server.storeRecord(producerID, createRecord(getTermLimit(time.Now())).Sign(network, candidate.runtime.Key))
				}
				election := Election{
					LastHeight: lastHeight, Terms: map[uint64][]uint64{}, BeforeAllocation: func(Outcome) {},
					CheckStartQuorum: func(hasReported func(roster.NodeID) bool) error {
						return network.CheckStartQuorum(hasReported, roster.NodeSet{}.Has)
					},
				}
				_, outcome, err := candidate.Elect(t.Context(), election)
				if errors.Is(err, ErrSuperseded) {
					time.Sleep(time.Millisecond)
					_, outcome, err = candidate.Elect(t.Context(), election)
				}
				if firstHeight := outcome.Allocation.GetFirstHeight(); err != nil || firstHeight != lastHeight+1 {
					t.Errorf("first height %d, error %v, expected height %d", firstHeight, err, lastHeight+1)
				}
				if servers[0].Admits(header.Header{Height: lastHeight + 1, Term: math.MaxUint64}) {
					t.Error("the server would vote for a header with the maximum term")
				}
			})
		})
	}
}
