package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/baltra/dasnet/internal/base/atomicfile"
)

const fileLockTimeout = time.Second

// database owns the bbolt file, which stays open so that a read needs no file
// descriptor. A read that meets corruption or a failed page finds nothing and
// marks the file, which the next commit replaces with an empty one.
type database struct {
	path    string
	logger  *slog.Logger
	corrupt atomic.Bool

	mutex  sync.RWMutex
	handle *handle // nil while closed

	// The goroutine that commits owns these.
	compaction     *compaction // nil unless one runs
	compactionTime time.Time   // of the latest start of one
}

func openDatabase(path string, logger *slog.Logger) (*database, bounds, error) {
	d := &database{path: path, logger: logger}
	_ = d.removeCompactionFile() // A crash may have left it.
	stored, err := d.loadBounds()
	if errors.Is(err, errCorrupt) {
		stored, err = d.loadBounds()
	}
	if err != nil {
		return nil, bounds{}, errors.Join(fmt.Errorf("open ledger database %s: %w", path, err), d.close())
	}
	return d, stored, nil
}

// isReadable reports whether reads find every committed record.
func (d *database) isReadable() bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.handle != nil && !d.corrupt.Load()
}

// reopen opens the file, after replacing it if it is corrupt.
func (d *database) reopen() error {
	d.cancelCompaction()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.closeLocked(); err != nil {
		return err
	}
	if d.corrupt.Load() {
		if err := os.Rename(d.path, d.path+corruptSuffix); err != nil {
			return err
		}
		d.corrupt.Store(false)
	}
	return d.recordCorruption(recoverCorruption(d.openLocked))
}

func (d *database) openLocked() error {
	if err := verifyPages(d.path); err != nil {
		return err
	}
	db, err := openBolt(d.path)
	if err != nil {
		if !isSystemError(err) {
			return fmt.Errorf("%w: %w", errCorrupt, err)
		}
		return err
	}
	d.handle = newHandle(db)
	if err := verifyRecords(d.handle); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(filepath.Dir(d.path))
}

func openBolt(path string) (*bolt.DB, error) {
	return bolt.Open(path, 0o600, &bolt.Options{Timeout: fileLockTimeout, FreelistType: bolt.FreelistMapType})
}

// isSystemError reports a failure that says nothing about the file's contents.
func isSystemError(err error) bool {
	return errors.As(err, new(*fs.PathError)) || errors.As(err, new(syscall.Errno)) || errors.Is(err, bolterrors.ErrTimeout)
}

// recordCorruption marks the file if err is errCorrupt, and returns err.
func (d *database) recordCorruption(err error) error {
	if errors.Is(err, errCorrupt) && !d.corrupt.Swap(true) {
		d.logger.Error("ledger database is corrupt; it will be renamed and its records fetched from peers", "path", d.path, "error", err)
	}
	return err
}

// runTransaction calls operation through run, which is runRead or runWrite.
func (d *database) runTransaction(run func(*handle, func(*bolt.Tx) error) error, operation func(*bolt.Tx) error) error {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.handle == nil {
		return bolterrors.ErrDatabaseNotOpen
	}
	return d.recordCorruption(run(d.handle, operation))
}

// readBucket calls operation unless the bucket does not exist yet.
func (d *database) readBucket(name []byte, operation func(*bolt.Bucket) error) error {
	return d.runTransaction((*handle).runRead, func(tx *bolt.Tx) error {
		if bucket := tx.Bucket(name); bucket != nil {
			return operation(bucket)
		}
		return nil
	})
}

// readValue calls decode if the key exists. value is valid during the call.
func (d *database) readValue(name, key []byte, decode func(value []byte) error) (found bool, err error) {
	err = d.readBucket(name, func(bucket *bolt.Bucket) error {
		if value := bucket.Get(key); value != nil {
			found = true
			return decode(value)
		}
		return nil
	})
	return found && err == nil, err
}

// releaseMappedPages is too costly for each commit: in a catch-up, the page faults that follow would take a third of the CPU time.
func (d *database) releaseMappedPages() { _ = d.runTransaction((*handle).runRead, releasePages) }

func (d *database) close() error {
	d.cancelCompaction()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.closeLocked()
}

func (d *database) closeLocked() error {
	closed := d.handle
	if closed == nil {
		return nil
	}
	d.handle = nil
	return closed.close()
}
