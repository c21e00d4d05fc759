package service

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
)

const (
	pathCheckInterval = time.Second
	// maxFailedPathCheckCount consecutive checks must find a path unlinked before the server stops.
	maxFailedPathCheckCount = 3
)

// RequirePath makes Run fail if the file or directory at path is deleted or replaced,
// because writes to its open files would still succeed. Call it before Run.
func (r *Runtime) RequirePath(path string) error {
	file, err := os.Open(path) // The descriptor prevents the reuse of the inode number.
	if err == nil {
		r.requiredFiles = append(r.requiredFiles, file)
	}
	return err
}

func (r *Runtime) watchRequiredPaths(ctx context.Context) error {
	for failedCount := 0; timing.WaitForTick(ctx, pathCheckInterval); {
		if index := slices.IndexFunc(r.requiredFiles, isUnlinked); index < 0 {
			failedCount = 0
		} else if failedCount++; failedCount == maxFailedPathCheckCount {
			return fmt.Errorf("%s was deleted or replaced while the server was running: start the server again when no other process modifies %s",
				r.requiredFiles[index].Name(), r.DataDirectory)
		}
	}
	return nil
}

// isUnlinked reports whether the path of file is absent or names another file. Other errors are inconclusive.
func isUnlinked(file *os.File) bool {
	current, err := os.Stat(file.Name())
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	opened, err := file.Stat()
	return err == nil && !os.SameFile(opened, current)
}
