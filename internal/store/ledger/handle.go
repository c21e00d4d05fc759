package ledger

import (
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"

	bolt "go.etcd.io/bbolt"
)

var errAbandoned = fmt.Errorf("%w: an earlier transaction panicked", errCorrupt)

// handle is an open bbolt database. A panic in Begin or in a write leaves bbolt's locks held, and every
// later call would block. The handle is then abandoned: its callers return, and it is never closed.
type handle struct {
	db *bolt.DB
	// committedID is the latest write transaction. bbolt silently uses an earlier one if a meta page is damaged.
	committedID atomic.Int64

	// beginMutex makes a caller see the abandonment before it can wait for bbolt's locks.
	beginMutex sync.Mutex
	abandoned  chan struct{}
	abandon    func()
}

func newHandle(db *bolt.DB) *handle {
	abandoned := make(chan struct{})
	return &handle{db: db, abandoned: abandoned, abandon: sync.OnceFunc(func() { close(abandoned) })}
}

// recoverCorruption runs operation. bbolt has no page checksums, so a damaged
// page causes a panic or a memory fault, which this converts to errCorrupt.
func recoverCorruption(operation func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("%w: %v", errCorrupt, value)
		}
	}()
	return operation()
}

func (h *handle) isAbandoned() bool {
	select {
	case <-h.abandoned:
		return true
	default:
		return false
	}
}

// abandonIfCorrupt returns err.
func (h *handle) abandonIfCorrupt(err error) error {
	if errors.Is(err, errCorrupt) {
		h.abandon()
	}
	return err
}

func (h *handle) beginTransaction(isWritable bool) (tx *bolt.Tx, err error) {
	h.beginMutex.Lock()
	defer h.beginMutex.Unlock()
	if h.isAbandoned() {
		return nil, errAbandoned
	}
	err = recoverCorruption(func() (err error) {
		expectedID := h.committedID.Load()
		if isWritable {
			expectedID++
		}
		if tx, err = h.db.Begin(isWritable); err == nil && int64(tx.ID()) < expectedID {
			return fmt.Errorf("%w: transaction ID is %d, expected %d", errCorrupt, tx.ID(), expectedID)
		}
		return err
	})
	return tx, h.abandonIfCorrupt(err)
}

func (h *handle) runRead(operation func(*bolt.Tx) error) error {
	tx, err := h.beginTransaction(false)
	if err != nil {
		return err
	}
	err = recoverCorruption(func() error { return operation(tx) })
	go func() { _ = tx.Rollback() }() // It blocks if another caller abandons the handle meanwhile.
	return err
}

// runWrite commits unless operation fails. After errAbandoned, operation may still be running.
func (h *handle) runWrite(operation func(*bolt.Tx) error) error {
	result := make(chan error, 1)
	go func() {
		result <- recoverCorruption(func() error {
			tx, err := h.beginTransaction(true)
			if err != nil {
				return err
			}
			id := tx.ID()
			if err := operation(tx); err != nil {
				return errors.Join(err, tx.Rollback())
			}
			if err := tx.Commit(); err != nil {
				return err
			}
			h.committedID.Store(int64(id))
			return nil
		})
	}()
	select {
	case err := <-result:
		return h.abandonIfCorrupt(err)
	case <-h.abandoned:
		return errAbandoned
	}
}

func (h *handle) close() error {
	if h.isAbandoned() {
		return nil
	}
	return h.db.Close()
}
