package storage

import (
	"fmt"
	"sync/atomic"
)

// maxWritingBytes bounds the total length of the blocks that are being written.
const maxWritingBytes = 128 << 20

// writeLimiter bounds memory while the disk stalls, since each write in progress
// holds its block's extended square. The zero value is ready for concurrent use.
type writeLimiter struct{ writingBytes atomic.Int64 }

// runWrite calls write, or fails at once if blockLength exceeds the free capacity.
func (l *writeLimiter) runWrite(blockLength int, write func() error) error {
	writingBytes := l.writingBytes.Add(int64(blockLength))
	defer l.writingBytes.Add(-int64(blockLength))
	if writingBytes > maxWritingBytes {
		return fmt.Errorf("disk is too slow: %d bytes of blocks await fsync, the limit is %d", writingBytes, maxWritingBytes)
	}
	return write()
}
