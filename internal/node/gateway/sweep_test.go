package gateway

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/store/archive"
)

func (f *archiveFixture) removeObject(index int) {
	files, _ := filepath.Glob(filepath.Join(string(f.Directory), "*", "*", "*"))
	requireNoError(f.t, os.Remove(files[index]))
}

func TestBlockThatARestoredArchiveLacksIsCopiedAtTheStart(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		const blockCount = 70 // exceeds one list
		for height := uint64(1); height < blockCount; height++ {
			f.addBlock(height)
		}
		lost := f.addBlock(blockCount)
		f.addBlock(blockCount + 1)
		f.runFollower(3 * time.Second)
		f.removeObject(blockCount - 1)
		f.PruneThrough(2)
		f.SetLostHeader(lost)
		f.SetFault(retrievaltest.FaultOldDisk, f.Storage[:2]...)
		f.writeCount.Store(0)
		f.runFollower(3 * time.Second)
		f.requireArchived(lost)
		if count := f.writeCount.Load(); count != 2 {
			t.Errorf("write count is %d, expected 2 for the progress and one block", count)
		}
	})
}

func TestRunningArchiveCopiesALostObjectAndANewBlockAtAnOldHeight(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		f.Network.Retention = time.Minute
		f.addBlock(1)
		lost := f.addBlock(2)
		f.startOnStore(f)
		time.Sleep(3 * time.Second)
		f.removeObject(1)
		f.PruneThrough(1)
		f.PruneThrough(0)
		reused := f.AddBlock(1, []byte("new block"))
		time.Sleep(f.Network.Retention / 4)
		for _, archived := range []header.Header{lost, reused} {
			_, err := f.newSource(true).archive.ReadBlock(t.Context(), archived)
			requireNoError(t, err)
		}
	})
}

func TestUnusedHeightDoesNotStallAnArchiveThatRestartsOften(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		aboveGap := f.addBlock(2)
		for range 4 {
			f.runFollower(10 * time.Second)
		}
		f.requireArchived(aboveGap)
	})
}

func TestSweepOvertakesPruningWhileAServerIsSilent(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		const head = 60
		for height := uint64(1); height <= head; height++ {
			f.addBlock(height)
		}
		requireNoError(t, f.newSource(false).archive.WriteProgress(t.Context(), archive.Progress{NextHeight: head + 1}))
		f.SetFault(retrievaltest.FaultPaused, f.Storage[0])
		prunedHeight := uint64(1)
		f.PruneThrough(prunedHeight)
		go timing.RunPeriodically(t.Context(), 900*time.Millisecond, func() {
			prunedHeight++
			f.PruneThrough(prunedHeight)
		})
		f.runFollower(head * time.Second)
		if files, _ := filepath.Glob(filepath.Join(string(f.Directory), "*", "*", "*")); len(files) < head/2 {
			t.Errorf("the archive has %d blocks, expected at least %d", len(files), head/2)
		}
	})
}

func TestTruncatedObjectsOfARestoredArchiveAreReplaced(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		blocks := []header.Header{f.addBlock(1), f.addBlock(2), f.addBlock(3)}
		f.runFollower(3 * time.Second)
		files, _ := filepath.Glob(filepath.Join(string(f.Directory), "*", "*", "*"))
		info, err := os.Stat(files[0])
		requireNoError(t, err)
		for index, size := range []int64{info.Size() - 1, info.Size() / 2, 0} {
			requireNoError(t, os.Truncate(files[index], size))
		}
		f.runFollower(3 * time.Second)
		f.requireArchived(blocks...)
	})
}

func TestSweepReplacesADamagedObjectOfAPlausibleSize(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		block := f.addBlock(1)
		f.runFollower(3 * time.Second)
		files, _ := filepath.Glob(filepath.Join(string(f.Directory), "*", "*", "*"))
		content, err := os.ReadFile(files[0])
		requireNoError(t, err)
		content[len(content)-1] ^= 1
		requireNoError(t, os.WriteFile(files[0], content, 0o600))
		f.runFollower(3 * time.Second)
		_, err = f.newSource(true).archive.ReadBlock(t.Context(), block)
		requireNoError(t, err)
	})
}
