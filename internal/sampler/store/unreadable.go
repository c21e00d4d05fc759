package store

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/retained"
)

const unreadableKey, unreadableVersion = "unreadable", 1

// unreadableAge is the running time, across restarts, for which the same set of records has been unreadable.
type unreadableAge struct {
	keysHash  [32]byte
	age       time.Duration
	updatedAt time.Time // Zero until the first update of this run.
	isStored  bool
}

// loadUnreadableAge ignores an unreadable or damaged value, which only prolongs retention.
func (s *Store) loadUnreadableAge() {
	value, _ := s.Get(unreadableKey)
	reader := wire.NewCheckedReader(value)
	reader.ExpectVersion(unreadableVersion)
	if keysHash, age := reader.ReadHash(), reader.ReadUint64(); reader.Finish() == nil {
		s.unreadable = unreadableAge{keysHash: keysHash, age: time.Duration(age)}
	}
	s.unreadable.isStored = value != nil
}

// UpdateUnreadableAge adds the time since the last update, and writes the result.
func (s *Store) UpdateUnreadableAge(now time.Time) {
	u := &s.unreadable
	if len(s.readErrors) == 0 {
		if u.isStored {
			s.Put(unreadableKey, nil)
		}
		*u = unreadableAge{}
		return
	}
	u.age += now.Sub(cmp.Or(u.updatedAt, now))
	u.updatedAt, u.isStored = now, true
	if keysHash := sha256.Sum256([]byte(strings.Join(s.listUnreadableKeys(), ""))); keysHash != u.keysHash {
		u.keysHash, u.age = keysHash, 0
	}
	s.Put(unreadableKey, wire.AppendChecksum(binary.BigEndian.AppendUint64(append([]byte{unreadableVersion}, u.keysHash[:]...), uint64(u.age))))
}

func (s *Store) listUnreadableKeys() []string { return slices.Sorted(maps.Keys(s.readErrors)) }

// IsUnreadable reports whether the record with key could not be loaded. It may hold a final verdict.
func (s *Store) IsUnreadable(key string) bool { return s.readErrors[key] != nil }

// GetReadError returns why a stored block record could not be loaded, or nil if all were.
func (s *Store) GetReadError() error {
	if keys := s.listUnreadableKeys(); len(keys) > 0 {
		return fmt.Errorf("read store key %q: %w", keys[0], s.readErrors[keys[0]])
	}
	return nil
}

func (s *Store) recordReadError(key string, err error) {
	if len(s.readErrors) == 0 {
		s.Logger.Warn("skipping an unreadable block record", "key", key, "error", err)
		s.readErrors = map[string]error{}
	}
	s.readErrors[key] = err
}

// RetryUnreadableRecords passes the records that have become readable to restore. After a whole retention it deletes the others.
func (s *Store) RetryUnreadableRecords(restore func(*retained.Record)) {
	for _, key := range s.listUnreadableKeys() {
		s.loadRecord(key, restore)
	}
	if s.UpdateUnreadableAge(s.Now); s.unreadable.age >= s.retention {
		for _, key := range s.listUnreadableKeys() {
			s.Put(key, nil)
		}
		clear(s.readErrors)
		s.UpdateUnreadableAge(s.Now)
	}
}
