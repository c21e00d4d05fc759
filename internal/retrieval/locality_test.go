package retrieval_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/transport"
)

// regionalRequester spreads the servers over regions with the given round trips. A first request takes two more, for its handshake.
type regionalRequester struct {
	recordingRequester
	roundTrips []time.Duration
}

func (r *regionalRequester) Request(ctx context.Context, to roster.NodeID, kind transport.Kind, payload []byte, maxReplySize int) ([]byte, error) {
	delay := r.roundTrips[to.Index*len(r.roundTrips)/len(r.Storage)]
	if _, isConnected := r.contacted.LoadOrStore(to, nil); !isConnected {
		delay *= 3
	}
	if !timing.Sleep(ctx, delay) {
		return nil, ctx.Err()
	}
	return r.Cluster.Request(ctx, to, kind, payload, maxReplySize)
}

func (r *recordingRequester) countContacted() (count int) {
	for range r.contacted.Range {
		count++
	}
	return count
}

func TestReaderKeepsItsServersAndReadersSpread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, data := retrievaltest.NewCluster(t, 200), retrievaltest.GenerateData(1, 16<<10)
		signed, all := cluster.AddBlock(1, data), &recordingRequester{Cluster: cluster}
		readRepeatedly := func(requester transport.Requester, count int) {
			fetcher := retrieval.NewFetcher(requester, cluster.Network, retrieval.Options{})
			for range count {
				actual, err := fetcher.FetchRange(t.Context(), signed, 0, 2000)
				requireData(t, actual, err, data[:2000])
			}
		}
		one := &recordingRequester{Cluster: cluster}
		readRepeatedly(one, 50)
		for range 50 {
			readRepeatedly(all, 1)
		}
		if oneCount, allCount := one.countContacted(), all.countContacted(); oneCount > 4 || allCount < 20 {
			t.Errorf("50 reads of two shards contacted %d servers from one reader and %d from 50, expected at most 4 and at least 20", oneCount, allCount)
		}
	})
}

func TestReaderFindsTheServersOfItsRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nearRoundTrip = 2 * time.Millisecond
		requester := &regionalRequester{
			recordingRequester{Cluster: retrievaltest.NewCluster(t, 200)}, []time.Duration{nearRoundTrip, 90 * time.Millisecond, 240 * time.Millisecond},
		}
		data := retrievaltest.GenerateData(1, 16<<10)
		signed, fetcher := requester.AddBlock(1, data), retrieval.NewFetcher(requester, requester.Network, retrieval.Options{})
		var durations []time.Duration
		for range 20 {
			start := time.Now()
			actual, err := fetcher.FetchRange(t.Context(), signed, 0, len(data))
			requireData(t, actual, err, data)
			durations = append(durations, time.Since(start))
		}
		if durations[len(durations)-1] > 4*nearRoundTrip {
			t.Errorf("the reads took %v, expected the last within %v", durations, 4*nearRoundTrip)
		}
	})
}

func TestConcurrentReadsThatFillTheLinkAreNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockLength, readCount = 32 << 20, 16
		cluster := retrievaltest.NewCluster(t, 24)
		cluster.Downlink = rate.NewLimiter(40<<20, 64<<10)
		signed, fetcher := cluster.AddBlock(1, make([]byte, blockLength)), cluster.NewFetcher()
		var reads sync.WaitGroup
		for index := range readCount {
			reads.Go(func() {
				if _, err := fetcher.FetchRange(t.Context(), signed, index*blockLength/readCount, blockLength/readCount); err != nil {
					t.Error(err)
				}
			})
		}
		reads.Wait()
		if replyBytes := cluster.ReplyBytes.Load(); replyBytes > blockLength*21/20 {
			t.Errorf("servers sent %d bytes for ranges of %d", replyBytes, blockLength)
		}
	})
}
