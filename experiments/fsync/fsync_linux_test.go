// Package fsync compares ways for 200 storage nodes on one disk to make a block
// durable. See journal/certification.md.
package fsync

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	nodeCount = 200
	quorum    = 133
	// fileSize is two shards and the root list of an 8 MiB block, rounded up to whole pages.
	fileSize = 1<<20 + 36<<10
)

// strategies write data for the block at path, whose directory belongs to one node.
var strategies = []struct {
	name  string
	write func(path string, data []byte) error
}{
	{"file-only", func(path string, data []byte) error { return writeFile(path, 0, data) }},
	{"three-serial", func(path string, data []byte) error {
		return errors.Join(writeFile(path, 0, data), syncParent(path), writeFile(getSibling(path, "record"), 0, data[:64]))
	}},
	{"append", func(path string, data []byte) error { return writeFile(getSibling(path, "log"), os.O_APPEND, data) }},
	{"direct", func(path string, data []byte) error { return writeFile(path, syscall.O_DIRECT, data) }},
	{"overwrite", func(path string, data []byte) error { return writeFile(getSibling(path, "slot"), 0, data) }},
}

func getSibling(path, name string) string { return filepath.Join(filepath.Dir(path), name) }

func writeFile(path string, flag int, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

func syncParent(path string) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// BenchmarkQuorumWrite reports the time until a quorum of concurrent writers has finished.
func BenchmarkQuorumWrite(b *testing.B) {
	data, err := syscall.Mmap(-1, 0, fileSize, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		b.Fatal(err)
	}
	_, _ = rand.Read(data)
	for _, strategy := range strategies {
		b.Run(strategy.name, func(b *testing.B) {
			var directories [nodeCount]string
			for index := range directories {
				directories[index] = b.TempDir()
			}
			var total time.Duration
			for b.Loop() {
				var writers sync.WaitGroup
				durations, name, startTime := make([]time.Duration, nodeCount), rand.Text(), time.Now()
				for index, directory := range directories {
					writers.Go(func() {
						if err := strategy.write(filepath.Join(directory, name), data); err != nil {
							b.Error(err)
						}
						durations[index] = time.Since(startTime)
					})
				}
				writers.Wait()
				slices.Sort(durations)
				total += durations[quorum-1]
			}
			b.ReportMetric(total.Seconds()*1000/float64(b.N), "ms/quorum")
		})
	}
}
