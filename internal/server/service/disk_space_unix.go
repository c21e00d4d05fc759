//go:build linux || darwin || freebsd

package service

import "golang.org/x/sys/unix"

func getDiskSpace(directory string) (sizeBytes, availableBytes uint64, err error) {
	var statistics unix.Statfs_t
	err = unix.Statfs(directory, &statistics)
	blockSize := uint64(statistics.Bsize)
	return statistics.Blocks * blockSize, uint64(max(statistics.Bavail, 0)) * blockSize, err //nolint:unconvert // Bavail is signed on FreeBSD.
}
