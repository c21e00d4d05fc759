package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/baltra/dasnet/internal/base/atomicfile"
)

// ErrUnavailable marks a failure of a Store that may end without a change of the configuration.
var ErrUnavailable = errors.New("store unavailable")

// ErrAbsentOrForbidden marks a read that S3 refuses. Without s3:ListBucket it also refuses that of an absent object.
var ErrAbsentOrForbidden = errors.New("the object is absent or forbidden")

// Store holds objects under slash-separated keys. Its methods are called concurrently.
type Store interface {
	// OpenObject returns an error that wraps fs.ErrNotExist if key has no object.
	OpenObject(ctx context.Context, key string) (io.ReadCloser, error)
	// GetObjectSize returns 0 if key has no object. It does not read the object.
	GetObjectSize(ctx context.Context, key string) (int64, error)
	// WriteObject replaces the object atomically. It is durable on return.
	WriteObject(ctx context.Context, key string, content []byte) error
	// ListObjects returns the next objects in the subdirectories of keyPrefix whose keys exceed afterKey, in
	// ascending order, and none at the end. It may include the objects directly below keyPrefix.
	ListObjects(ctx context.Context, keyPrefix, afterKey string) ([]ObjectInfo, error)
	// RemoveInterruptedWrites deletes the partial objects below keyPrefix that were last modified before cutoff.
	RemoveInterruptedWrites(ctx context.Context, keyPrefix string, cutoff time.Time) error
}

// ObjectInfo is an element of a listing.
type ObjectInfo struct {
	Key  string
	Size int64
}

// ListPageSize bounds the result of Store.ListObjects.
const ListPageSize = 1000

// Directory is a Store with one file per object below a path.
type Directory string

// OpenObject implements Store.
func (d Directory) OpenObject(_ context.Context, key string) (io.ReadCloser, error) {
	return os.Open(filepath.Join(string(d), key))
}

// GetObjectSize implements Store.
func (d Directory) GetObjectSize(_ context.Context, key string) (int64, error) {
	info, err := os.Stat(filepath.Join(string(d), key))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// WriteObject implements Store.
func (d Directory) WriteObject(_ context.Context, key string, content []byte) error {
	path := filepath.Join(string(d), key)
	if err := createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return atomicfile.Write(path, content, 0o644)
}

// ListObjects implements Store. It follows symbolic links, with which an archive can span several disks.
func (d Directory) ListObjects(_ context.Context, keyPrefix, afterKey string) (objects []ObjectInfo, _ error) {
	directories, err := os.ReadDir(filepath.Join(string(d), keyPrefix))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, directory := range directories {
		directoryKey := keyPrefix + "/" + directory.Name() + "/"
		if directory.Type().IsRegular() || directoryKey < afterKey && !strings.HasPrefix(afterKey, directoryKey) {
			continue
		}
		files, err := os.ReadDir(filepath.Join(string(d), directoryKey))
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			key := directoryKey + file.Name()
			if key <= afterKey {
				continue
			}
			// A file that Stat fails on is listed too, so that reading it names the error.
			size, _ := d.GetObjectSize(context.Background(), key)
			if objects = append(objects, ObjectInfo{key, size}); len(objects) == ListPageSize {
				return objects, nil
			}
		}
	}
	return objects, nil
}

// RemoveInterruptedWrites implements Store.
func (d Directory) RemoveInterruptedWrites(ctx context.Context, keyPrefix string, cutoff time.Time) error {
	return atomicfile.RemoveStaleFiles(ctx, filepath.Join(string(d), keyPrefix), cutoff)
}

// createDirectory is os.MkdirAll, except that each new directory is durable on return.
func createDirectory(path string) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := createDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return atomicfile.SyncDirectory(parent)
}
