package gateway

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/archiver"
	"github.com/baltra/dasnet/internal/store/archive"
)

// certificateOffset is an offset within the certificate of an object.
const certificateOffset = header.MaxSize + 50

func (f *archiveFixture) damageCertificate(index int) {
	files, _ := filepath.Glob(filepath.Join(string(f.Directory), "*", "*", "*"))
	content, err := os.ReadFile(files[index])
	requireNoError(f.t, err)
	content[certificateOffset] ^= 1
	requireNoError(f.t, os.WriteFile(files[index], content, 0o600))
}

func TestRunningGatewayReplacesADamagedCertificateAfterAFullDisk(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		f.Network.Retention = time.Minute
		blocks := []header.Header{f.addBlock(1), f.addBlock(2)}
		f.startOnStore(f)
		time.Sleep(3 * time.Second)
		f.damageCertificate(1)
		f.failsWrites.Store(true)
		time.Sleep(f.Network.Retention / archiver.ScrubsPerRetention)
		f.failsWrites.Store(false)
		time.Sleep(3 * time.Second)
		f.requireArchived(blocks...)
	})
}

func TestScrubReplacesAnUnreadableObjectAndContinues(t *testing.T) {
	for _, readErr := range []error{syscall.EIO, archive.ErrUnavailable} {
		runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
			blocks := []header.Header{f.addBlock(1), f.addBlock(2)}
			f.runFollower(3 * time.Second)
			f.damageCertificate(1)
			source := f.startOnStore(&damagedStore{Store: f, keyPart: "1-", readErr: readErr})
			time.Sleep(5 * time.Second)
			for _, block := range blocks {
				_, err := source.archive.ReadCertifiedBlock(t.Context(), altda.GetBlockID(block))
				requireNoError(t, err)
			}
		})
	}
}

// readCountingStore counts the reads of blocks, and fails all reads while isDown is set.
type readCountingStore struct {
	archive.Store
	readCount atomic.Int64
	isDown    atomic.Bool
}

func (s *readCountingStore) OpenObject(ctx context.Context, key string) (io.ReadCloser, error) {
	if s.isDown.Load() {
		return nil, archive.ErrUnavailable
	}
	if strings.Contains(key, "-") {
		s.readCount.Add(1)
	}
	return s.Store.OpenObject(ctx, key)
}

func TestScrubIsPacedAndRewritesNoIntactObjectInAnOutage(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		const blockCount, prunedHeight = 70, 2 // The retained blocks exceed one list.
		f.Network.Retention, f.Network.MinBlockInterval = time.Hour, time.Second
		for height := uint64(1); height <= blockCount; height++ {
			f.addBlock(height)
		}
		f.runFollower(3 * time.Second)
		f.PruneThrough(prunedHeight)
		store := &readCountingStore{Store: f}
		f.startOnStore(store)
		time.Sleep(2900 * time.Millisecond)
		if count := store.readCount.Load(); count > 3*archiver.ScrubsPerRetention {
			t.Errorf("read count is %d within 3 block intervals, expected at most %d", count, 3*archiver.ScrubsPerRetention)
		}
		f.writeCount.Store(0)
		store.isDown.Store(true)
		time.Sleep(5 * time.Second)
		store.isDown.Store(false)
		time.Sleep(25 * time.Second)
		if readCount, writeCount := store.readCount.Load(), f.writeCount.Load(); readCount != blockCount-prunedHeight || writeCount != 0 {
			t.Errorf("read count is %d and write count %d, expected %d and 0", readCount, writeCount, blockCount-prunedHeight)
		}
	})
}

// serialStore transfers one block at a time, so reads and writes share its throughput.
type serialStore struct {
	archive.Store
	transferDuration      time.Duration
	semaphore             chan struct{}
	readCount, writeCount atomic.Int64
}

func (s *serialStore) waitForTransfer(ctx context.Context, key string, count *atomic.Int64) {
	if strings.Contains(key, "-") {
		s.semaphore <- struct{}{}
		timing.Sleep(ctx, s.transferDuration)
		<-s.semaphore
		count.Add(1)
	}
}

func (s *serialStore) OpenObject(ctx context.Context, key string) (io.ReadCloser, error) {
	reader, err := s.Store.OpenObject(ctx, key)
	if err == nil {
		s.waitForTransfer(ctx, key, &s.readCount)
	}
	return reader, err
}

func (s *serialStore) WriteObject(ctx context.Context, key string, content []byte) error {
	err := s.Store.WriteObject(ctx, key, content)
	if err == nil {
		s.waitForTransfer(ctx, key, &s.writeCount)
	}
	return err
}

func TestScrubUsesOnlyTheThroughputThatCopiesLeave(t *testing.T) {
	for _, hasWriteOutage := range []bool{false, true} {
		runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
			const blockCount, maxLag, minReadCount = 70, 3, 10
			f.Network.Retention, f.Network.MinBlockInterval = 40*time.Second, 250*time.Millisecond
			store := &serialStore{Store: f, transferDuration: 700 * time.Millisecond, semaphore: make(chan struct{}, 1)}
			f.startOnStore(store)
			for height := uint64(1); height <= blockCount; height++ {
				f.failsWrites.Store(hasWriteOutage && height > 15 && height <= 25)
				f.addBlock(height)
				time.Sleep(time.Second)
			}
			if count := store.writeCount.Load(); count < blockCount-maxLag {
				t.Errorf("write count is %d with hasWriteOutage = %t, expected at least %d", count, hasWriteOutage, blockCount-maxLag)
			}
			if count := store.readCount.Load(); !hasWriteOutage && count < minReadCount {
				t.Errorf("read count is %d, expected at least %d", count, minReadCount)
			}
		})
	}
}
