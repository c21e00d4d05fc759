package runner

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// shardFileExtension follows docs/formats/storage.md.
const shardFileExtension = ".shards"

// walkFiles calls visit for each regular file below directory. It skips what a
// running node deletes meanwhile, and treats an absent directory as empty.
func walkFiles(directory string, visit func(relativePath string, info fs.FileInfo) error) error {
	return fs.WalkDir(os.DirFS(directory), ".", func(relativePath string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				err = visit(relativePath, info)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// measureDirectory returns the total size of the readable files below directory.
func measureDirectory(directory string) (size int64) {
	_ = walkFiles(directory, func(_ string, info fs.FileInfo) error {
		size += info.Size()
		return nil
	})
	return size
}

// replaceDirectory makes target a copy of source, modification times included.
func replaceDirectory(target, source string) error {
	if err := os.RemoveAll(target); err != nil {
		return err
	}
	return walkFiles(source, func(relativePath string, info fs.FileInfo) error {
		content, err := os.ReadFile(filepath.Join(source, relativePath))
		if err != nil {
			return err
		}
		path := filepath.Join(target, relativePath)
		return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, info.Mode()), os.Chtimes(path, info.ModTime(), info.ModTime()))
	})
}

// damageShardFiles calls damage with each shard file below directory and the offset of its middle.
func damageShardFiles(directory string, damage func(file *os.File, offset int64) error) error {
	damagedCount := 0
	err := walkFiles(directory, func(relativePath string, info fs.FileInfo) error {
		if filepath.Ext(relativePath) != shardFileExtension || info.Size() == 0 {
			return nil
		}
		file, err := os.OpenFile(filepath.Join(directory, relativePath), os.O_RDWR, 0)
		if err != nil {
			return err
		}
		damagedCount++
		return errors.Join(damage(file, info.Size()/2), file.Close())
	})
	if err == nil && damagedCount == 0 {
		return errors.New("the node has no shard file")
	}
	return err
}

func truncateFile(file *os.File, offset int64) error { return file.Truncate(offset) }

// corruptFile inverts the byte at offset.
func corruptFile(file *os.File, offset int64) error {
	var value [1]byte
	if _, err := file.ReadAt(value[:], offset); err != nil {
		return err
	}
	_, err := file.WriteAt([]byte{^value[0]}, offset)
	return err
}
