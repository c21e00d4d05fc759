package producer

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/baltra/dasnet/internal/square/buffer"
)

// uploadChunkSize is the unit in which received bytes are passed to the file writer.
const uploadChunkSize = 512 << 10

// upload is a submission between its first byte and the assignment of its
// height. A second goroutine writes and syncs its file while the request's
// goroutine receives and extends it.
type upload struct {
	pending     *pendingSet
	reservation int // bytes; 0 once a pendingBlock owns it
	scratch     *buffer.Scratch
	data        []byte // the received prefix of scratch
	path        string // "" once the file is committed

	chunks      chan []byte
	closeChunks func()
	written     chan struct{} // closed when the writer has finished
	writeErr    error         // valid after written
}

// receiveUpload reads a block of declaredLength bytes, -1 if unknown, from
// body. The file may still be syncing when it returns.
func (p *producer) receiveUpload(body io.Reader, declaredLength int64) (*upload, error) {
	maxLength := p.runtime.Network.MaxBlockSize
	if declaredLength > int64(maxLength) {
		return nil, fmt.Errorf("%w: %d bytes exceed the network's maximum of %d", errTooLarge, declaredLength, maxLength)
	}
	if declaredLength == 0 {
		return nil, errEmpty
	}
	u := &upload{pending: p.pending, chunks: make(chan []byte, maxLength/uploadChunkSize+1), written: make(chan struct{})}
	u.closeChunks = sync.OnceFunc(func() { close(u.chunks) })
	capacity := int(declaredLength)
	if declaredLength < 0 {
		capacity = min(uploadChunkSize, maxLength)
	}
	if err := u.growBuffer(capacity); err != nil {
		return nil, err
	}
	file, err := p.store.createUploadFile()
	if err != nil {
		u.pending.releaseBytes(u.reservation)
		return nil, fmt.Errorf("%w: %w", errDisk, err)
	}
	u.path = file.Name()
	go u.writeFile(file)
	if err := u.readBody(body, maxLength); err != nil {
		u.releaseResources()
		return nil, err
	}
	u.closeChunks()
	return u, nil
}

// growBuffer reserves and allocates room for capacity bytes, and one more to
// detect the end of the body.
func (u *upload) growBuffer(capacity int) error {
	if err := u.pending.reserveBytes(getReservationSize(capacity) - u.reservation); err != nil {
		return err
	}
	u.reservation = getReservationSize(capacity)
	// The previous scratch is not recycled, because queued chunks may alias it.
	u.scratch = buffer.GetScratch(capacity + 1)
	u.data = append(u.scratch.Bytes[:0:capacity+1], u.data...)
	return nil
}

func (u *upload) readBody(body io.Reader, maxLength int) error {
	for queuedLength := 0; ; {
		count, err := body.Read(u.data[len(u.data):min(cap(u.data), queuedLength+uploadChunkSize)])
		u.data = u.data[:len(u.data)+count]
		isComplete := errors.Is(err, io.EOF)
		switch {
		case err != nil && !isComplete:
			return fmt.Errorf("%w after %d bytes: %w", errBody, len(u.data), err)
		case len(u.data) > maxLength:
			return fmt.Errorf("%w: it exceeds the network's maximum of %d bytes", errTooLarge, maxLength)
		case isComplete && len(u.data) == 0:
			return errEmpty
		}
		if isComplete || len(u.data)-queuedLength == uploadChunkSize {
			u.chunks <- u.data[queuedLength:]
			queuedLength = len(u.data)
		}
		if isComplete {
			return nil
		}
		if len(u.data) == cap(u.data) {
			if err := u.growBuffer(min(2*(cap(u.data)-1), maxLength)); err != nil {
				return err
			}
		}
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
	if u.path != "" {
		_ = os.Remove(u.path) // The next start deletes a remaining file.
	}
	u.pending.releaseBytes(u.reservation)
}
