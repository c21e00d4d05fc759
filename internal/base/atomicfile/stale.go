package atomicfile

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// RemoveStaleFiles deletes the temporary files in root and its subdirectories that were last modified before
// cutoff. Unlike RemoveTemporaryFiles, it suits a directory to which other processes write.
func RemoveStaleFiles(ctx context.Context, root string, cutoff time.Time) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && temporaryNamePattern.MatchString(entry.Name()) {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil && info.ModTime().Before(cutoff) {
				err = os.Remove(path)
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return ctx.Err()
	})
}
