package dispersal

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/transport"
)

// busyMesh counts requests and answers each as a busy server would.
type busyMesh struct {
	transport.Mesh
	requestCount atomic.Int64
}

func (m *busyMesh) Request(context.Context, roster.NodeID, transport.Kind, []byte, int) ([]byte, error) {
	m.requestCount.Add(1)
	return nil, transport.ErrBusy
}

func TestRepeatedFetchesOfWithheldBlocksShareOneBudget(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		const blockCount, durationSeconds, maxRequestRate = 10, 60, 4
		n := c.nodes[0]
		mesh := &busyMesh{Mesh: n.runtime.Mesh}
		n.fetches.fetcher = retrieval.NewFetcher(mesh, c.network, retrieval.Options{})
		c.commitHeaders(1, blockCount)
		var headers []header.Header
		for height := range uint64(blockCount) {
			headers = append(headers, c.signHeader(height+1, 0))
		}
		for start := time.Now(); time.Since(start) < durationSeconds*time.Second; time.Sleep(250 * time.Millisecond) {
			for _, withheld := range headers {
				if _, _, err := n.FetchShard(t.Context(), withheld, 0); !errors.Is(err, retrieval.ErrUnavailable) {
					t.Fatalf("FetchShard returned %v, expected %v", err, retrieval.ErrUnavailable)
				}
			}
		}
		retryCount := int(mesh.requestCount.Load()) - blockCount*(len(c.nodes)-1)
		if retryCount <= 0 || retryCount > maxRequestRate*durationSeconds {
			t.Errorf("retries sent %d requests, expected 1 to %d", retryCount, maxRequestRate*durationSeconds)
		}
	})
}

func TestFetchFindsReleasedShardAfterBackoffOrReset(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		block := c.newBlock(1, smallBlockLength)
		readers, _ := c.excludeNodes(2)
		fetchShard := func(n *testNode) error {
			_, _, err := n.FetchShard(t.Context(), block.header, 3)
			return err
		}
		for _, n := range readers {
			if err := fetchShard(n); !errors.Is(err, retrieval.ErrUnavailable) {
				t.Fatalf("FetchShard returned %v, expected %v", err, retrieval.ErrUnavailable)
			}
		}
		for _, n := range c.nodes {
			requireNoError(t, n.OfferHeader(block.header))
			requireNoError(t, n.source.shards.PutSquare(block.header, block.extended, []int{3}))
		}
		readers[0].ResetFetchBackoff(block.hash)
		requireNoError(t, fetchShard(readers[0]))
		time.Sleep(minFetchDelay)
		requireNoError(t, fetchShard(readers[1]))
	})
}
