package retrieval_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

// threeEpochs has the blocks 1, 2, 10 and 20. Its epochs start at the heights 1, 10 and 20.
type threeEpochs struct {
	*retrievaltest.Epochs
	second, third *retrievaltest.Cluster
	headers       []header.Header
}

func runWithThreeEpochs(t *testing.T, test func(*testing.T, threeEpochs)) {
	synctest.Test(t, func(t *testing.T) {
		e := threeEpochs{Epochs: retrievaltest.NewEpochs(t)}
		e.second, e.third = e.Advance(10), e.Advance(20)
		for index, cluster := range []*retrievaltest.Cluster{e.Root, e.Root, e.second, e.third} {
			height := []uint64{1, 2, 10, 20}[index]
			e.headers = append(e.headers, cluster.AddBlock(height, fmt.Append(nil, "block ", height)))
		}
		test(t, e)
	})
}

func (e threeEpochs) newFetcher() *retrieval.ChainFetcher { return e.NewChainFetcher(e.Root.Network) }

func TestFirstNetworkFileReadsEveryEpoch(t *testing.T) {
	runWithThreeEpochs(t, func(t *testing.T, e threeEpochs) {
		for _, cluster := range []*retrievaltest.Cluster{e.Root, e.second, e.third} {
			cluster.SetFault(retrievaltest.FaultCorrupt, cluster.Storage[0])
			cluster.SetFault(retrievaltest.FaultPaused, cluster.Storage[1])
		}
		for _, h := range e.headers {
			if entry, err := e.newFetcher().FindByHeight(t.Context(), h.Height); entry.Header != h {
				t.Errorf("FindByHeight(%d): %v", h.Height, err)
			}
			if entry, err := e.newFetcher().FindByHash(t.Context(), h.Hash()); entry.Header != h {
				t.Errorf("FindByHash of height %d: %v", h.Height, err)
			}
			if block, err := e.newFetcher().FetchBlock(t.Context(), h); string(block) != fmt.Sprint("block ", h.Height) {
				t.Errorf("FetchBlock of height %d returned %q, %v", h.Height, block, err)
			}
		}
		var listed []header.Header
		for entry, err := range e.newFetcher().IterateRetained(t.Context(), 1, header.MaxHeight) {
			if err != nil {
				t.Fatal(err)
			}
			listed = append(listed, entry.Header)
		}
		if !slices.Equal(listed, e.headers) {
			t.Errorf("IterateRetained listed %d headers, expected %d", len(listed), len(e.headers))
		}
	})
}

func TestHeadIsThatOfNewestEpochWithBlock(t *testing.T) {
	runWithThreeEpochs(t, func(t *testing.T, e threeEpochs) {
		fetcher, fourth := e.newFetcher(), e.Advance(30)
		for _, expected := range []uint64{20, 30} {
			if latest, err := fetcher.FindLatest(t.Context()); latest.Certified.Header.Height != expected || latest.ReportedHead != expected {
				t.Errorf("the head is %d with error %v, expected %d", latest.ReportedHead, err, expected)
			}
			fourth.AddBlock(30, []byte("block"))
		}
	})
}

func TestAbsenceNeedsDenialOfNextEpoch(t *testing.T) {
	runWithThreeEpochs(t, func(t *testing.T, e threeEpochs) {
		requireErrors := func(fetcher *retrieval.ChainFetcher, expected error) {
			t.Helper()
			_, heightErr := fetcher.FindByHeight(t.Context(), 21)
			_, hashErr := fetcher.FindByHash(t.Context(), header.Hash{1})
			if !errors.Is(heightErr, expected) || !errors.Is(hashErr, expected) {
				t.Errorf("the errors are %v and %v, expected %v", heightErr, hashErr, expected)
			}
		}
		requireErrors(e.newFetcher(), retrieval.ErrNotFound)
		e.third.UpdateEpochStatus(func(status *retrieval.EpochStatus) { status.IsUndecided = true })
		requireErrors(e.newFetcher(), retrieval.ErrUnavailable)

		withoutAdministrators, err := roster.NewNetwork(e.Root.Network.GetParameters(), e.Root.Network.ListMembers())
		if err != nil {
			t.Fatal(err)
		}
		requireErrors(e.NewChainFetcher(withoutAdministrators), retrieval.ErrUnavailable)
		requireErrors(e.NewChainFetcher(withoutAdministrators), epoch.ErrNoAdministrators)
	})
}

