package gateway

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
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
