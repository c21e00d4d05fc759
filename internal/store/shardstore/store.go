// Package shardstore keeps the header, root list and some shards of each block
// in one checksummed file per block. A file's path follows from its header, so
// the store needs no per-block memory. docs/formats/storage.md has the layout.
//
// The store does not check data against the header's commitment: callers pass
// only data that they have verified.
package shardstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
)

var (
	// ErrNotFound means that the store does not hold the requested data.
	ErrNotFound = errors.New("shard not stored")
	// ErrCorrupt means that stored data was torn or altered. The
	// store discards such data, so later reads return ErrNotFound.
	ErrCorrupt = errors.New("stored shard is corrupt")
	// ErrUnreadable means that a file could not be opened or read. The error may be
	// transient, so the store keeps the file; see ReplaceFile.
	ErrUnreadable = errors.New("stored shard is unreadable")
)

// Options configures a Store.
type Options struct {
	// Sync makes every Put durable before it returns.
	Sync bool
	// Retention is how long a file is kept after its first write; see also SetRetentionCheck. Zero disables pruning.
	Retention time.Duration
	// Now is the wall clock; see timing.RetentionClock. The default is time.Now.
	Now func() time.Time
	// OnCorrupt, if set, is called without store locks after corrupt data was discarded.
	OnCorrupt func(Key, error)
}

// Key identifies the file of one block.
type Key struct {
	Height uint64
	Hash   header.Hash
}

// NewKey returns the key of blockHeader's file.
func NewKey(blockHeader header.Header) Key {
	return Key{Height: blockHeader.Height, Hash: blockHeader.Hash()}
}

// Store is a directory of block files. It is safe for concurrent use.
type Store struct {
	directory  string
	options    Options
	clock      timing.RetentionClock
	readClocks func() timing.Reading
	isRetained func(Key, time.Duration) bool // see SetRetentionCheck

	// fileLocks are striped by header hash. They are not held during fsync.
	fileLocks [64]sync.RWMutex

	// directoryLock is held shared while a file is created and exclusively
	// while an empty bucket directory is removed.
	directoryLock sync.RWMutex

	bucketLock sync.Mutex
	// durableBuckets holds the buckets whose directory entry has been fsynced.
	durableBuckets map[uint64]bool
	// earliestWrites is, per scanned bucket, a lower bound on its files' write times.
	earliestWrites map[uint64]time.Time
}

// Open creates directory if needed and returns its Store. It reads only the
// metadata of the highest bucket. The Store holds no descriptors between calls.
func Open(directory string, options Options) (*Store, error) {
	if options.Now == nil {
		options.Now = time.Now
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create shard directory: %w", err)
	}
	s := &Store{
		directory:      filepath.Clean(directory),
		options:        options,
		readClocks:     timing.NewClockReader(options.Now),
		isRetained:     func(Key, time.Duration) bool { return false },
		durableBuckets: make(map[uint64]bool),
		earliestWrites: make(map[uint64]time.Time),
	}
	newestWriteTime, err := s.findNewestWriteTime()
	if err != nil {
		return nil, fmt.Errorf("read shard directory: %w", err)
	}
	s.clock = timing.NewRetentionClock(options.Retention, newestWriteTime, s.readClocks())
	return s, nil
}

// GetDirectory returns the directory of Open.
func (s *Store) GetDirectory() string { return s.directory }

func (s *Store) getFileLock(key Key) *sync.RWMutex {
	return &s.fileLocks[int(key.Hash[0])%len(s.fileLocks)]
}
