package swarm

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/sampler/follower"
)

// These follow docs/formats/light-store.md.
const (
	secretKey     = "secret"
	secretVersion = 1
)

// storeUsage totals the block records of many stores, and holds their pages.
type storeUsage struct {
	byteCount, recordCount atomic.Int64
	pages                  pageAllocator
}

func (u *storeUsage) addRecords(key string, value []byte, count int64) {
	if value != nil && follower.IsBlockKey(key) {
		u.byteCount.Add(count * int64(len(value)))
		u.recordCount.Add(count)
	}
}

// storeContent maps the keys of a store to their values.
type storeContent map[string][]byte

func newStoreContent(secret [32]byte) storeContent {
	return storeContent{secretKey: append([]byte{secretVersion}, secret[:]...)}
}

// store is a light.Store in memory that reports its size.
type store struct {
	usage *storeUsage

	mutex  sync.Mutex
	values storeContent
}

func newStore(usage *storeUsage, content storeContent) (*store, error) {
	s := &store{usage: usage, values: storeContent{}}
	for key, value := range content {
		if err := s.Put(key, value); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *store) Get(key string) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return bytes.Clone(s.values[key]), nil
}

func (s *store) Put(key string, value []byte) error {
	if s.usage.pages.isPaged(value) {
		page, err := s.usage.pages.allocatePage()
		if err != nil {
			return err
		}
		value = append(page, value...)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseValue(key)
	s.usage.addRecords(key, value, 1)
	s.values[key] = value
	return nil
}

func (s *store) Delete(key string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseValue(key)
	delete(s.values, key)
	return nil
}

// releaseValue requires mutex. The caller must then replace or delete key.
func (s *store) releaseValue(key string) {
	value := s.values[key]
	s.usage.addRecords(key, value, -1)
	if s.usage.pages.isPaged(value) {
		s.usage.pages.freePage(value)
	}
}

func (s *store) List() ([]string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.values)), nil
}

// copyContent returns nil for a nil store.
func (s *store) copyContent() storeContent {
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	content := storeContent{}
	for key, value := range s.values {
		content[key] = bytes.Clone(value)
	}
	return content
}

// clear deletes every key. The store may be nil.
func (s *store) clear() {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key := range s.values {
		s.releaseValue(key)
	}
	clear(s.values)
}
