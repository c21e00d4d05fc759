package ledger

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	bolt "go.etcd.io/bbolt"

	"github.com/baltra/dasnet/internal/base/atomicfile"
)

const (
	compactionSuffix = ".compacting"
	// A file is compacted once minFreeSize bytes and 1/freeSizeDivisor of it are free. bbolt never shrinks
	// a file, and each of its commits writes the list of the free pages, which has 1/512 of their size.
	minFreeSize, freeSizeDivisor = 8 << 20, 8
	// compactionInterval separates the starts of two compactions.
	compactionInterval = 10 * time.Minute
	// compactionChunkSize bytes are copied per transaction, so that they neither hold bbolt's locks nor the disk for long.
	compactionChunkSize = 4 << 20
)

type bucketKey struct{ bucket, key string }

// compaction copies the database to a new file while commits continue. The copy is inconsistent
// until the keys that they have changed are copied again. The writer goroutine owns it.
type compaction struct {
	changedKeys map[bucketKey]bool
	cancel      context.CancelFunc
	copied      chan error // receives the result of copyBuckets
	target      *bolt.DB   // valid after that
}

// transaction is a write transaction that reports its keys to a compaction.
type transaction struct {
	*bolt.Tx
	compaction *compaction // may be nil
}

// setValue deletes key if value is nil.
func (t transaction) setValue(bucketName, key, value []byte) error {
	if t.compaction != nil {
		t.compaction.changedKeys[bucketKey{string(bucketName), string(key)}] = true
	}
	if value == nil {
		return t.Bucket(bucketName).Delete(key)
	}
	return t.Bucket(bucketName).Put(key, value)
}

// advanceCompaction starts a compaction if one is due, or finishes one whose copy has ended. It starts none
// while expired records remain, because their pages would be free only afterwards.
func (d *database) advanceCompaction(cutoff time.Time, current bounds) {
	if d.compaction == nil {
		if time.Since(d.compactionTime) >= compactionInterval && d.isSparse() && !d.hasExpiredRecords(cutoff, current) {
			d.startCompaction()
		}
		return
	}
	select {
	case err := <-d.compaction.copied:
		if err == nil {
			err = d.replaceFile()
		}
		if d.discardCompaction(); err != nil {
			d.logger.Warn("cannot compact the ledger database", "path", d.path, "error", err)
		}
	default:
	}
}

func (d *database) isSparse() (isSparse bool) {
	_ = d.runTransaction((*handle).runRead, func(tx *bolt.Tx) error {
		freeSize := int64(tx.DB().Stats().FreePageN * tx.DB().Info().PageSize)
		isSparse = freeSize >= max(minFreeSize, tx.Size()/freeSizeDivisor)
		return nil
	})
	return isSparse
}

func (d *database) startCompaction() {
	ctx, cancel := context.WithCancel(context.Background())
	c := &compaction{changedKeys: map[bucketKey]bool{}, cancel: cancel, copied: make(chan error, 1)}
	d.compaction, d.compactionTime = c, time.Now()
	go func() {
		err := d.removeCompactionFile()
		if err == nil {
			c.target, err = openBolt(d.path + compactionSuffix)
		}
		if err == nil {
			err = d.copyBuckets(ctx, c.target)
		}
		c.copied <- err
	}()
}

// cancelCompaction must precede a replacement of the file, whose records the copy would restore in part.
func (d *database) cancelCompaction() {
	if d.compaction != nil {
		d.compaction.cancel()
		<-d.compaction.copied
		d.discardCompaction()
	}
}

func (d *database) discardCompaction() {
	if d.compaction.cancel(); d.compaction.target != nil {
		_ = d.compaction.target.Close()
	}
	d.compaction = nil
	_ = d.removeCompactionFile()
}

func (d *database) removeCompactionFile() error {
	if err := os.Remove(d.path + compactionSuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d *database) copyBuckets(ctx context.Context, target *bolt.DB) error {
	for _, name := range bucketNames {
		for nextKey := []byte{}; nextKey != nil; {
			err := recoverCorruption(func() error {
				return target.Update(func(tx *bolt.Tx) error {
					bucket, err := tx.CreateBucketIfNotExists(name)
					if err == nil {
						bucket.FillPercent = 1 // The keys arrive in order.
						nextKey, err = d.copyChunk(name, nextKey, bucket)
					}
					return err
				})
			})
			if err := errors.Join(err, ctx.Err()); err != nil {
				return err
			}
		}
	}
	return nil
}

// copyChunk returns the first key that it has not copied, or nil at the end of the bucket.
func (d *database) copyChunk(bucketName, firstKey []byte, target *bolt.Bucket) (nextKey []byte, err error) {
	err = d.readBucket(bucketName, func(source *bolt.Bucket) error {
		defer func() { _ = releasePages(source.Tx()) }()
		cursor := source.Cursor()
		key, value := cursor.Seek(firstKey)
		for size := 0; key != nil && size < compactionChunkSize; key, value = cursor.Next() {
			if size += len(key) + len(value); target.Put(key, bytes.Clone(value)) != nil {
				return errCorrupt
			}
		}
		nextKey = bytes.Clone(key)
		return nil
	})
	return nextKey, err
}

// replaceFile completes the copy, and renames it to the path of the database.
func (d *database) replaceFile() error {
	c := d.compaction
	err := recoverCorruption(func() error {
		return c.target.Update(func(target *bolt.Tx) error {
			return d.runTransaction((*handle).runRead, func(source *bolt.Tx) (err error) {
				for changed := range c.changedKeys {
					name, key := []byte(changed.bucket), []byte(changed.key)
					err = errors.Join(err, transaction{Tx: target}.setValue(name, key, bytes.Clone(source.Bucket(name).Get(key))))
				}
				return err
			})
		})
	})
	if err := errors.Join(err, c.target.Close()); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.corrupt.Load() {
		return errCorrupt
	}
	if err := d.closeLocked(); err != nil {
		return err
	}
	// If the database stays closed, the next commit opens it as it does after a failure.
	renameError := os.Rename(d.path+compactionSuffix, d.path)
	if err := atomicfile.SyncDirectory(filepath.Dir(d.path)); err != nil {
		return err
	}
	db, err := openBolt(d.path)
	if err == nil {
		d.handle = newHandle(db)
	}
	return errors.Join(renameError, err)
}
