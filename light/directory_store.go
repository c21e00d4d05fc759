package light

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"

	"github.com/baltra/dasnet/internal/base/atomicfile"
)

// DirectoryStore is a Store with one file per key. Files are durable on Put and private to their owner.
type DirectoryStore struct {
	path string
	lock *flock.Flock
}

// OpenDirectoryStore creates the directory at path if needed and locks it. It fails
// if another DirectoryStore, of any process, has that directory locked. A paused Node holds no lock.
func OpenDirectoryStore(path string) (*DirectoryStore, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("open light node store: %w", err)
	}
	store := &DirectoryStore{path: path, lock: flock.New(filepath.Join(path, ".lock"))}
	if err := store.acquireLock(); err != nil {
		return nil, err
	}
	return store, nil
}

// acquireLock locks the directory, and removes the temporary files that a killed process left in it.
func (s *DirectoryStore) acquireLock() error {
	isLocked, err := s.lock.TryLock()
	if err != nil {
		return fmt.Errorf("lock light node store %s: %w", s.path, err)
	}
	if !isLocked {
		return fmt.Errorf("light node store %s is already in use", s.path)
	}
	if err := atomicfile.RemoveTemporaryFiles(s.path); err != nil {
		return errors.Join(err, s.Close())
	}
	return nil
}

func (s *DirectoryStore) releaseLock() error { return s.lock.Unlock() }

// Close releases the directory. Call it after Node.Close. It is idempotent.
func (s *DirectoryStore) Close() error { return s.releaseLock() }

// Get implements Store.
func (s *DirectoryStore) Get(key string) ([]byte, error) {
	value, err := os.ReadFile(filepath.Join(s.path, key))
	return value, ignoreNotExist(err)
}

// Put implements Store.
func (s *DirectoryStore) Put(key string, value []byte) error {
	return atomicfile.Write(filepath.Join(s.path, key), value, 0o600)
}

// Delete implements Store.
func (s *DirectoryStore) Delete(key string) error {
	return ignoreNotExist(os.Remove(filepath.Join(s.path, key)))
}

// List implements Store.
func (s *DirectoryStore) List() ([]string, error) {
	entries, err := os.ReadDir(s.path)
	var keys []string
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), ".") { // Keys have no dot, unlike the lock file.
			keys = append(keys, entry.Name())
		}
	}
	return keys, err
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