func TestThirdOfStorageNodesCannotHideEpoch(t *testing.T) {
	runWithThreeEpochs(t, func(t *testing.T, e threeEpochs) {
		e.Root.SetFault(retrievaltest.FaultOldDisk, e.Root.Servers[4:]...)
		for range 20 {
			if _, err := e.newFetcher().FindByHeight(t.Context(), 20); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestBlockOfRetiredKeysIsNotRead(t *testing.T) {
	runWithThreeEpochs(t, func(t *testing.T, e threeEpochs) {
		fetcher, forged := e.NewChainFetcher(e.GetChain().ExportRoot()), e.Root.AddBlock(11, []byte("forged"))
		_, heightErr := fetcher.FindByHeight(t.Context(), 11)
		_, hashErr := fetcher.FindByHash(t.Context(), forged.Hash())
		_, readErr := fetcher.FetchBlock(t.Context(), forged)
		if !errors.Is(heightErr, retrieval.ErrNotFound) || !errors.Is(hashErr, retrieval.ErrNotFound) || !errors.Is(readErr, epoch.ErrEpochEnded) {
			t.Errorf("the errors are %v, %v and %v", heightErr, hashErr, readErr)
		}
		for entry := range fetcher.IterateRetained(t.Context(), 1, 20) {
			if entry.Header == forged {
				t.Error("the forged block is listed")
			}
		}
	})
}

func TestStoppedEpochIsPrunedOnlyAfterItsExpiry(t *testing.T) {
	runWithThreeEpochs(t, func(t *testing.T, e threeEpochs) {
		e.second.SetFault(retrievaltest.FaultCrashed, e.second.Servers...)
		_, heightErr := e.newFetcher().FindByHeight(t.Context(), 10)
		_, hashErr := e.newFetcher().FindByHash(t.Context(), e.headers[2].Hash())
		if !errors.Is(heightErr, retrieval.ErrUnavailable) || !errors.Is(hashErr, retrieval.ErrUnavailable) {
			t.Errorf("before the expiry the errors are %v and %v", heightErr, hashErr)
		}
		e.Expire(e.second)
		if _, err := e.newFetcher().FindByHeight(t.Context(), 10); !errors.Is(err, retrieval.ErrPruned) {
			t.Errorf("after the expiry the error is %v", err)
		}
		if _, err := e.newFetcher().FindByHash(t.Context(), e.headers[2].Hash()); !errors.Is(err, retrieval.ErrNotFound) {
			t.Errorf("after the expiry the error by hash is %v", err)
		}
		for entry, err := range e.newFetcher().IterateRetained(t.Context(), 10, 20) {
			if entry.Header != e.headers[3] {
				t.Fatalf("IterateRetained yielded height %d, %v", entry.Header.Height, err)
			}
		}
	})
}

func TestFollowerCrossesEpochs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := retrievaltest.NewEpochs(t)
		go func() {
			cluster := e.Root
			for _, height := range []uint64{1, 2, 3, 4, 9} { // The producer of epoch 2 stops after height 4.
				if time.Sleep(time.Second); height == 3 || height == 9 {
					cluster = e.Advance(height)
				}
				cluster.AddBlock(height, []byte("block"))
			}
		}()
		var results []string
		for entry, err := range e.NewChainFetcher(e.Root.Network).Follow(t.Context(), 1) {
			if err != nil && !errors.Is(err, retrieval.ErrNotFound) {
				t.Fatal(err)
			}
			if results = append(results, fmt.Sprint(entry.Header.Height, "/", entry.Header.Epoch)); entry.Header.Height == 9 {
				break
			}
		}
		if actual, expected := fmt.Sprint(results), "[1/1 2/1 3/2 4/2 5/0 6/0 7/0 8/0 9/3]"; actual != expected {
			t.Errorf("heights and epochs are %s, expected %s", actual, expected)
		}
	})
}
