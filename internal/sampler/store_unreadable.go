package sampler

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
func (s *Sampler) loadUnreadableAge() {
	value, _ := s.Store.Get(unreadableKey)
	reader := wire.NewCheckedReader(value)
	reader.ExpectVersion(unreadableVersion)
	if keysHash, age := reader.ReadHash(), reader.ReadUint64(); reader.Finish() == nil {
		s.unreadable = unreadableAge{keysHash: keysHash, age: time.Duration(age)}
	}
	s.unreadable.isStored = value != nil
}

// updateUnreadableAge adds the time since the last update, and writes the result.
func (s *Sampler) updateUnreadableAge(now time.Time) {
	u := &s.unreadable
	if len(s.readErrors) == 0 && u.isStored {
		*u = unreadableAge{}
		s.output.Writes = append(s.output.Writes, Write{Key: unreadableKey})
	}
	if len(s.readErrors) == 0 {
		return
	}
	u.age += now.Sub(cmp.Or(u.updatedAt, now))
	u.updatedAt, u.isStored = now, true
	if keysHash := sha256.Sum256([]byte(strings.Join(slices.Sorted(maps.Keys(s.readErrors)), ""))); keysHash != u.keysHash {
		u.keysHash, u.age = keysHash, 0
	}
	value := binary.BigEndian.AppendUint64(append([]byte{unreadableVersion}, u.keysHash[:]...), uint64(u.age))
	s.output.Writes = append(s.output.Writes, Write{unreadableKey, wire.AppendChecksum(value)})
}

// GetReadError returns why a stored block record could not be loaded, or nil if all were.
func (s *Sampler) GetReadError() error {
	if len(s.readErrors) == 0 {
		return nil
	}
	key := slices.Min(slices.Collect(maps.Keys(s.readErrors)))
	return fmt.Errorf("read store key %q: %w", key, s.readErrors[key])
}

func (s *Sampler) recordReadError(key string, err error) {
	if len(s.readErrors) == 0 {
		s.Logger.Warn("skipping an unreadable block record", "key", key, "error", err)
		s.readErrors = map[string]error{}
	}
	s.readErrors[key] = err
}

// retryUnreadableRecords loads the records that have become readable. After a whole retention it deletes the others.
func (s *Sampler) retryUnreadableRecords() {
	if len(s.readErrors) > 0 {
		s.reloadUnreadableRecords()
	}
	if s.updateUnreadableAge(s.now); s.unreadable.age >= s.Retention {
		for _, key := range slices.Sorted(maps.Keys(s.readErrors)) {
			s.output.Writes = append(s.output.Writes, Write{Key: key})
		}
		clear(s.readErrors)
		s.updateUnreadableAge(s.now)
	}
}

func (s *Sampler) reloadUnreadableRecords() {
	previousHead := s.head
	defer s.reportLoadedVerdicts(s.collectStatuses())
	for _, key := range slices.Sorted(maps.Keys(s.readErrors)) {
		s.loadBlock(key)
	}
	if s.firstHeight > 0 && s.isFollowed(s.head) {
		s.queueHeights(previousHead+1, s.head)
	}
}
