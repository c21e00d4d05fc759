package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/store/archive"
)

type slowWriteStore struct {
	archive.Store
	writeDuration time.Duration
}

func (s slowWriteStore) WriteObject(ctx context.Context, key string, content []byte) error {
	timing.Sleep(ctx, s.writeDuration)
	return s.Store.WriteObject(ctx, key, content)
}

func TestArchiveCountsErrorsOnlyIfItsLagGrows(t *testing.T) {
	for writeDuration, isErrorExpected := range map[time.Duration]bool{900 * time.Millisecond: false, 3 * time.Second: true} {
		runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
			f.Network.Retention = time.Minute
			f.startOnStore(&serialStore{Store: f, transferDuration: writeDuration, semaphore: make(chan struct{}, 1)})
			for height := uint64(1); height <= 40; height++ {
				f.addBlock(height)
				time.Sleep(time.Second)
			}
			if count := f.countErrors(); (count > 0) != isErrorExpected {
				t.Errorf("error count is %v with writes of %v and one block per second", count, writeDuration)
			}
		})
	}
}

func TestBlocksThatAnIdleNetworkPrunedBeforeTheirCopyCountAsErrors(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
			f.Network.Retention = time.Minute
			f.runFollower(3 * time.Second)
			if f.addBlock(1); isArchived {
				f.runFollower(3 * time.Second)
			}
			f.PruneThrough(1)
			f.runFollower(40 * time.Second)
			if count := f.countErrors(); (count == 0) != isArchived {
				t.Errorf("error count is %v with isArchived = %t", count, isArchived)
			}
		})
	}
}
