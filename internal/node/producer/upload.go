package producer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
)

// uploadChunkSize is the unit in which received bytes are passed to the file writer.
const uploadChunkSize = 512 << 10

// submission is a request to add a block.
type submission struct {
	prepareReply    prepareReplyFunc // optional
	body            io.Reader
	declaredLength  int64 // -1 if unknown
	setReadDeadline func(time.Time) error
	key             keyDigest
}

// upload is a submission between its first byte and the assignment of its
// height. A second goroutine writes and syncs its file while the request's
// goroutine receives and extends it.
type upload struct {
	pending     *pendingSet
	key         keyDigest
	lease       *service.Lease
	scratch     *bufferpool.Buffer
	data        []byte         // the received prefix of scratch
	extended    *square.Square // see extendUpload
	path        string
	isCommitted bool // whether a pendingBlock owns the file and the lease

	chunks       chan []byte
	queuedLength int // the prefix of data that was sent to chunks
	closeChunks  func()
	written      chan struct{} // closed when the writer has finished
	writeErr     error         // valid after written
}

// receiveUpload reads a block. Its file may still be syncing on return.
func (p *producer) receiveUpload(ctx context.Context, request submission) (*upload, error) {
	declaredLength, maxLength := request.declaredLength, p.runtime.Network.MaxBlockSize
	if declaredLength > int64(maxLength) {
		return nil, fmt.Errorf("%w: %d bytes exceed the network's maximum of %d", errTooLarge, declaredLength, maxLength)
	}
	if declaredLength == 0 {
		return nil, errEmpty
	}
	u := &upload{
		pending: p.pending,
		key:     request.key,
		lease:   p.pending.budget.NewLease(),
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
	file, err := p.store.createUploadFile()
	if err != nil {
		u.lease.Release()
		return nil, fmt.Errorf("%w: %w", errDisk, err)
	}
	u.path = file.Name()
	go u.writeFile(file)
	if err := u.readBody(ctx, request, maxLength); err != nil {
		u.releaseResources()
		return nil, err
	}
	u.closeChunks()
	return u, nil
}

// growBuffer reserves and allocates room for capacity bytes, and one more to
// detect the end of the body.
func (u *upload) growBuffer(ctx context.Context, capacity int) error {
	if err := u.pending.reserveBytes(ctx, u.lease, getReservationSize(capacity)); err != nil {
		return err
	}
	// The previous scratch is not recycled, because queued chunks may alias it.
	u.scratch = bufferpool.GetExact(capacity + 1)
	u.data = append(u.scratch.Bytes[:0:capacity+1], u.data...)
	return nil
}

func (u *upload) readBody(ctx context.Context, request submission, maxLength int) error {
	for {
		isComplete, err := u.fillBuffer(request)
		switch {
		case err != nil:
			return err
		case len(u.data) > maxLength:
			return fmt.Errorf("%w: it exceeds the network's maximum of %d bytes", errTooLarge, maxLength)
		case len(u.data) == 0:
			return errEmpty
		case isComplete:
			// An expiring deadline would cancel the request while it waits for a certificate.
			_ = request.setReadDeadline(time.Time{})
			return u.lease.Resize(ctx, getReservationSize(len(u.data)))
		}
		if err := u.growBuffer(ctx, min(2*(cap(u.data)-1), maxLength)); err != nil {
			return err
		}
	}
}

// fillBuffer reads until the body ends or the buffer is full, and queues the chunks for the writer.
func (u *upload) fillBuffer(request submission) (isComplete bool, err error) {
	transfer := u.lease.StartTransfer(request.setReadDeadline)
	for err == nil && len(u.data) < cap(u.data) {
		chunkEnd := u.queuedLength + uploadChunkSize
		var count int
		count, err = request.body.Read(u.data[len(u.data):min(cap(u.data), chunkEnd)])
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
		return false, fmt.Errorf("%w: %w", errOverloaded, evictionErr)
	default:
		return false, fmt.Errorf("%w after %d bytes: %w", errBody, len(u.data), err)
	}
}

func (u *upload) writeFile(file *os.File) {
	defer close(u.written)
	var err error
	offset := 0
	for chunk := range u.chunks {
		if err == nil {
			_, err = file.Write(chunk)
			startWriteback(file, offset, len(chunk))
			offset += len(chunk)
		}
	}
	if err == nil {
		err = file.Sync()
	}
	u.writeErr = errors.Join(err, file.Close())
}

// waitForSync returns nil once the file's content is durable.
func (u *upload) waitForSync() error {
	if <-u.written; u.writeErr != nil {
		return fmt.Errorf("%w: %w", errDisk, u.writeErr)
	}
	return nil
}

// releaseResources frees whatever no pendingBlock has taken over.
func (u *upload) releaseResources() {
	u.closeChunks()
	<-u.written
	u.scratch.Release()
	if !u.isCommitted {
		_ = os.Remove(u.path) // The next start deletes a remaining file.
		u.lease.Release()
	}
}
