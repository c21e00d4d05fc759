package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
)

// followNewBlocks has three followers for each of 8 namespaces while cluster gets blockCount blocks, and returns their length.
func followNewBlocks(t *testing.T, cluster *retrievaltest.Cluster, g *blobGateway, blockCount int) (totalLength int) {
	blobs := map[string][][]byte{}
	var followers sync.WaitGroup
	defer followers.Wait()
	for index := range 24 {
		namespace := fmt.Sprint("rollup-", index%8)
		expected := retrievaltest.GenerateData(byte(index%8), 200_000>>(index%8))
		blobs[namespace] = [][]byte{expected}
		followers.Go(func() {
			for list, err := range g.FollowBlobs(t.Context(), 1, namespace) {
				if err != nil || len(list.Blobs) != 1 || !bytes.Equal(list.Blobs[0].Data, expected) {
					t.Errorf("height %d has %d blobs of %s and error %v, expected the submitted one", list.Height, len(list.Blobs), namespace, err)
				}
				if err != nil || list.Height == uint64(blockCount) {
					return
				}
			}
		})
	}
	for height := range blockCount {
		time.Sleep(1900 * time.Millisecond)
		totalLength += cluster.AddBlobBlock(uint64(height+1), retrievaltest.PackBlobs(blobs)).Commitment.BlockLength
	}
	return totalLength
}

func TestFollowersCostOneDownloadOfEachBlock(t *testing.T) {
	for _, hasArchive := range []bool{false, true} {
		runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
			f.Downlink = rate.NewLimiter(100<<20, 64<<10)
			config := HandlerConfig{cacheBytes: DefaultCacheBytes}
			if hasArchive {
				source := f.newSource(false)
				source.downloads = newBlockCache(DefaultCacheBytes)
				f.startSource(source)
				config.source = source
			}
			totalLength := followNewBlocks(t, f.Cluster, newBlobGateway(t, f.Cluster, config), 3)
			if replyBytes := int(f.ReplyBytes.Load()); replyBytes > totalLength*3/2 { // A whole block includes its padding.
				t.Errorf("with hasArchive %t, servers sent %d bytes for blocks of %d", hasArchive, replyBytes, totalLength)
			}
		})
	}
}

func TestRangesOfABlockCostAtMostAboutTwoDownloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, data := retrievaltest.NewCluster(t, 6), retrievaltest.GenerateData(1, 1<<20)
		cluster.AddBlock(1, data)
		g := newBlobGateway(t, cluster, HandlerConfig{cacheBytes: DefaultCacheBytes})
		for offset := range 20 {
			proven, err := client.VerifyRangeProof(cluster.Network, g.get(fmt.Sprintf("/v1/blocks/1/range?offset=%d&length=500000", offset)).Body.Bytes())
			if err != nil || !bytes.Equal(proven.Data, data[offset:][:500_000]) {
				t.Fatalf("the proof at offset %d has %d bytes and error %v", offset, len(proven.Data), err)
			}
		}
		if replyBytes, limit := int(cluster.ReplyBytes.Load()), (2*len(data)+1<<20)*11/10; replyBytes > limit {
			t.Errorf("servers sent %d bytes, expected at most %d", replyBytes, limit)
		}
	})
}

func TestSlowReadersOfOneReplyShareItsBuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond = 128 << 10
		cluster, data := retrievaltest.NewCluster(t, 6), retrievaltest.GenerateData(1, 4*bytesPerSecond)
		path, h := formatPath(t, cluster, cluster.AddBlock(1, data)), newTestHandler(t, cluster, HandlerConfig{})
		h.replies = newReplyTable(len(data))
		server, start := servicetest.NewMemoryServer(t, newMux(h)), time.Now()
		var readers sync.WaitGroup
		for range 20 {
			readers.Go(func() { requireDownload(t, server, path, bytesPerSecond, data) })
			time.Sleep(time.Millisecond)
		}
		readers.Wait()
		synctest.Wait()
		if elapsed, leasedBytes := time.Since(start), h.replies.budget.CountLeasedBytes(); elapsed > 5*time.Second || leasedBytes != 0 {
			t.Errorf("20 reads of 4s took %v and left %d bytes leased", elapsed, leasedBytes)
		}
	})
}

func TestFollowerCrossesTheUnusedHeightsOfAnEndedEpochInOneWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nextHeight = 98
		e := retrievaltest.NewEpochs(t)
		e.Root.AddBlock(1, []byte("block"))
		e.Advance(nextHeight).AddBlock(nextHeight, []byte("block"))
		g := newBlobGateway(t, e.Root, HandlerConfig{})
		h := newEpochHandler(t, newEpochConfig(e, e.Root.Network))
		g.mux = http.NewServeMux()
		g.mux.HandleFunc(BlobRoute, h.serveBlobs)
		g.mux.HandleFunc(LinkRoute, h.serveLink)
		start := time.Now()
		for list, err := range g.FollowBlobs(t.Context(), 1, "a") {
			if isUsed := list.Height == 1 || list.Height == nextHeight; isUsed && err != nil || !isUsed && !errors.Is(err, client.ErrNotFound) {
				t.Fatalf("height %d has error %v", list.Height, err)
			}
			if list.Height == nextHeight {
				break
			}
		}
		if elapsed := time.Since(start); elapsed < 30*time.Second || elapsed > 35*time.Second {
			t.Errorf("the unused heights took %v, expected 30s to 35s", elapsed)
		}
	})
}

// distantGateway adds a round trip to each request, and counts those in progress.
type distantGateway struct {
	*blobGateway
	roundTrip   time.Duration
	activeCount atomic.Int64
}

func (g *distantGateway) RoundTrip(request *http.Request) (*http.Response, error) {
	defer g.activeCount.Add(-1)
	g.activeCount.Add(1)
	time.Sleep(g.roundTrip)
	return g.blobGateway.RoundTrip(request)
}

func TestFollowerReadsAheadOnlyWhileItIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockCount = 21
		cluster := retrievaltest.NewCluster(t, 6)
		for height := range uint64(blockCount) {
			cluster.AddBlock(height+1, []byte("block"))
		}
		g := &distantGateway{blobGateway: newBlobGateway(t, cluster, HandlerConfig{cacheBytes: DefaultCacheBytes}), roundTrip: time.Second}
		reader, err := client.NewGatewayReader(cluster.Network, "127.0.0.1", client.GatewayOptions{HTTPClient: &http.Client{Transport: g}})
		requireNoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		start := time.Now()
		for list, err := range reader.FollowBlobs(ctx, 1, "a") {
			if requireNoError(t, err); list.Height < blockCount {
				continue
			}
			elapsed := time.Since(start)
			time.Sleep(10 * time.Second)
			if activeCount := g.activeCount.Load(); elapsed > 7*g.roundTrip || activeCount != 1 {
				t.Errorf("%d blocks took %v, and then %d requests waited; expected at most 7 round trips and 1", blockCount, elapsed, activeCount)
			}
			break
		}
	})
}
