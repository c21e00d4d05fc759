package transport

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/flynn/noise"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/crypto/noisecipher"
)

// A record is a 2-byte length followed by one Noise message.
const (
	recordPrefixSize   = 2
	recordTagSize      = noisecipher.TagSize
	recordOverhead     = recordPrefixSize + recordTagSize
	maxRecordPlaintext = noisecipher.MaxPlaintextSize

	idleBufferSize = 2 << 10
)

// sealRecord encrypts record[recordPrefixSize:] in place and fills in the
// length. record needs recordTagSize bytes of spare capacity.
func sealRecord(cipher *noise.CipherState, record []byte) ([]byte, error) {
	record, err := cipher.Encrypt(record[:recordPrefixSize], nil, record[recordPrefixSize:])
	if err != nil {
		return nil, fmt.Errorf("encrypt record: %w", err)
	}
	return setRecordLength(record), nil
}

func setRecordLength(record []byte) []byte {
	binary.BigEndian.PutUint16(record, uint16(len(record)-recordPrefixSize))
	return record
}

// recordReader splits a stream into records. It waits for data with a small
// buffer of its own and borrows a pooled one while larger records arrive.
type recordReader struct {
	source     io.Reader
	idleBuffer []byte
	// recordsPerRead is the number of records of the current size that a borrowed buffer holds.
	recordsPerRead int
	borrowed       *bufferpool.Buffer
	// unread is a window into idleBuffer or borrowed. Reads fill its spare capacity.
	unread []byte
}

func newRecordReader(source io.Reader) *recordReader {
	return &recordReader{source: source, idleBuffer: make([]byte, idleBufferSize), recordsPerRead: 1}
}

// readRecord returns the next Noise message, valid until the next call.
func (r *recordReader) readRecord(maxSize int) ([]byte, error) {
	if len(r.unread) == 0 {
		r.borrowed.Release()
		r.borrowed, r.unread = nil, r.idleBuffer[:0]
	}
	if err := r.fillBuffer(recordPrefixSize); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint16(r.unread))
	if size > maxSize {
		return nil, fmt.Errorf("record of %d bytes exceeds the limit of %d", size, maxSize)
	}
	end := recordPrefixSize + size
	if err := r.fillBuffer(end); err != nil {
		return nil, err
	}
	message := r.unread[recordPrefixSize:end:end]
	r.unread = r.unread[end:]
	return message, nil
}

// fillBuffer reads until size unread bytes are contiguous.
func (r *recordReader) fillBuffer(size int) error {
	if len(r.unread) >= size {
		return nil
	}
	if cap(r.unread) < size {
		larger := bufferpool.Get(r.recordsPerRead * size)
		r.unread = append(larger.Bytes[:0], r.unread...)
		r.borrowed.Release()
		r.borrowed = larger
	}
	count, err := io.ReadAtLeast(r.source, r.unread[len(r.unread):cap(r.unread)], size-len(r.unread))
	r.unread = r.unread[:len(r.unread)+count]
	return err
}
