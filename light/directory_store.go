package light

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/baltra/dasnet/internal/atomicfile"
)

type directoryStore struct{ path string }

// OpenDirectoryStore returns a Store with one file per key in the directory at
// path, which it creates if needed. Files are durable on Put and private to their owner.
func OpenDirectoryStore(path string) (Store, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("open light node store: %w", err)
	}
	return directoryStore{path}, nil
}

func (s directoryStore) Get(key string) ([]byte, error) {
	value, err := os.ReadFile(filepath.Join(s.path, key))
	return value, ignoreNotExist(err)
}

func (s directoryStore) Put(key string, value []byte) error {
	return atomicfile.Write(filepath.Join(s.path, key), value, 0o600)
}

func (s directoryStore) Delete(key string) error {
	return ignoreNotExist(os.Remove(filepath.Join(s.path, key)))
}

func (s directoryStore) List() ([]string, error) {
	entries, err := os.ReadDir(s.path)
	var keys []string
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), ".") { // The temporary file of an interrupted Put.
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
