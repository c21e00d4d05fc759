package blocklog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
)

// uploadChunkSize is the unit in which received bytes are passed to the file writer.
const uploadChunkSize = 512 << 10

// Source is the body of a submission.
type Source struct {
	Body            io.Reader
	DeclaredLength  int64 // -1 if unknown
	SetReadDeadline func(time.Time) error
}

// Upload is a submission between its first byte and the assignment of its height. A second goroutine writes and
// syncs its file while the request's goroutine receives and extends it. It is not safe for concurrent use.
type Upload struct {
	// Commitment is that of a new header. The caller sets it before it passes the Upload to the Log.
	Commitment square.Commitment

	format             header.PayloadFormat
	log                *Log
	lease              *service.Lease
	scratch            *bufferpool.Buffer
	data               []byte            // the received prefix of scratch
	version1Commitment square.Commitment // see getCommitment
	path               string
	isCommitted        bool // whether a Block owns the file and the lease

	chunks       chan []byte
	queuedLength int // the prefix of data that was sent to chunks
	closeChunks  func()
	written      chan struct{} // closed when the writer has finished
	writeErr     error         // valid after written
}

// ReceiveUpload reads a block. Its file may still be syncing on return. The caller must call Upload.Release.
func (l *Log) ReceiveUpload(ctx context.Context, request Source) (*Upload, error) {
	return l.receiveUpload(ctx, request, header.PayloadRaw)
}

func (l *Log) receiveUpload(ctx context.Context, request Source, format header.PayloadFormat) (*Upload, error) {
	declaredLength, maxLength := request.DeclaredLength, l.GetMaxBlockSize()
	if declaredLength > int64(maxLength) {
		return nil, fmt.Errorf("%w: %d bytes exceed the network's maximum of %d", ErrTooLarge, declaredLength, maxLength)
	}
	if declaredLength == 0 {
		return nil, ErrEmpty
	}
	u := &Upload{
		format:  format,
		log:     l,
		lease:   l.budget.NewLease(),
		chunks:  make(chan []byte, maxLength/uploadChunkSize+1),
		written: make(chan struct{}),
	}
	u.closeChunks = sync.OnceFunc(func() { close(u.chunks) })
	capacity := int(declaredLength)
	if declaredLength < 0 {
		capacity = min(uploadChunkSize, maxLength)
	}
	if err := u.growBuffer(ctx, capacity); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(l.files.pendingDirectory, uploadPrefix)
	if err != nil {
		u.lease.Release()
		return nil, fmt.Errorf("%w: %w", ErrDisk, err)
	}
	u.path = file.Name()
	go u.writeFile(file)
	if err := u.readBody(ctx, request, maxLength); err != nil {
		u.Release()
		return nil, err
	}
	u.closeChunks()
	return u, nil
}

// growBuffer reserves and allocates room for capacity bytes, and one more to
// detect the end of the body.
func (u *Upload) growBuffer(ctx context.Context, capacity int) error {
	if err := u.log.leaseBytes(ctx, u.lease, GetLeaseSize(capacity)); err != nil {
		return err
	}
	// The previous scratch is not recycled, because queued chunks may alias it.
	u.scratch = bufferpool.GetExact(capacity + 1)
	u.data = append(u.scratch.Bytes[:0:capacity+1], u.data...)
	return nil
}

func (u *Upload) readBody(ctx context.Context, request Source, maxLength int) error {
	for {
		isComplete, err := u.fillBuffer(request)
		switch {
		case err != nil:
			return err
		case len(u.data) > maxLength:
			return fmt.Errorf("%w: it exceeds the network's maximum of %d bytes", ErrTooLarge, maxLength)
		case len(u.data) == 0:
			return ErrEmpty
		case isComplete:
			// An expiring deadline would cancel the request while it waits for a certificate.
			_ = request.SetReadDeadline(time.Time{})
			return u.lease.Resize(ctx, GetLeaseSize(len(u.data)))
		}
		if err := u.growBuffer(ctx, min(2*(cap(u.data)-1), maxLength)); err != nil {
			return err
		}
	}
}

// fillBuffer reads until the body ends or the buffer is full, and queues the chunks for the writer.
func (u *Upload) fillBuffer(request Source) (isComplete bool, err error) {
	transfer := u.lease.StartTransfer(request.SetReadDeadline)
	for err == nil && len(u.data) < cap(u.data) {
		chunkEnd := u.queuedLength + uploadChunkSize
		var count int
		count, err = request.Body.Read(u.data[len(u.data):min(cap(u.data), chunkEnd)])
		u.data = u.data[:len(u.data)+count]
		isComplete = errors.Is(err, io.EOF)
		if err == nil {
			transfer.RecordProgress(count)
		}
		if isComplete || len(u.data) == chunkEnd {
			u.chunks <- u.data[u.queuedLength:]
			u.queuedLength = len(u.data)
		}
	}
	evictionErr := transfer.Finish()
	switch {
	case err == nil || isComplete:
		return isComplete, nil
	case evictionErr != nil:
		return false, fmt.Errorf("%w: %w", ErrOverloaded, evictionErr)
	default:
		return false, fmt.Errorf("%w after %d bytes: %w", ErrBody, len(u.data), err)
	}
}

// writeFile syncs only a raw block. After a power loss an election replaces the file of a block of blobs, or
// leaves it out, so that file need not reach the disk before its certificate deletes it.
func (u *Upload) writeFile(file *os.File) {
	defer close(u.written)
	var err error
	offset, needsSync := 0, u.format == header.PayloadRaw
	for chunk := range u.chunks {
		if err == nil {
			if _, err = file.Write(chunk); needsSync {
				startWriteback(file, offset, len(chunk))
			}
			offset += len(chunk)
		}
	}
	if err == nil && needsSync {
		err = file.Sync()
	}
	u.writeErr = errors.Join(err, file.Close())
}

// WaitForSync returns nil once writeFile has succeeded.
func (u *Upload) WaitForSync() error {
	if <-u.written; u.writeErr != nil {
		return fmt.Errorf("%w: %w", ErrDisk, u.writeErr)
	}
	return nil
}

// IsCommitted reports whether a block has taken over the upload's file.
func (u *Upload) IsCommitted() bool { return u.isCommitted }

// Data returns the block. It is valid until Release.
func (u *Upload) Data() []byte { return u.data }

// getCommitment returns the commitment that a header of term has for the block.
func (u *Upload) getCommitment(term uint64) square.Commitment {
	if term > 0 {
		return u.Commitment
	}
	if u.version1Commitment.BlockLength == 0 {
		if extended, err := square.ExtendVersion1(u.data); err == nil {
			u.version1Commitment = extended.Commitment()
			extended.Release()
		}
	}
	return u.version1Commitment
}

// Release frees whatever no Block has taken over. It is idempotent.
func (u *Upload) Release() {
	if u.scratch == nil {
		return
	}
	u.closeChunks()
	<-u.written
	u.scratch.Release()
	u.scratch, u.data = nil, nil
	if !u.isCommitted {
		_ = os.Remove(u.path) // The next start deletes a remaining file.
		u.lease.Release()
	}
}
