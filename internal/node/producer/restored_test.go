package producer

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

// submitPendingBlock leaves data pending at height 1, and returns the path of its file.
func (f *fixture) submitPendingBlock(data, key string) string {
	f.dropsBlocks.Store(true)
	f.submitWithKey(data, key, http.StatusServiceUnavailable, 1)
	return f.producer.store.getBlockPath(f.producer.pending.listBlocks()[0].file)
}

func TestOldDiskDoesNotReuseReceiptThatALaterProcessSent(t *testing.T) {
	for name, isCertified := range map[string]bool{"Pending": false, "Certified": true} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
				f.submitPendingBlock("block", "first")
				f.dropsBlocks.Store(false)
				if isCertified {
					time.Sleep(2 * maxRetryDelay)
				}
				oldDisk := f.copyDisk()
				f.submitWithKey("block", "first", http.StatusOK, 1)
				f.submitData("other block", http.StatusOK, 2)
				f.restartProducer(oldDisk)
				f.submitWithKey("block", "second", http.StatusOK, 3)
				f.restartProducer(f.copyDisk())
				f.submitData("block", http.StatusOK, 4)
				f.submitWithKey("block", "first", http.StatusOK, 1)
			})
		})
	}
}

func TestStatusOfRestoredBlockComesFromTheNetwork(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.submitPendingBlock("block", "key")
		f.restartProducer(f.copyDisk())
		if f.sendRequest(newRequest(http.MethodGet, "/v1/blocks/1", nil), http.StatusOK).Certified {
			t.Error("pending height 1 is reported as certified")
		}
		expected := getBlockID(f.AddBlock(1, []byte("signed by a later process")))
		if status := f.sendRequest(newRequest(http.MethodGet, "/v1/blocks/1", nil), http.StatusOK); !status.Certified || status.blockID != expected {
			t.Errorf("status is %s, expected certified block %v", status.recorder.Body, expected)
		}
	})
}

func TestDamagedPendingBlockKeepsItsKeyAndHeight(t *testing.T) {
	for name, isCertified := range map[string]bool{"KnownToServers": false, "Certified": true} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
				f.requireNoError(os.WriteFile(f.submitPendingBlock("block", "key"), []byte("corrupt"), 0o600))
				if signed := f.AddUncertifiedSquare(1, f.ExtendData([]byte("block"))); isCertified {
					f.CertifyHeader(signed)
				}
				f.restartProducer(f.copyDisk())
				f.dropsBlocks.Store(false)
				time.Sleep(time.Minute)
				f.submitWithKey("other block", "key", http.StatusUnprocessableEntity, 0)
				f.submitWithKey("block", "key", http.StatusOK, 1)
				f.requireIdle()
			})
		})
	}
}

func TestUnreadablePendingBlockKeepsItsKeyAndHeight(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		name := filepath.Base(f.submitPendingBlock("block", "key"))
		disk := f.copyDisk()
		path := filepath.Join(disk, pendingDirectoryName, name)
		f.requireNoError(os.Remove(path))
		f.requireNoError(os.Symlink(".", path)) // Reading a directory fails.
		f.restartProducer(disk)
		f.dropsBlocks.Store(false)
		time.Sleep(time.Minute)
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.requireIdle()
	})
}

func TestPendingBlockAboveLoweredSizeLimitDoesNotDelayOthers(t *testing.T) {
	runProducerTest(t, Options{MaxPendingBytes: testMaxBlockSize}, func(_ *testing.T, f *fixture) {
		data := strings.Repeat("x", testMaxBlockSize)
		name := filepath.Base(f.submitPendingBlock(data, "key"))
		f.AddUncertifiedSquare(1, f.ExtendData([]byte(data)))
		f.contestedHeight.Store(1)
		f.Network.MaxBlockSize, f.Network.Retention = 1000, 4*time.Minute
		disk := f.copyDisk()
		f.requireNoError(os.Chtimes(filepath.Join(disk, pendingDirectoryName, name), time.Now(), time.Now())) // in simulated time
		f.restartProducer(disk)
		f.dropsBlocks.Store(false)
		f.submitData("small block", http.StatusOK, 2)
		time.Sleep(f.producer.pending.maxReceiptAge + 2*maxRetryDelay)
		f.requireIdle()
	})
}

func TestRestoredBlockThatWasPrunedGetsNoReceipt(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.submitPendingBlock("block", "key")
		f.AddBlock(1, []byte("block"))
		f.restartProducer(f.copyDisk())
		f.dropsBlocks.Store(false)
		time.Sleep(time.Second)
		f.PruneThrough(1)
		f.submitWithKey("block", "key", http.StatusServiceUnavailable, 0)
		f.submitWithKey("block", "key", http.StatusOK, 2)
	})
}

func TestDeliveredReceiptIsKeptDespiteAConflictingHeader(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.AddUncertifiedSquare(1, f.ExtendData([]byte("lost the vote")))
		f.restartProducer(f.copyDisk())
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
		f.submitWithKey("block", "key", http.StatusOK, 1)
	})
}

func TestProducerStartsAlthoughItCannotWriteTheLastHeight(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.AddBlock(7, []byte("signed by an earlier process"))
		f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
		disk := f.t.TempDir()
		f.restartProducer(disk)
		// No file can replace a directory.
		f.requireNoError(os.Mkdir(filepath.Join(disk, lastHeightName), 0o700))
		f.SetFault(retrievaltest.FaultNone, f.Servers...)
		f.certifiedHeight = 7
		f.submitData("first", http.StatusOK, 8)
		f.requireNoError(os.Remove(filepath.Join(disk, lastHeightName)))
		f.requireIdle()
	})
}
