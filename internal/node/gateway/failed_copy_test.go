package gateway

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/store/archive"
)

// pruningStore fails the copy of the lowest retained block and prunes it, as if that block expired during every copy.
type pruningStore struct {
	*archiveFixture
	prunedHeight atomic.Uint64
}

func (s *pruningStore) WriteObject(ctx context.Context, key string, content []byte) error {
	if isLowest, _ := filepath.Match(fmt.Sprintf("*/*/%016d-*", s.prunedHeight.Load()+1), key); isLowest {
		time.Sleep(time.Millisecond)
		s.PruneThrough(s.prunedHeight.Add(1))
		return syscall.EIO
	}
	return s.archiveFixture.WriteObject(ctx, key, content)
}

func TestFollowerOvertakesPruningThatInterruptsEveryCopyOfTheLowestBlock(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		for _, height := range []uint64{1, 2, 3, 4, 6, 7} {
			f.addBlock(height)
		}
		progress := f.runArchiver(&pruningStore{archiveFixture: f}, time.Minute)
		if count, lostCount := len(f.listObjectFiles()), f.getMetric("lost_heights"); progress != "{8 [5]}" || count != 5 || lostCount != 1 {
			t.Errorf("progress is %s with %d objects and %v lost heights, expected {8 [5]} with 5 and 1", progress, count, lostCount)
		}
	})
}

// outageStore fails every read while isDown is set.
type outageStore struct {
	archive.Store
	isDown atomic.Bool
}

func (s *outageStore) OpenObject(ctx context.Context, key string) (io.ReadCloser, error) {
	if s.isDown.Load() {
		return nil, archive.ErrUnavailable
	}
	return s.Store.OpenObject(ctx, key)
}

func (s *outageStore) GetObjectSize(ctx context.Context, key string) (int64, error) {
	if s.isDown.Load() {
		return 0, archive.ErrUnavailable
	}
	return s.Store.GetObjectSize(ctx, key)
}

func TestSweepDuringAnOutageCallsNoArchivedBlockMissing(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		f.Network.Retention = time.Minute
		f.addBlock(1)
		f.runFollower(3 * time.Second)
		store := &outageStore{Store: f}
		source := f.startOnStore(store)
		store.isDown.Store(true)
		f.failsWrites.Store(true)
		time.Sleep(f.Network.Retention/8 + 5*time.Second)
		if progress := formatProgress(source.archiver.GetProgress()); progress != "{2 []}" || f.countErrors() == 0 {
			t.Errorf("progress is %s with %v errors, expected errors and no missing height", progress, f.countErrors())
		}
	})
}
