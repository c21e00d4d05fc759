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

// requiredPaths holds open files that must stay at their paths.
type requiredPaths []*os.File

func (p *requiredPaths) addPath(path string) error {
	file, err := os.Open(path) // The descriptor prevents the reuse of the inode number.
	if err == nil {
		*p = append(*p, file)
	}
	return err
}

// watchPaths fails if a path is deleted or replaced before ctx ends.
func (p requiredPaths) watchPaths(ctx context.Context, dataDirectory string) error {
	for failedCount := 0; timing.WaitForTick(ctx, pathCheckInterval); {
		if index := slices.IndexFunc(p, isUnlinked); index < 0 {
			failedCount = 0
		} else if failedCount++; failedCount == maxFailedPathCheckCount {
			return fmt.Errorf("%s was deleted or replaced while the server was running: start the server again when no other process modifies %s",
				p[index].Name(), dataDirectory)
		}
	}
	return nil
}

func (p requiredPaths) close() {
	for _, file := range p {
		_ = file.Close()
	}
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
