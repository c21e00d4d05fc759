package swarm

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// These follow docs/formats/light-store.md.
const (
	secretKey      = "secret"
	secretVersion  = 1
	blockKeyPrefix = "block-"
)

// storeUsage totals the block records of many stores.
type storeUsage struct{ byteCount, recordCount atomic.Int64 }

func (u *storeUsage) addRecords(key string, value []byte, count int64) {
	if value != nil && strings.HasPrefix(key, blockKeyPrefix) {
		u.byteCount.Add(count * int64(len(value)))
		u.recordCount.Add(count)
	}
}

// store is a light.Store in memory that reports its size and can be cloned.
type store struct {
	usage *storeUsage

	mutex  sync.Mutex
	values map[string][]byte
}

func newStore(usage *storeUsage, secret [32]byte) *store {
	return &store{usage: usage, values: map[string][]byte{secretKey: append([]byte{secretVersion}, secret[:]...)}}
}

func (s *store) Get(key string) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.values[key], nil
}

func (s *store) Put(key string, value []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.usage.addRecords(key, s.values[key], -1)
	s.usage.addRecords(key, value, 1)
	s.values[key] = value
	return nil
}

func (s *store) Delete(key string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.usage.addRecords(key, s.values[key], -1)
	delete(s.values, key)
	return nil
}

func (s *store) List() ([]string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.values)), nil
}

// clone returns a copy that counts toward usage, or nil for a nil store.
func (s *store) clone(usage *storeUsage) *store {
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, value := range s.values {
		usage.addRecords(key, value, 1)
	}
	return &store{usage: usage, values: maps.Clone(s.values)}
}

// clear deletes every key. The store may be nil.
func (s *store) clear() {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, value := range s.values {
		s.usage.addRecords(key, value, -1)
	}
	clear(s.values)
}
