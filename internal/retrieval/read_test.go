package retrieval_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

var allFaults = []retrievaltest.Fault{
	retrievaltest.FaultCrashed, retrievaltest.FaultPaused, retrievaltest.FaultStalled,
	retrievaltest.FaultCorrupt, retrievaltest.FaultBusy, retrievaltest.FaultEmptyDisk,
}

// runForEachFault runs test in simulated time with each fault applied to nodes.
func runForEachFault(t *testing.T, cluster *retrievaltest.Cluster, nodes []roster.NodeID, test func(*testing.T)) {
	for _, fault := range allFaults {
		cluster.SetFault(fault, nodes...)
		t.Run(string(fault), func(t *testing.T) { synctest.Test(t, test) })
	}
}

func requireData(t testing.TB, actual []byte, err error, expected []byte) {
	t.Helper()
	if err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("read returned %d bytes and error %v, expected the %d original bytes", len(actual), err, len(expected))
	}
}

func listCustodians(cluster *retrievaltest.Cluster, shardIndex int) []roster.NodeID {
	return slices.DeleteFunc(slices.Clone(cluster.Storage), func(node roster.NodeID) bool {
		return !slices.Contains(custody.GetStorageShards(len(cluster.Storage), node.Index), shardIndex)
	})
}

func TestFetchBlockDownloadsEachSizeOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := retrievaltest.NewCluster(t, 6)
		for index, length := range []int{1, 127, 64 << 10, 1<<20 + 1} {
			data := retrievaltest.GenerateData(1, length)
			signed := cluster.AddBlock(uint64(index+1), data)
			cluster.ReplyBytes.Store(0)
			var lastCount int
			ctx := retrieval.WithProgress(t.Context(), func(verifiedCount, _ int) { lastCount = verifiedCount })
			actual, err := cluster.NewFetcher().FetchBlock(ctx, signed)
			requireData(t, actual, err, data)
			geometry := signed.Commitment.Geometry()
			limit := square.RequiredShardCount*geometry.ShardSize() + 3*geometry.RootListSize()
			if downloaded := int(cluster.ReplyBytes.Load()); downloaded > limit || lastCount != square.RequiredShardCount {
				t.Errorf("length %d: downloaded %d bytes (limit %d) and reported %d shards", length, downloaded, limit, lastCount)
			}
		}
	})
}

func TestReadsHedgeAroundOneThirdOfStorageNodes(t *testing.T) {
	for _, storageCount := range []int{6, 200} {
		cluster := retrievaltest.NewCluster(t, storageCount)
		data := retrievaltest.GenerateData(2, 10_000)
		cluster.AddBlock(1, data)
		runForEachFault(t, cluster, cluster.Storage[:(storageCount+2)/3], func(t *testing.T) {
			// In simulated time, this deadline precedes the timeout of any request.
			ctx, cancel := context.WithTimeout(t.Context(), 2900*time.Millisecond)
			defer cancel()
			fetcher := cluster.NewFetcher()
			entry, err := fetcher.FindByHeight(ctx, 1)
			if err != nil {
				t.Fatal(err)
			}
			actual, err := fetcher.FetchBlock(ctx, entry.Header)
			requireData(t, actual, err, data)
			actual, err = cluster.NewFetcher().FetchRange(t.Context(), entry.Header, 100, 9000)
			requireData(t, actual, err, data[100:9100])
		})
	}
}

func TestReadsAreUnavailableWhenEveryStorageNodeFails(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	signed := cluster.AddBlock(1, retrievaltest.GenerateData(3, 10_000))
	runForEachFault(t, cluster, cluster.Storage, func(t *testing.T) {
		_, blockErr := cluster.NewFetcher().FetchBlock(t.Context(), signed)
		_, rangeErr := cluster.NewFetcher().FetchRange(t.Context(), signed, 5, 5)
		_, _, shardErr := cluster.NewFetcher().FetchShard(t.Context(), signed, 3)
		for _, err := range []error{blockErr, rangeErr, shardErr} {
			if !errors.Is(err, retrieval.ErrUnavailable) {
				t.Errorf("error is %v, expected ErrUnavailable", err)
			}
		}
	})
}

func TestMissingShardIsRegenerated(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	data, largeData := retrievaltest.GenerateData(4, 10_000), retrievaltest.GenerateData(4, 1<<20)
	signed, largeHeader := cluster.AddBlock(1, data), cluster.AddBlock(2, largeData)
	for _, fault := range []retrievaltest.Fault{retrievaltest.FaultNone, retrievaltest.FaultCrashed, retrievaltest.FaultCorrupt} {
		cluster.SetFault(fault, listCustodians(cluster, 0)...)
		_, shard, err := cluster.NewFetcher().FetchShard(t.Context(), signed, 0)
		requireData(t, shard, err, cluster.ExtendData(data).AppendShard(nil, 0))
		actual, err := cluster.NewFetcher().FetchRange(t.Context(), signed, 3, 40)
		requireData(t, actual, err, data[3:43])
		actual, err = cluster.NewFetcher().FetchRange(t.Context(), largeHeader, 50_000, 100_000)
		requireData(t, actual, err, largeData[50_000:150_000])
	}
}

