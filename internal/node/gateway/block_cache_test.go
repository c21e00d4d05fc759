package gateway

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

func TestReadersOfOneBlockShareOneDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, data := retrievaltest.NewCluster(t, 6), retrievaltest.GenerateData(1, 200_000)
		cluster.Downlink = rate.NewLimiter(100<<20, 64<<10)
		path := formatPath(t, cluster, cluster.AddBlock(1, data))
		get := newGateway(t, cluster, HandlerConfig{cacheBytes: DefaultCacheBytes})
		for range 2 {
			var readers sync.WaitGroup
			for range 40 {
				readers.Go(func() { get.requireReply(t, path, http.StatusOK, string(data)) })
			}
			readers.Wait()
			time.Sleep(cacheLifetime / 2)
		}
		if replyBytes := cluster.ReplyBytes.Load(); replyBytes > int64(len(data))*3/2 {
			t.Errorf("servers sent %d bytes for 80 reads, expected about the block's %d", replyBytes, len(data))
		}
		cluster.PruneThrough(1)
		get.requireReply(t, path, http.StatusServiceUnavailable, "")
	})
}

func TestWaitingReadContinuesWhenTheLoadingClientLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := newBlockCache(0)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go func() {
			_, _ = cache.getBlock(ctx, header.Hash{}, func() ([]byte, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			})
		}()
		synctest.Wait()
		if data, err := cache.getBlock(t.Context(), header.Hash{}, func() ([]byte, error) { return []byte("block"), nil }); string(data) != "block" {
			t.Errorf("result is %q with error %v, expected the block", data, err)
		}
	})
}

func TestCacheEvictsTheOldestBlockAndKeepsNoError(t *testing.T) {
	cache, loadCount := newBlockCache(2*minCachedSize), 0
	for index, test := range []struct {
		hash              byte
		err               error
		expectedLoadCount int
	}{{1, errTooManyReads, 1}, {1, nil, 2}, {2, nil, 3}, {1, nil, 3}, {3, nil, 4}, {2, nil, 4}, {1, nil, 5}} {
		_, _ = cache.getBlock(t.Context(), header.Hash{test.hash}, func() ([]byte, error) {
			loadCount++
			return []byte("block"), test.err
		})
		if loadCount != test.expectedLoadCount {
			t.Fatalf("load count is %d after read %d, expected %d", loadCount, index, test.expectedLoadCount)
		}
	}
}
