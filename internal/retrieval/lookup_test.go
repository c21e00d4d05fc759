package retrieval_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/transport"
)

// classifyError returns the most specific error of package retrieval that err matches.
func classifyError(err error) error {
	for _, class := range []error{retrieval.ErrPruned, retrieval.ErrNotFound, retrieval.ErrNotCertified, retrieval.ErrUnavailable} {
		if errors.Is(err, class) {
			return class
		}
	}
	return err
}

func requireErrorClass(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) || !errors.Is(expected, classifyError(err)) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func TestLookupsDistinguishAbsenceFromUnavailability(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	cluster.AddBlock(1, []byte("pruned"))
	certified := cluster.AddBlock(3, []byte("certified"))
	uncertified := cluster.AddUncertifiedSquare(4, cluster.ExtendData([]byte("uncertified")))
	cluster.PruneThrough(1)
	fetcher := cluster.NewFetcher()
	for height, expected := range map[uint64]error{1: retrieval.ErrPruned, 2: retrieval.ErrNotFound, 3: nil, 4: retrieval.ErrNotCertified, 5: retrieval.ErrNotFound} {
		_, err := fetcher.FindByHeight(t.Context(), height)
		requireErrorClass(t, err, expected)
	}
	for hash, expected := range map[header.Hash]error{{}: retrieval.ErrNotFound, certified.Hash(): nil, uncertified.Hash(): retrieval.ErrNotCertified} {
		_, err := fetcher.FindByHash(t.Context(), hash)
		requireErrorClass(t, err, expected)
	}
	if signed, err := fetcher.FindSignedHeader(t.Context(), uncertified.Hash()); signed != uncertified {
		t.Errorf("FindSignedHeader returned height %d and error %v", signed.Height, err)
	}

	cluster.SetFault(retrievaltest.FaultEmptyDisk, cluster.Storage[:3]...)
	_, err := fetcher.FindByHeight(t.Context(), 5)
	requireErrorClass(t, err, retrieval.ErrUnavailable)
}

// substitutingRequester answers every lookup with the valid entry of height 1.
type substitutingRequester struct{ *retrievaltest.Cluster }

func (r substitutingRequester) Request(ctx context.Context, to roster.NodeID, _ transport.Kind, _ []byte, maxReplySize int) ([]byte, error) {
	return r.Cluster.Request(ctx, to, retrieval.KindGetHeight, []byte{1, 0, 0, 0, 0, 0, 0, 0, 1}, maxReplySize)
}

func TestLookupRefusesValidEntryOfAnotherBlock(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	cluster.AddBlock(1, []byte("first"))
	second := cluster.AddBlock(2, []byte("second"))
	fetcher := retrieval.NewFetcher(substitutingRequester{cluster}, cluster.Network, retrieval.Options{})
	_, err := fetcher.FindByHeight(t.Context(), 1)
	requireErrorClass(t, err, nil)
	_, err = fetcher.FindByHeight(t.Context(), 2)
	requireErrorClass(t, err, retrieval.ErrUnavailable)
	_, err = fetcher.FindByHash(t.Context(), second.Hash())
	requireErrorClass(t, err, retrieval.ErrUnavailable)
}

func TestLookupRefusesCorruptCertificate(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	cluster.AddBlock(1, []byte("block"))
	cluster.SetFault(retrievaltest.FaultCorrupt, cluster.Servers...)
	_, err := cluster.NewFetcher().FindByHeight(t.Context(), 1)
	requireErrorClass(t, err, retrieval.ErrUnavailable)
}

func TestFindLatestRequiresQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := retrievaltest.NewCluster(t, 6)
		certified := cluster.AddBlock(7, []byte("certified"))
		signed := cluster.AddUncertifiedSquare(9, cluster.ExtendData([]byte("signed")))
		for pausedCount := range 3 {
			cluster.SetFault(retrievaltest.FaultPaused, cluster.Storage[:pausedCount]...)
			latest, err := cluster.NewFetcher().FindLatest(t.Context())
			if err != nil || latest.Certified.Header != certified || latest.Signed != signed ||
				latest.ReportedHead != 7 {
				t.Errorf("with %d paused nodes, result is %+v and error is %v", pausedCount, latest, err)
			}
		}
		cluster.SetFault(retrievaltest.FaultPaused, cluster.Storage[:3]...)
		_, err := cluster.NewFetcher().FindLatest(t.Context())
		requireErrorClass(t, err, retrieval.ErrUnavailable)
	})
}

func TestFollowYieldsEveryHeightInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := retrievaltest.NewCluster(t, 6)
		cluster.AddBlock(2, []byte("present"))
		cluster.AddBlock(4, []byte("certified early"))
		cluster.PruneThrough(1)
		time.AfterFunc(time.Second, func() { cluster.AddBlock(3, []byte("certified late")) })
		time.AfterFunc(5*time.Second, func() {
			cluster.SetFault(retrievaltest.FaultCrashed, cluster.Servers...)
			cluster.AddBlock(6, []byte("after a skipped height and an outage"))
		})
		time.AfterFunc(time.Minute, func() { cluster.SetFault(retrievaltest.FaultNone, cluster.Servers...) })
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()

		type result struct {
			height uint64
			err    error
		}
		var actual []result
		for entry, err := range cluster.NewChainFetcher().Follow(ctx, 0) {
			actual = append(actual, result{entry.Header.Height, classifyError(err)})
		}
		expected := []result{{1, retrieval.ErrPruned}, {2, nil}, {3, nil}, {4, nil}, {5, retrieval.ErrNotFound}, {6, nil}, {0, context.DeadlineExceeded}}
		if !slices.Equal(actual, expected) {
			t.Errorf("results are %v, expected %v", actual, expected)
		}
	})
}

func TestUncertifiedHeadersDoNotHideCertifiedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastHeight = 22 // The first page of 64 entries ends within this height.
		cluster := retrievaltest.NewCluster(t, 6)
		for index := range uint64(3 * lastHeight) {
			cluster.AddUncertifiedSquare(index/3+1, cluster.ExtendData([]byte{byte(index)}))
		}
		expected := cluster.AddBlock(lastHeight, []byte("certified"))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for entry, err := range cluster.NewChainFetcher().Follow(ctx, 1) {
			if err == nil && entry.Header == expected {
				return
			}
			requireErrorClass(t, err, retrieval.ErrNotCertified)
		}
	})
}

func FuzzServerRequest(f *testing.F) {
	cluster := retrievaltest.NewCluster(f, 6)
	hash := cluster.AddBlock(1, retrievaltest.GenerateData(8, 5000)).Hash()
	f.Add(uint8(6), []byte{3})
	f.Add(uint8(7), []byte{0, 0, 0, 1, 0, 0, 0, 9})
	f.Add(uint8(7), []byte{0, 0, 0, 0, 255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, kindOffset uint8, parameters []byte) {
		const maxReplySize = 4 << 10
		kind := retrieval.KindGetHeight + transport.Kind(kindOffset%8)
		reply, _ := cluster.Request(t.Context(), cluster.Storage[0], kind, slices.Concat([]byte{1}, hash[:], parameters), transport.MaxFrameSize)
		if cap(reply) > maxReplySize {
			t.Fatalf("reply has capacity %d, expected at most %d", cap(reply), maxReplySize)
		}
	})
}
