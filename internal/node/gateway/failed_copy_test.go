package gateway

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/store/archive"
)

// pruningStore fails the copy of the lowest retained block and prunes it, as if that block expired during every copy.
type pruningStore struct {
	*archiveFixture
	prunedHeight uint64
}

func (s *pruningStore) WriteObject(ctx context.Context, key string, content []byte) error {
	if isLowest, _ := filepath.Match(fmt.Sprintf("*/*/%016d-*", s.prunedHeight+1), key); isLowest {
		s.prunedHeight++
		s.PruneThrough(s.prunedHeight)
		return archive.ErrUnavailable
	}
	return s.archiveFixture.WriteObject(ctx, key, content)
}

func (f *archiveFixture) newFollowerOnStore(store archive.Store) *follower {
	source := f.newSource(false)
	source.archive = archive.New(store, f.Network)
	created, err := newFollower(f.t.Context(), source, prometheus.NewRegistry())
	requireNoError(f.t, err)
	return created
}

func TestFollowerOvertakesPruningThatInterruptsEveryCopyOfTheLowestBlock(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		for _, height := range []uint64{1, 2, 3, 4, 6, 7} {
			f.addBlock(height)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		started := f.newFollowerOnStore(&pruningStore{archiveFixture: f})
		for ctx.Err() == nil {
			started.followUntilPruned(ctx, true)
		}
		files, _ := filepath.Glob(filepath.Join(string(f.Directory), "*", "*", "*"))
		if progress := fmt.Sprint(started.getProgress()); progress != "{8 [1 2 5]}" || len(files) != 4 {
			t.Errorf("progress is %s with %d objects, expected {8 [1 2 5]} with 4", progress, len(files))
		}
	})
}

type unavailableStore struct{ *archiveFixture }

func (unavailableStore) GetObjectSize(context.Context, string) (int64, error) {
	return 0, archive.ErrUnavailable
}

func TestSweepDuringAnOutageCallsNoArchivedBlockMissing(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		f.addBlock(1)
		f.runFollower(3 * time.Second)
		started := f.newFollowerOnStore(unavailableStore{f})
		f.failsWrites.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if started.runSweeps(ctx); len(started.getProgress().MissingHeights) > 0 {
			t.Errorf("progress is %v, expected no missing height", started.getProgress())
		}
	})
}
