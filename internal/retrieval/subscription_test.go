package retrieval_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/transport"
)

// recordingRequester records the servers that a reader contacts, each of which costs a handshake.
type recordingRequester struct {
	*retrievaltest.Cluster
	contacted sync.Map
}

func (r *recordingRequester) Request(ctx context.Context, to roster.NodeID, kind transport.Kind, payload []byte, maxReplySize int) ([]byte, error) {
	r.contacted.Store(to, nil)
	return r.Cluster.Request(ctx, to, kind, payload, maxReplySize)
}

// followBlocks adds blocks at the given interval, and returns the longest delay with which Follow yields one.
func followBlocks(t *testing.T, cluster *retrievaltest.Cluster, fetcher *retrieval.ChainFetcher, blockCount uint64, interval time.Duration) (maxDelay time.Duration) {
	start := time.Now()
	go func() {
		for height := uint64(1); height <= blockCount; height++ {
			time.Sleep(interval)
			cluster.AddBlock(height, []byte("block"))
		}
	}()
	for entry, err := range fetcher.Follow(t.Context(), 1) {
		if err != nil {
			t.Fatal(err)
		}
		if maxDelay = max(maxDelay, time.Since(start)-time.Duration(entry.Header.Height)*interval); entry.Header.Height == blockCount {
			break
		}
	}
	return maxDelay
}

func TestFollowerIsNotifiedAndStaysWithFewServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockCount = 20
		requester := &recordingRequester{Cluster: retrievaltest.NewCluster(t, 24)}
		fetcher := retrievaltest.NewChainFetcher(requester.Network, requester)
		maxDelay, contactedCount := followBlocks(t, requester.Cluster, fetcher, blockCount, 1930*time.Millisecond), 0
		for range requester.contacted.Range {
			contactedCount++
		}
		if requestCount := requester.RequestCount.Load(); maxDelay > 25*time.Millisecond || contactedCount > 4 || requestCount > 3*blockCount {
			t.Errorf("longest delay is %v, with %d requests to %d servers, expected at most 25ms, 3 per block and 4", maxDelay, requestCount, contactedCount)
		}
	})
}

func TestSubscriptionLeavesServersThatFail(t *testing.T) {
	for _, fault := range []retrievaltest.Fault{retrievaltest.FaultCrashed, retrievaltest.FaultPaused, retrievaltest.FaultCorrupt, retrievaltest.FaultEmptyDisk, retrievaltest.FaultBusy} {
		synctest.Test(t, func(t *testing.T) {
			requester := &recordingRequester{Cluster: retrievaltest.NewCluster(t, 6)}
			time.AfterFunc(1500*time.Millisecond, func() {
				for node := range requester.contacted.Range {
					requester.SetFault(fault, node.(roster.NodeID))
				}
			})
			fetcher := retrievaltest.NewChainFetcher(requester.Network, requester)
			if maxDelay := followBlocks(t, requester.Cluster, fetcher, 10, time.Second); maxDelay > 6*time.Second {
				t.Errorf("%s servers delayed a block by %v, expected at most 6s", fault, maxDelay)
			}
		})
	}
}

func TestSubscriptionLeavesServersThatWithholdABlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requester := &recordingRequester{Cluster: retrievaltest.NewCluster(t, 6)}
		subscription := retrievaltest.NewChainFetcher(requester.Network, requester).Subscribe()
		_, _ = subscription.WaitForEntries(t.Context(), 0)
		for node := range requester.contacted.Range {
			requester.SetFault(retrievaltest.FaultOldDisk, node.(roster.NodeID))
		}
		requester.SetLostHeader(requester.AddBlock(1, []byte("block")))
		for start := time.Now(); time.Since(start) < 20*time.Second; {
			if listing, _ := subscription.WaitForEntries(t.Context(), 0); len(listing.Entries) == 1 {
				return
			}
		}
		t.Error("the block was not listed within 20s")
	})
}
