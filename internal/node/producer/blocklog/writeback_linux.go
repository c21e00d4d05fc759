package blocklog

import (
	"os"

	"golang.org/x/sys/unix"
)

// startWriteback asks the kernel to start writing a range to the device, so
// that the final fsync has little left to do. That fsync reports any failure.
func startWriteback(file *os.File, offset, length int) {
	_ = unix.SyncFileRange(int(file.Fd()), int64(offset), int64(length), unix.SYNC_FILE_RANGE_WRITE)
}
