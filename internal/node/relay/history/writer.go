package history

import (
	"context"
	"errors"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

// maxQueuedSyncCount covers two hours of one block every 2 s.
const maxQueuedSyncCount = 4096

var errSlowDisk = errors.New("disk is too slow: too many writes or fsyncs are pending")

// cacheWriter fsyncs the shard cache in the background, so a stalled fsync holds no block in memory and delays no reply.
type cacheWriter struct {
	syncBlock     func(shardstore.Key) error
	reportFailure func(shardstore.Key, error)
	writingBytes  *budget.Account // bounds the data that writes hold in memory while the disk stalls
	unsynced      chan shardstore.Key
}

func newCacheWriter(writingBytes *budget.Account, syncBlock func(shardstore.Key) error, reportFailure func(shardstore.Key, error)) *cacheWriter {
	return &cacheWriter{syncBlock, reportFailure, writingBytes, make(chan shardstore.Key, maxQueuedSyncCount)}
}

// runWrite calls write for a block or shard of byteCount bytes, and queues the fsync of key's file.
func (w *cacheWriter) runWrite(key shardstore.Key, byteCount int, write func() error) {
	err := errSlowDisk
	if w.writingBytes.TryAcquire(byteCount) {
		err = write()
		w.writingBytes.Release(byteCount)
	}
	if err != nil {
		w.reportFailure(key, err)
		return
	}
	select {
	case w.unsynced <- key:
	default:
		w.reportFailure(key, errSlowDisk)
	}
}

func (w *cacheWriter) syncBlocks(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case key := <-w.unsynced:
			if err := w.syncBlock(key); err != nil {
				w.reportFailure(key, err)
			}
		}
	}
}
