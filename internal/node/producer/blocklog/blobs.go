package blocklog

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
)

// ReceiveBlobBlock is ReceiveUpload for a block of blobs, which is the concatenation of parts.
func (l *Log) ReceiveBlobBlock(ctx context.Context, parts ...[]byte) (*Upload, error) {
	readers, length := make([]io.Reader, len(parts)), 0
	for index, part := range parts {
		readers[index], length = bytes.NewReader(part), length+len(part)
	}
	return l.receiveUpload(ctx, Source{io.MultiReader(readers...), int64(length), func(time.Time) error { return nil }}, header.PayloadBlobs)
}

// FindByID returns the unexpired block of id, or nil.
func (l *Log) FindByID(id ID) *Block {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if block := l.findLocked(id); block != nil && !l.isExpired(block) {
		return block
	}
	return nil
}

// MarkLost records that the servers lack a certified block, and returns the time since the first such call.
func (l *Log) MarkLost(block *Block) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	block.lostAt = cmp.Or(block.lostAt, time.Now())
	return time.Since(block.lostAt)
}
