package shardstore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

// PutSquare stores the header, the root list and the given shards of a verified
// square. Shards already in the block's file are kept.
func (s *Store) PutSquare(blockHeader header.Header, extended *square.Square, shardIndices []int) error {
	return s.putBlock(blockHeader, extended.RootList(), shardIndices, extended.Shard)
}

// PutShard adds one verified shard to the block's file.
func (s *Store) PutShard(blockHeader header.Header, roots *square.RootList, shardIndex int, shard []byte) error {
	return s.PutShards(blockHeader, roots, map[int][]byte{shardIndex: shard})
}

// PutShards adds verified shards, keyed by shard index, with one round of fsyncs.
func (s *Store) PutShards(blockHeader header.Header, roots *square.RootList, shards map[int][]byte) error {
	expectedSize := blockHeader.Commitment.Geometry().ShardSize()
	for shardIndex, shard := range shards {
		if len(shard) != expectedSize {
			return fmt.Errorf("shard %d has %d bytes, expected %d", shardIndex, len(shard), expectedSize)
		}
	}
	return s.putBlock(blockHeader, roots, slices.Sorted(maps.Keys(shards)), func(shardIndex int) []byte {
		return shards[shardIndex]
	})
}

// ReplaceFile is PutShards into a new file, for a block whose file is unreadable.
func (s *Store) ReplaceFile(blockHeader header.Header, roots *square.RootList, shards map[int][]byte) error {
	if err := os.Remove(s.getFilePath(NewKey(blockHeader))); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.PutShards(blockHeader, roots, shards)
}

// SyncBlock makes the earlier Puts of a block durable, in a store without Options.Sync.
func (s *Store) SyncBlock(key Key) error {
	handle, err := os.OpenFile(s.getFilePath(key), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	return errors.Join(s.syncFile(blockFile{File: handle}, getBucket(key.Height)), handle.Close())
}

// ProbeDisk checks that size bytes can be written durably to the store's directory.
func (s *Store) ProbeDisk(size int) error {
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(s.directory, "probe"))
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, size))
	return errors.Join(err, file.Sync(), file.Close(), os.Remove(file.Name()))
}

// putBlock writes in place, without a temporary file. A crash cannot damage
// durable data, because a header determines its shards: an occupied slot is only
// overwritten with identical bytes. They are written even if already present,
// since after a failed fsync the page cache holds bytes that the disk lacks.
func (s *Store) putBlock(blockHeader header.Header, roots *square.RootList, shardIndices []int, getShard func(int) []byte) error {
	for _, shardIndex := range shardIndices {
		if shardIndex < 0 || shardIndex >= square.ShardCount {
			return fmt.Errorf("shardIndex %d out of range [0, %d)", shardIndex, square.ShardCount)
		}
	}
	key := NewKey(blockHeader)
	lock := s.getFileLock(key)
	lock.Lock()
	file, err := s.writeFile(blockHeader, roots, shardIndices, getShard)
	lock.Unlock()
	if err == nil {
		if s.options.Sync {
			err = s.syncFile(file, getBucket(key.Height))
		}
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return fmt.Errorf("store block at height %d: %w", key.Height, err)
	}
	return nil
}

// writeFile updates or creates the block's file and returns it open.
func (s *Store) writeFile(blockHeader header.Header, roots *square.RootList, shardIndices []int, getShard func(int) []byte) (blockFile, error) {
	file, err := s.openFile(NewKey(blockHeader), os.O_RDWR)
	isNew := IsAbsent(err)
	if isNew {
		file, err = s.createFile(blockHeader)
	}
	if err != nil {
		return blockFile{}, err
	}
	if err := file.writeSections(roots.Encode(), shardIndices, getShard); err != nil {
		file.Close()
		if isNew {
			os.Remove(file.Name())
		}
		return blockFile{}, err
	}
	return file, nil
}

// writeSections writes the metadata last, so that a failed write lists no incomplete shard.
func (f blockFile) writeSections(encodedRoots []byte, shardIndices []int, getShard func(int) []byte) error {
	f.rootListChecksum = computeChecksum(encodedRoots)
	if _, err := f.WriteAt(encodedRoots, metadataSize); err != nil {
		return err
	}
	for _, shardIndex := range shardIndices {
		shard := getShard(shardIndex)
		f.allocateSlot(shardIndex)
		f.shards[shardIndex].checksum = computeChecksum(shard)
		if _, err := f.WriteAt(shard, f.getShardOffset(shardIndex)); err != nil {
			return err
		}
	}
	return f.writeMetadata()
}

func (s *Store) createFile(blockHeader header.Header) (blockFile, error) {
	s.directoryLock.RLock()
	defer s.directoryLock.RUnlock()
	const flag = os.O_RDWR | os.O_CREATE | os.O_TRUNC
	path, bucket := s.getFilePath(NewKey(blockHeader)), getBucket(blockHeader.Height)
	now := s.clock.GetTimestamp(s.readClocks())
	handle, err := os.OpenFile(path, flag, 0o600)
	if errors.Is(err, fs.ErrNotExist) {
		s.resetBucket(bucket)
		if err = os.MkdirAll(filepath.Dir(path), 0o700); err == nil {
			handle, err = os.OpenFile(path, flag, 0o600)
		}
	}
	s.recordWriteTime(bucket, now)
	return blockFile{File: handle, metadata: &metadata{header: blockHeader, writeTime: now}}, err
}

// syncFile makes file and the directory entries that lead to it durable.
func (s *Store) syncFile(file blockFile, bucket uint64) error {
	directories := []string{s.getBucketPath(bucket)}
	s.bucketLock.Lock()
	if !s.durableBuckets[bucket] {
		directories = append(directories, s.directory, filepath.Dir(s.directory))
	}
	s.bucketLock.Unlock()

	if err := atomicfile.SyncFile(file.File, directories...); err != nil {
		return err
	}
	s.bucketLock.Lock()
	defer s.bucketLock.Unlock()
	s.durableBuckets[bucket] = true
	return nil
}
