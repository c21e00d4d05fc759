package shardstore

import (
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	// heightsPerBucket bounds the size of a directory, and so the memory and
	// time that one listing takes.
	heightsPerBucket = 256
	fileExtension    = ".shards"
)

// getBucket returns the first height of the subdirectory that holds height.
func getBucket(height uint64) uint64 { return height - height%heightsPerBucket }

func (s *Store) getBucketPath(bucket uint64) string {
	return filepath.Join(s.directory, fmt.Sprintf("%016d", bucket))
}

func (s *Store) getFilePath(key Key) string {
	return filepath.Join(s.getBucketPath(getBucket(key.Height)), fmt.Sprintf("%016d-%s%s", key.Height, key.Hash, fileExtension))
}

// ListKeys yields the key of every file, highest height first. It skips
// directories that it cannot read and names that the store did not create.
func (s *Store) ListKeys() iter.Seq[Key] {
	return func(yield func(Key) bool) {
		buckets, _ := s.listBuckets()
		for _, bucket := range slices.Backward(buckets) {
			keys, _ := s.listBucketKeys(bucket)
			for _, key := range slices.Backward(keys) {
				if !yield(key) {
					return
				}
			}
		}
	}
}

// EstimateFileCount assumes one file per height in each bucket. It reads one directory.
func (s *Store) EstimateFileCount() int {
	buckets, _ := s.listBuckets()
	return len(buckets) * heightsPerBucket
}

// CheckDirectory returns an error if the path of the store exists, but is not a directory. A write creates an absent one.
func (s *Store) CheckDirectory() error {
	if info, err := os.Stat(s.directory); err == nil && !info.IsDir() {
		return fmt.Errorf("shard directory %s is not a directory", s.directory)
	}
	return nil
}

// listBuckets returns the buckets in ascending order.
func (s *Store) listBuckets() (buckets []uint64, err error) {
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		if bucket, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			buckets = append(buckets, bucket)
		}
	}
	return buckets, err
}

// listBucketKeys returns the keys in bucket in ascending order of height.
func (s *Store) listBucketKeys(bucket uint64) (keys []Key, err error) {
	entries, err := os.ReadDir(s.getBucketPath(bucket))
	for _, entry := range entries {
		if key, ok := parseFileName(entry.Name()); ok {
			keys = append(keys, key)
		}
	}
	return keys, err
}

func parseFileName(name string) (Key, bool) {
	name, hasExtension := strings.CutSuffix(name, fileExtension)
	heightText, hashText, _ := strings.Cut(name, "-")
	height, heightErr := strconv.ParseUint(heightText, 10, 64)
	hash, hashErr := header.ParseHash(hashText)
	return Key{Height: height, Hash: hash}, hasExtension && heightErr == nil && hashErr == nil
}
