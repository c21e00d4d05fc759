package shardstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/square"
)

// blockFile is an open block file with valid metadata.
type blockFile struct {
	*os.File
	*metadata
}

// openFile opens the existing file of key. The caller holds its file lock.
func (s *Store) openFile(key Key, flag int) (blockFile, error) {
	handle, err := os.OpenFile(s.getFilePath(key), flag, 0)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return blockFile{}, ErrNotFound
	case errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM):
		return blockFile{}, err // These say nothing about the file, and would also fail its replacement.
	case err != nil:
		return blockFile{}, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	file := blockFile{File: handle}
	var sector [metadataSize]byte
	if err = file.readRange(sector[:], 0); err == nil {
		file.metadata, err = decodeMetadata(&sector)
	}
	if err == nil && NewKey(file.header) != key {
		err = fmt.Errorf("%w: file holds header %s", ErrCorrupt, file.header.Hash())
	}
	if err != nil {
		handle.Close()
		return blockFile{}, err
	}
	return file, nil
}

// readRange fills destination. A truncated file counts as corrupt.
func (f blockFile) readRange(destination []byte, offset int64) error {
	_, err := f.ReadAt(destination, offset)
	if err == nil {
		return nil
	}
	class := ErrUnreadable
	if errors.Is(err, io.EOF) {
		class = ErrCorrupt
	}
	return fmt.Errorf("%w: read %d bytes at offset %d: %w", class, len(destination), offset, err)
}

func (f blockFile) readRootList() (*square.RootList, error) {
	geometry := f.header.Commitment.Geometry()
	scratch := bufferpool.GetExact(geometry.RootListSize())
	defer scratch.Release()
	buffer := scratch.Bytes
	if err := f.readRange(buffer, metadataSize); err != nil {
		return nil, err
	}
	if err := verifyChecksum("root list", buffer, f.rootListChecksum); err != nil {
		return nil, err
	}
	return square.DecodeRootList(geometry, buffer)
}

// readShard fills destination, which has the geometry's ShardSize.
func (f blockFile) readShard(destination []byte, shardIndex int) error {
	if err := f.readRange(destination, f.getShardOffset(shardIndex)); err != nil {
		return err
	}
	return verifyChecksum(fmt.Sprintf("shard %d", shardIndex), destination, f.shards[shardIndex].checksum)
}

// findCorruptShards reads every stored shard. The error joins the failures.
func (f blockFile) findCorruptShards() (shardIndices []int, err error) {
	scratch := bufferpool.GetExact(f.header.Commitment.Geometry().ShardSize())
	defer scratch.Release()
	buffer := scratch.Bytes
	for shardIndex := range f.shards {
		if !f.hasShard(shardIndex) {
			continue
		}
		if readErr := f.readShard(buffer, shardIndex); readErr != nil {
			shardIndices, err = append(shardIndices, shardIndex), errors.Join(err, readErr)
		}
	}
	return shardIndices, err
}

func (f blockFile) writeMetadata() error {
	_, err := f.WriteAt(f.encode(), 0)
	return err
}
