package history

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

func TestStalledDiskBlocksABoundedNumberOfCacheWrites(t *testing.T) {
	const writeCount, blockLength = 40, 8 << 20
	const maxCacheWriteBytes = 128 << 20
	for stalledCall, expectedBlockedCount := range map[string]int64{"fsync": 0, "write": maxCacheWriteBytes / blockLength} {
		synctest.Test(t, func(t *testing.T) {
			var blockedCount, syncCount, failureCount atomic.Int64
			resumed := make(chan struct{})
			accessDisk := func(call string) error {
				if call == stalledCall {
					<-resumed
				}
				return nil
			}
			writer := newCacheWriter(budget.NewAccount(maxCacheWriteBytes), func(shardstore.Key) error {
				syncCount.Add(1)
				return accessDisk("fsync")
			}, func(shardstore.Key, error) { failureCount.Add(1) })
			go writer.syncBlocks(t.Context())
			for height := range uint64(writeCount) {
				blockedCount.Add(1)
				go func() {
					writer.runWrite(shardstore.Key{Height: height}, blockLength, func() error { return accessDisk("write") })
					blockedCount.Add(-1)
				}()
				synctest.Wait()
			}
			if blockedCount.Load() != expectedBlockedCount {
				t.Errorf("a stalled %s blocks %d writes, expected %d", stalledCall, blockedCount.Load(), expectedBlockedCount)
			}
			close(resumed)
			synctest.Wait()
			if syncCount.Load()+failureCount.Load() != writeCount || stalledCall == "fsync" && failureCount.Load() > 0 {
				t.Errorf("%d fsyncs and %d failures for %d writes after a stalled %s", syncCount.Load(), failureCount.Load(), writeCount, stalledCall)
			}
		})
	}
}
