package witness

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

// runQuorum stores a fact on 4 storage nodes and 4 relays, or on every server, and returns the number of requests that these got.
func runQuorum(t *testing.T, runningCount int, getIncarnation func(node roster.NodeID, requestIndex int) uint64) (requestCount int, err error) {
	network, _ := rostertest.NewNetwork(t, 6, 6)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var mutex sync.Mutex
		requestCounts := map[roster.NodeID]int{}
		err = Quorum{
			Network: network, Preferred: network.ListNodes(roster.RoleStorage, roster.RoleRelay),
			StoreAt: func(_ context.Context, node roster.NodeID) (uint64, error) {
				if node.Index >= runningCount {
					return 0, transport.ErrNotConnected
				}
				time.Sleep(time.Millisecond)
				mutex.Lock()
				defer mutex.Unlock()
				requestCount++
				requestCounts[node]++
				return getIncarnation(node, requestCounts[node]-1), nil
			},
		}.Run(ctx)
	})
	return requestCount, err
}

func TestQuorumTakesOneRoundOrTwoIfItIsMixed(t *testing.T) {
	for runningCount, expected := range map[int]int{6: 12, 4: 2 * 8} {
		if requestCount, err := runQuorum(t, runningCount, func(roster.NodeID, int) uint64 { return 1 }); err != nil || requestCount != expected {
			t.Errorf("%d servers of each role got %d requests with error %v, expected %d", runningCount, requestCount, err, expected)
		}
	}
}

func TestRestartOfAMemberOfAMixedQuorumCostsAnotherRound(t *testing.T) {
	for restartCount, isStored := range map[int]bool{1: true, maxIncarnationCount: false} {
		requestCount, err := runQuorum(t, 4, func(node roster.NodeID, requestIndex int) uint64 {
			if node == (roster.NodeID{Role: roster.RoleRelay}) {
				return uint64(min(requestIndex, restartCount))
			}
			return 0
		})
		if (err == nil) != isStored || isStored && requestCount != 3*8 {
			t.Errorf("after %d restarts: %d requests with error %v, expected isStored = %t", restartCount, requestCount, err, isStored)
		}
	}
}

func FuzzDecodeRequest(f *testing.F) {
	f.Add(Request{[]header.Header{{Height: 1, Commitment: square.Commitment{BlockLength: 1}}}, []byte{1}}.Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if request, err := DecodeRequest(payload); err == nil && !bytes.Equal(request.Encode(), payload) {
			t.Fatalf("%x encodes to %x", payload, request.Encode())
		}
	})
}
