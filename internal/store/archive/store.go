package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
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
	// RemoveInterruptedWrites deletes the partial objects below keyPrefix that were last modified before cutoff.
	RemoveInterruptedWrites(ctx context.Context, keyPrefix string, cutoff time.Time) error
}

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
