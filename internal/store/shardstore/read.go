package shardstore

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

// ListMissingShards returns those of shardIndices that the store does not hold.
// It reads only metadata. With an I/O error it returns all of shardIndices.
func (s *Store) ListMissingShards(key Key, shardIndices []int) ([]int, error) {
	missing := slices.Clone(shardIndices)
	err := s.readFile(key, func(file blockFile) error {
		missing = slices.DeleteFunc(missing, file.hasShard)
		return nil
	})
	if IsAbsent(err) {
		return missing, nil
	}
	return missing, err
}

// FindMissingShards is ListMissingShards for a caller that only obtains the
// shards again, and so treats an unreadable file like a missing one.
func (s *Store) FindMissingShards(key Key, shardIndices []int) []int {
	missing, _ := s.ListMissingShards(key, shardIndices)
	return missing
}

// IsAbsent reports whether err shows that the store does not hold the data.
// Any other error says nothing about what the store holds.
func IsAbsent(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorrupt) }

// ReadHeader returns the signed header stored under key.
func (s *Store) ReadHeader(key Key) (blockHeader header.Header, err error) {
	err = s.readFile(key, func(file blockFile) error {
		blockHeader = file.header
		return nil
	})
	return blockHeader, err
}

// ReadRootList returns the block's root list.
func (s *Store) ReadRootList(blockHeader header.Header) (roots *square.RootList, err error) {
	err = s.readFile(NewKey(blockHeader), func(file blockFile) (err error) {
		roots, err = file.readRootList()
		return err
	})
	return roots, err
}

// ReadShard returns the block's root list and the left halves of the shard's
// rows. The caller owns both.
func (s *Store) ReadShard(blockHeader header.Header, shardIndex int) (roots *square.RootList, shard []byte, err error) {
	err = s.readShardFile(blockHeader, shardIndex, func(file blockFile, storedRoots *square.RootList) error {
		roots, shard = storedRoots, make([]byte, blockHeader.Commitment.Geometry().ShardSize())
		return file.readShard(shard, shardIndex)
	})
	if err != nil {
		return nil, nil, err
	}
	return roots, shard, nil
}

// LoadRow reads one half-row into sampler, which checks it against its row root.
func (s *Store) LoadRow(sampler *square.RowSampler, blockHeader header.Header, rowIndex int) error {
	geometry := blockHeader.Commitment.Geometry()
	if rowIndex < 0 || rowIndex >= geometry.Width() {
		return fmt.Errorf("rowIndex %d out of range [0, %d)", rowIndex, geometry.Width())
	}
	shardIndex := rowIndex / geometry.RowsPerShard()
	return s.readShardFile(blockHeader, shardIndex, func(file blockFile, roots *square.RootList) error {
		scratch := bufferpool.GetExact(geometry.HalfRowSize())
		defer scratch.Release()
		halfRow := scratch.Bytes
		rowOffset := int64(rowIndex % geometry.RowsPerShard() * geometry.HalfRowSize())
		if err := file.readRange(halfRow, file.getShardOffset(shardIndex)+rowOffset); err != nil {
			return err
		}
		if err := sampler.LoadRow(roots, rowIndex, halfRow); err != nil {
			return fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		return nil
	})
}

// VerifyFile checks every checksum in the file of key and returns its size in bytes.
func (s *Store) VerifyFile(key Key) (size int, err error) {
	err = s.readFile(key, func(file blockFile) error {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		size = int(info.Size())
		if _, err := file.readRootList(); err != nil {
			return err
		}
		_, err = file.findCorruptShards()
		return err
	})
	return size, err
}

func (s *Store) readShardFile(blockHeader header.Header, shardIndex int, read func(blockFile, *square.RootList) error) error {
	return s.readFile(NewKey(blockHeader), func(file blockFile) error {
		if !file.hasShard(shardIndex) {
			return fmt.Errorf("shardIndex %d: %w", shardIndex, ErrNotFound)
		}
		roots, err := file.readRootList()
		if err != nil {
			return err
		}
		return read(file, roots)
	})
}

// readFile calls read on the file of key and discards what turns out corrupt.
func (s *Store) readFile(key Key, read func(blockFile) error) error {
	lock := s.getFileLock(key)
	lock.RLock()
	file, err := s.openFile(key, os.O_RDONLY)
	if err == nil {
		err = read(file)
		file.Close()
	}
	lock.RUnlock()
	if err == nil {
		return nil
	}
	err = fmt.Errorf("read block at height %d: %w", key.Height, err)
	if errors.Is(err, ErrCorrupt) {
		err = errors.Join(err, s.discardCorruptData(key))
		if s.options.OnCorrupt != nil {
			s.options.OnCorrupt(key, err)
		}
	}
	return err
}

// discardCorruptData unlists the corrupt shards of key's file, or removes the
// file if its metadata or root list is corrupt. It verifies the file again
// under the exclusive lock, because a Put may have repaired it meanwhile.
func (s *Store) discardCorruptData(key Key) error {
	lock := s.getFileLock(key)
	lock.Lock()
	defer lock.Unlock()
	file, err := s.openFile(key, os.O_RDWR)
	if err == nil {
		if _, err = file.readRootList(); err == nil {
			corruptIndices, _ := file.findCorruptShards()
			for _, shardIndex := range corruptIndices {
				file.shards[shardIndex] = shardEntry{}
			}
			err = file.writeMetadata()
		}
		file.Close()
	}
	if errors.Is(err, ErrCorrupt) {
		return os.Remove(s.getFilePath(key))
	}
	return err
}
