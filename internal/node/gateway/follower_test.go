package gateway

import (
	"fmt"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

func TestFollowerArchivesBlocksThatOutliveHigherOnes(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		f.PruneThrough(1000)
		first, second, head := f.addBlock(3), f.addBlock(700), f.addBlock(1001)
		if actual := f.runFollower(5 * time.Second); actual != "{1002 []}" {
			t.Errorf("progress is %s, expected next height 1002 and no missing height", actual)
		}
		f.requireArchived(first, second, head)
	})
}

func TestLaggingArchiveRetriesAPendingHeightAmongPrunedOnes(t *testing.T) {
	for _, prunedHeight := range []uint64{10, 1000} {
		runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
			f.PruneThrough(prunedHeight)
			pending := f.AddUncertifiedSquare(5, f.ExtendData([]byte(formatBlock(5))))
			head := f.addBlock(prunedHeight + 1)
			if progress := f.runFollower(5 * time.Second); progress != fmt.Sprintf("{%d [5]}", prunedHeight+2) {
				t.Fatalf("progress is %v, expected only missing height 5", progress)
			}
			f.requireArchived(head)
			f.CertifyHeader(pending)
			f.runFollower(5 * time.Second)
			f.requireArchived(pending)
		})
	}
}

func TestLaggingArchiveOvertakesPruning(t *testing.T) {
	const head, blockInterval = 200, 250 * time.Millisecond
	for name, test := range map[string]struct {
		silentCount, maxLostCount int
		unusedHeight              uint64
	}{"SilentServer": {silentCount: 1, maxLostCount: head / 2}, "UnusedHeight": {unusedHeight: 50, maxLostCount: 5}} {
		t.Run(name, func(t *testing.T) {
			runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
				for height := uint64(1); height <= head; height++ {
					if height != test.unusedHeight {
						f.addBlock(height)
					}
				}
				f.SetFault(retrievaltest.FaultPaused, f.Storage[:test.silentCount]...)
				var prunedHeight uint64
				go timing.RunPeriodically(t.Context(), time.Second, func() {
					prunedHeight += uint64(time.Second / blockInterval)
					f.PruneThrough(prunedHeight)
				})
				synctest.Wait()
				f.runFollower(head * blockInterval)
				files, _ := filepath.Glob(filepath.Join(string(f.Directory), "*", "*", "*"))
				if len(files) < head-test.maxLostCount {
					t.Errorf("the archive has %d blocks, expected at least %d", len(files), head-test.maxLostCount)
				}
			})
		})
	}
}