func TestFetchBlockProvesBadEncoding(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	geometry, cells, err := square.ExtendCells(retrievaltest.GenerateData(5, 10_000))
	if err != nil {
		t.Fatal(err)
	}
	cells[len(cells)-1] ^= 1
	signed := cluster.AddUncertifiedSquare(1, square.CommitCells(geometry, cells))
	_, err = cluster.NewFetcher().FetchBlock(t.Context(), signed)
	if fraud, isFraud := errors.AsType[*square.FraudError](err); !isFraud || square.VerifyFraudProof(signed.Commitment, fraud.Proof) != nil {
		t.Fatalf("error is %v, expected a valid fraud proof", err)
	}
}

func TestFetchRangeDownloadsLittleMoreThanTheRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := retrievaltest.NewCluster(t, 6)
		data := retrievaltest.GenerateData(6, 200_001)
		signed, random := cluster.AddBlock(1, data), rand.New(rand.NewPCG(1, 2))
		for iteration := range 100 {
			length := len(data) >> (iteration % 20)
			for _, offset := range []int{random.IntN(len(data) - length + 1), iteration / 20 % 2 * (len(data) - length)} {
				cluster.ReplyBytes.Store(0)
				actual, err := cluster.NewFetcher().FetchRange(t.Context(), signed, offset, length)
				requireData(t, actual, err, data[offset:][:length])
				if downloaded, limit := int(cluster.ReplyBytes.Load()), length*9/8+2048; downloaded > limit {
					t.Fatalf("offset %d, length %d: downloaded %d bytes, expected at most %d", offset, length, downloaded, limit)
				}
			}
		}
	})
}

func TestFetchRangeRefusesRangeOutsideBlock(t *testing.T) {
	cluster, data := retrievaltest.NewCluster(t, 6), []byte("block")
	signed, fetcher := cluster.AddBlock(1, data), cluster.NewFetcher()
	for _, invalid := range [][2]int{{-1, 1}, {0, -1}, {0, len(data) + 1}, {len(data), 1}, {len(data) + 1, 0}} {
		if _, err := fetcher.FetchRange(t.Context(), signed, invalid[0], invalid[1]); err == nil {
			t.Errorf("offset %d and length %d were accepted", invalid[0], invalid[1])
		}
	}
}

const roundTripTime = 100 * time.Millisecond

// delayingRequester adds roundTripTime to each request.
type delayingRequester struct{ transport.Requester }

func (r delayingRequester) Request(ctx context.Context, to roster.NodeID, kind transport.Kind, payload []byte, maxReplySize int) ([]byte, error) {
	time.Sleep(roundTripTime)
	return r.Requester.Request(ctx, to, kind, payload, maxReplySize)
}

func TestFetchBlockTakesTwoRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, data := retrievaltest.NewCluster(t, 24), []byte("block")
		signed, start := cluster.AddBlock(1, data), time.Now()
		actual, err := retrieval.NewFetcher(delayingRequester{cluster}, cluster.Network, retrieval.Options{}).FetchBlock(t.Context(), signed)
		requireData(t, actual, err, data)
		if elapsed := time.Since(start); elapsed != 2*roundTripTime {
			t.Errorf("read took %v of simulated time, expected %v", elapsed, 2*roundTripTime)
		}
	})
}

// tricklingRequester reports one byte of each shard per second and never completes it.
type tricklingRequester struct{ transport.Requester }

func (r tricklingRequester) Request(
	ctx context.Context, to roster.NodeID, kind transport.Kind, payload []byte, maxReplySize int,
) ([]byte, error) {
	if kind != retrieval.KindReadShard {
		return r.Requester.Request(ctx, to, kind, payload, maxReplySize)
	}
	for timing.Sleep(ctx, time.Second) {
		transport.GetReplyProgress(ctx)(1)
	}
	return nil, ctx.Err()
}

func TestTricklingServersDoNotProlongRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := retrievaltest.NewCluster(t, 6)
		fetcher := retrieval.NewFetcher(tricklingRequester{cluster}, cluster.Network, retrieval.Options{})
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err := fetcher.FetchBlock(ctx, cluster.AddBlock(1, []byte("block")))
		requireErrorClass(t, err, retrieval.ErrUnavailable)
	})
}

func TestCancellationEndsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := retrievaltest.NewCluster(t, 6)
		signed := cluster.AddBlock(1, []byte("block"))
		cluster.SetFault(retrievaltest.FaultStalled, cluster.Servers...)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := cluster.NewFetcher().FetchBlock(ctx, signed); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error is %v, expected context.DeadlineExceeded", err)
		}
	})
}

func BenchmarkFetchBlock8MiB(b *testing.B) {
	cluster := retrievaltest.NewCluster(b, 200)
	data := retrievaltest.GenerateData(7, 8<<20)
	signed := cluster.AddBlock(1, data)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		actual, err := cluster.NewFetcher().FetchBlock(b.Context(), signed)
		requireData(b, actual, err, data)
	}
}
