package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
)

const unlistedDirectoryName = "unlisted"

// unlistedTable holds the records that are found only by hash, so that any number of them
// at one height displaces nothing from a list. It is a second Ledger, which its first record creates.
type unlistedTable struct {
	directory string
	ledger    atomic.Pointer[Ledger]

	mutex    sync.Mutex // serializes opening and closing
	isClosed bool
}

// openExisting opens the table in parentDirectory if an earlier run created it.
func (t *unlistedTable) openExisting(parentDirectory string, options Options) {
	t.directory = filepath.Join(parentDirectory, unlistedDirectoryName)
	if _, err := os.Stat(t.directory); errors.Is(err, fs.ErrNotExist) {
		return
	}
	if _, err := t.openLedger(options); err != nil { // MergeUnlisted tries again.
		options.Logger.Error("cannot open the unlisted records", "error", err)
	}
}

func (t *unlistedTable) openLedger(options Options) (*Ledger, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return nil, fs.ErrClosed
	}
	if t.ledger.Load() == nil {
		opened, err := Open(t.directory, options)
		if err != nil {
			return nil, err
		}
		t.ledger.Store(opened)
	}
	return t.ledger.Load(), nil
}

func (t *unlistedTable) close() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	if unlisted := t.ledger.Load(); unlisted != nil {
		return unlisted.Close()
	}
	return nil
}

// IsUnlisted reports whether only MergeUnlisted has stored the header of hash.
func (l *Ledger) IsUnlisted(hash header.Hash) bool {
	unlisted := l.unlisted.ledger.Load()
	if unlisted == nil {
		return false
	}
	if _, found := unlisted.Get(hash); !found {
		return false
	}
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	_, isListed := l.findLocked(hash)
	return !isListed
}

// ListNewestUnlisted returns the last limit records of MergeUnlisted that are on disk, oldest first.
func (l *Ledger) ListNewestUnlisted(limit int) []Summary {
	if unlisted := l.unlisted.ledger.Load(); unlisted != nil {
		return unlisted.database.listNewestSummaries(limit)
	}
	return nil
}

// FindNewestTimestamp returns the latest RetentionStart on disk, of listed and unlisted records, or zero.
func (l *Ledger) FindNewestTimestamp() time.Time {
	timestamps := []time.Time{l.database.findNewestTimestamp()}
	if unlisted := l.unlisted.ledger.Load(); unlisted != nil {
		timestamps = append(timestamps, unlisted.database.findNewestTimestamp())
	}
	return slices.MaxFunc(timestamps, time.Time.Compare)
}

// MergeUnlisted is Merge for an uncertified record that only Get, GetFraudProof and GetFraudProofSize return.
// A record of the same header from Merge replaces it. It also fails if it cannot create its database.
func (l *Ledger) MergeUnlisted(update Record, fraudProof []byte) (Record, Flags, error) {
	unlisted, err := l.unlisted.openLedger(l.options)
	if err != nil {
		l.failureLog.Do(func() { l.options.Logger.Error("cannot open the unlisted records", "error", err) })
		return Record{}, 0, fmt.Errorf("open unlisted records: %w", err)
	}
	return unlisted.Merge(update, fraudProof)
}
