package light

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/sampler"
)

// Store is a node's key-value storage. Keys consist of at most 32 lower-case
// letters, digits and hyphens, and values have at most 4 KiB. One node uses a
// Store at a time, and makes one call at a time. A Store holds the secret behind
// the node's samples, so keep it private. docs/formats/light-store.md lists the keys.
type Store interface {
	// Get returns the value of key, which the node does not modify, or nil if there is none.
	Get(key string) ([]byte, error)
	// Put atomically replaces the value of key, and may retain value.
	Put(key string, value []byte) error
	// Delete removes key. An absent key is not an error.
	Delete(key string) error
	// List returns all keys in any order.
	List() ([]string, error)
}

func applyWrite(store Store, write sampler.Write) (err error) {
	if write.Value == nil {
		err = store.Delete(write.Key)
	} else {
		err = store.Put(write.Key, write.Value)
	}
	if err != nil {
		return fmt.Errorf("write store key %q: %w", write.Key, err)
	}
	return nil
}

// lockRetryInterval is how often a resumed node tries to lock a store that is in use.
const lockRetryInterval = time.Second

// lockedStore is a DirectoryStore, or a Store that embeds one.
type lockedStore interface {
	acquireLock() error
	releaseLock() error
}

// unlockStore requires stepMutex.
func (n *Node) unlockStore() {
	if store, hasLock := n.config.Store.(lockedStore); hasLock && n.unlockedStore == nil {
		n.unlockedStore = store
		n.recordStoreResult(cmp.Or(store.releaseLock(), n.failedWrites.lastError))
	}
}

// relockStore reverts unlockStore, and reports whether the node may use its store. It requires stepMutex.
func (n *Node) relockStore() bool {
	if n.unlockedStore == nil {
		return true
	}
	err := n.unlockedStore.acquireLock()
	if err == nil {
		n.stateMutex.Lock()
		if err = n.follower.ReloadStore(); err == nil {
			n.discardObsoleteWrites()
		}
		n.stateMutex.Unlock()
		if err != nil {
			err = errors.Join(err, n.unlockedStore.releaseLock())
		}
	}
	n.recordStoreResult(cmp.Or(err, n.failedWrites.lastError))
	if err == nil {
		n.unlockedStore = nil
	}
	return err == nil
}

type memoryStore struct {
	mutex  sync.Mutex
	values map[string][]byte
}

// NewMemoryStore returns a Store that lasts as long as the process. It is safe for concurrent use.
func NewMemoryStore() Store { return &memoryStore{values: map[string][]byte{}} }

func (s *memoryStore) Get(key string) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.values[key], nil
}

func (s *memoryStore) Put(key string, value []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.values[key] = value
	return nil
}

func (s *memoryStore) Delete(key string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.values, key)
	return nil
}

func (s *memoryStore) List() ([]string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.values)), nil
}
