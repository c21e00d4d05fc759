package gateway

import (
	"context"
	"time"

	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// maxWriteWait bounds how long a write delays a reply.
	maxWriteWait = 2 * time.Second
	// maxWritingBytes and maxWriteCount bound the calls of writeRequestedBlock whose write has not returned.
	maxWritingBytes = 2 * square.MaxBlockLength
	maxWriteCount   = 16
)

// startWrite runs write in a goroutine, and waits up to maxWriteWait for it.
func startWrite(write func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		write()
	}()
	select {
	case <-done:
	case <-time.After(maxWriteWait):
	}
}

// writeRequestedBlock archives a block that a client waits for, or leaves that to the follower.
func (s *archiveSource) writeRequestedBlock(ctx context.Context, entry retrieval.Entry, block []byte) {
	weight := int64(max(len(block), maxWritingBytes/maxWriteCount))
	if !s.writingBytes.TryAcquire(weight) {
		s.scheduleCopy(entry.Header.Height)
		return
	}
	startWrite(func() {
		defer s.writingBytes.Release(weight)
		if err := s.writeBlock(context.WithoutCancel(ctx), entry, block); err != nil {
			s.reportError(err)
			s.scheduleCopy(entry.Header.Height)
		}
	})
}
