// Package atomicfile writes files so that a crash leaves either the previous
// content or the complete new content. Temporary files are created beside the
// destination and named ".<name>.<random>.tmp". A crash may leave one behind,
// so a store calls RemoveTemporaryFiles when it opens.
package atomicfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"sync"
)

// temporaryNamePattern matches the names that writeTemporaryFile creates.
var temporaryNamePattern = regexp.MustCompile(`^\..+\.[0-9]+\.tmp$`)

// Write replaces the file at path with data and sets its permissions to perm,
// ignoring the umask. The content and the directory entry are durable on return.
func Write(path string, data []byte, perm fs.FileMode) error {
	temporaryPath, err := writeTemporaryFile(path, data, perm)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", path, err), os.Remove(temporaryPath))
	}
	return SyncDirectory(filepath.Dir(path))
}

// Create is Write for a path that must not exist; otherwise the error wraps
// fs.ErrExist. It reserves path exclusively first, so a concurrent reader or a
// crash may observe an empty file, but never partial content.
func Create(path string, data []byte, perm fs.FileMode) error {
	reservation, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, perm)
	if err != nil {
		return err
	}
	if err := errors.Join(reservation.Close(), Write(path, data, perm)); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// SyncDirectory makes the entries of directory durable. It has no effect on
// Windows, where a directory handle opened for reading cannot be flushed.
func SyncDirectory(directory string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	handle, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// SyncFile makes the content of file and the entries of directories durable. The
// fsyncs run concurrently, so a journaling file system commits them together.
func SyncFile(file *os.File, directories ...string) error {
	var group sync.WaitGroup
	errs := make([]error, 1+len(directories))
	for index, directory := range directories {
		group.Go(func() { errs[1+index] = SyncDirectory(directory) })
	}
	errs[0] = file.Sync()
	group.Wait()
	return errors.Join(errs...)
}

// RemoveTemporaryFiles deletes the temporary files of interrupted writes in directory, but not in
// its subdirectories. The caller must exclude concurrent writes, such as by holding a lock.
func RemoveTemporaryFiles(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Type().IsRegular() && temporaryNamePattern.MatchString(entry.Name()) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		}
	}
	if err != nil {
		return fmt.Errorf("remove temporary files: %w", err)
	}
	return nil
}

func writeTemporaryFile(path string, data []byte, perm fs.FileMode) (string, error) {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*.tmp")
	if err != nil {
		return "", err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Chmod(perm), file.Sync(), file.Close()); err != nil {
		return "", errors.Join(err, os.Remove(file.Name()))
	}
	return file.Name(), nil
}
