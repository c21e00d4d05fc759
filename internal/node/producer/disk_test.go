package producer_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/producer"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/term"
	"github.com/baltra/dasnet/internal/square"
)

func TestFailingDiskSignsNothing(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		directory := filepath.Join(f.runtime.DataDirectory, blocklog.PendingDirectoryName)
		f.RequireNoError(os.Remove(directory))
		f.submitData("cannot be created", http.StatusServiceUnavailable, 0)

		const data = "cannot be renamed"
		extended, err := square.Extend([]byte(data))
		f.RequireNoError(err)
		hash := header.Header{Height: 1, Term: 1, Commitment: extended.Commitment()}.Sign(f.Network, f.Keys[f.Producer]).Hash()
		f.RequireNoError(os.MkdirAll(filepath.Join(directory, fmt.Sprintf("%020d-%s-%032x-1.block", 1, hash, 0)), 0o700))
		f.submitData(data, http.StatusServiceUnavailable, 0)
		f.submitData("height 1 may be bound", http.StatusServiceUnavailable, 0)
		if err := f.stop(); err == nil {
			t.Error("the producer ended without an error")
		}
		f.requireHeaderCount(1, 0)
		f.requireHeaderCount(2, 0)
	})
}

func TestReceiptIsNotDeliveredUntilItIsOnDisk(t *testing.T) {
	runProducerTest(t, func(_ *testing.T, f *fixture) {
		directory := filepath.Join(f.runtime.DataDirectory, blocklog.ReceiptDirectoryName)
		f.RequireNoError(os.Remove(directory))
		f.submitData("block", http.StatusServiceUnavailable, 1)
		f.RequireNoError(os.Mkdir(directory, 0o700))
		f.submitData("block", http.StatusOK, 1)
		f.submitData("block", http.StatusOK, 2)
	})
}

func TestReceiptOutlivesItsBlockFile(t *testing.T) {
	runProducerTest(t, func(_ *testing.T, f *fixture) {
		f.submitData("block", http.StatusOK, 1)
		path := f.listPendingFiles()[0]
		// A directory with an entry makes the deletion of the block file fail, which stands for a crash before it.
		f.RequireNoError(os.Remove(path))
		f.RequireNoError(os.MkdirAll(path+"/entry", 0o700))
		f.submitData("other block", http.StatusOK, 2)
		time.Sleep(time.Second)
		f.RequireNoError(f.stop())
		f.RequireNoError(os.RemoveAll(path))
		f.RequireNoError(os.WriteFile(path, []byte("block"), 0o600))
		f.restartProducer(f.copyDisk())
		f.submitData("block", http.StatusOK, 3)
	})
}

func TestCrashKeepsPendingBlockAtItsHeight(t *testing.T) {
	runProducerTest(t, func(_ *testing.T, f *fixture) {
		f.submitData("certified", http.StatusOK, 1)
		f.startOutage()
		f.submitData("pending", http.StatusServiceUnavailable, 2)
		disk := f.copyDisk()
		f.RequireNoError(os.WriteFile(filepath.Join(disk, blocklog.PendingDirectoryName, "upload-1"), []byte("interrupted"), 0o600))
		f.restartProducer(disk)
		f.startServers(f.Storage[3])
		f.waitUntilProducerIsReady()
		f.submitData("new", http.StatusOK, 3)
		f.submitData("pending", http.StatusOK, 2)
		f.requireIdle()
	})
}

func TestDamagedPendingBlockKeepsItsKeyAndHeight(t *testing.T) {
	for name, damageFile := range map[string]func(path string) error{
		"Corrupt":    func(path string) error { return os.WriteFile(path, []byte("corrupt"), 0o600) },
		"Unreadable": func(path string) error { return errors.Join(os.Remove(path), os.Symlink(".", path)) },
	} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, func(_ *testing.T, f *fixture) {
				endOutage := f.startOutage()
				f.submitWithKey("block", "key", http.StatusServiceUnavailable, 1)
				f.RequireNoError(f.stop())
				f.RequireNoError(damageFile(f.listPendingFiles()[0]))
				endOutage()
				f.restartProducer(f.runtime.DataDirectory)
				time.Sleep(20 * time.Second)
				f.requireHeaderCount(1, 0)
				f.submitWithKey("other block", "key", http.StatusUnprocessableEntity, 0)
				f.submitWithKey("block", "key", http.StatusOK, 1)
				f.requireIdle()
			})
		})
	}
}

func TestPendingBlockAboveLoweredSizeLimitDoesNotDelayOthers(t *testing.T) {
	runCustomTest(t, setup{options: producer.Options{MaxPendingBytes: testMaxBlockSize}, configure: setRetention(time.Minute)}, func(_ *testing.T, f *fixture) {
		endOutage := f.startOutage()
		f.submitData(strings.Repeat("x", testMaxBlockSize), http.StatusServiceUnavailable, 1)
		f.RequireNoError(f.stop())
		lowered := *f.Network
		lowered.MaxBlockSize, f.Network = 1000, &lowered
		endOutage()
		f.restartProducer(f.copyDisk())
		f.submitData("small block", http.StatusOK, 2)
		time.Sleep(f.Network.Retention / 3)
		f.requireIdle()
	})
}

func TestCorruptHeightAndTermAreLearnedFromTheNetwork(t *testing.T) {
	runProducerTest(t, func(_ *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		for index, content := range [][]byte{nil, {1, 0, 0, 0, 0}, make([]byte, 4), make([]byte, 13)} {
			disk := f.copyDisk()
			for _, name := range []string{blocklog.LastHeightName, term.FileName} {
				f.RequireNoError(os.WriteFile(filepath.Join(disk, name), content, 0o600))
			}
			f.restartProducer(disk)
			f.submitData(fmt.Sprint("block ", index), http.StatusOK, uint64(index+2))
		}
	})
}

func TestProducerStartsAlthoughItCannotWriteItsHeightAndTerm(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		endOutage, disk := f.startOutage(), t.TempDir()
		f.restartProducer(disk)
		for _, name := range []string{blocklog.LastHeightName, term.FileName} {
			f.RequireNoError(os.Mkdir(filepath.Join(disk, name), 0o700)) // No file can replace a directory.
		}
		endOutage()
		f.submitData("second", http.StatusOK, 2)
		f.RequireNoError(os.Remove(filepath.Join(disk, blocklog.LastHeightName)))
		f.requireIdle()
	})
}
