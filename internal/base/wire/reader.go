// Package wire provides the bounds-checked reader behind every binary decoder.
// All integers are big-endian.
package wire

import (
	"encoding/binary"
	"fmt"
)

// Reader consumes fields from a byte slice. After the first failure every
// method returns a zero value, so a decoder checks Err or Finish once.
type Reader struct {
	data   []byte
	offset int
	err    error
}

// NewReader returns a Reader over data, which it does not copy.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Len returns the number of unread bytes, or 0 after a failure.
func (r *Reader) Len() int {
	if r.err != nil {
		return 0
	}
	return len(r.data) - r.offset
}

// Err returns the first failure.
func (r *Reader) Err() error { return r.err }

// Fail records err unless an earlier failure exists. A nil err has no effect.
func (r *Reader) Fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

// Finish returns the first failure, or an error if unread bytes remain.
func (r *Reader) Finish() error {
	if r.Len() > 0 {
		return fmt.Errorf("%d trailing bytes at offset %d", r.Len(), r.offset)
	}
	return r.err
}

// ReadBytes returns the next size bytes. The result aliases the input.
func (r *Reader) ReadBytes(size int) []byte {
	if r.err != nil {
		return nil
	}
	if size < 0 || size > r.Len() {
		r.err = fmt.Errorf("field of %d bytes at offset %d exceeds input length %d", size, r.offset, len(r.data))
		return nil
	}
	r.offset += size
	return r.data[r.offset-size : r.offset : r.offset]
}

// ReadRemaining returns all unread bytes. The result aliases the input.
func (r *Reader) ReadRemaining() []byte { return r.ReadBytes(r.Len()) }

// ReadInto copies the next len(destination) bytes into destination.
func (r *Reader) ReadInto(destination []byte) { copy(destination, r.ReadBytes(len(destination))) }

// ReadHash returns the next 32 bytes.
func (r *Reader) ReadHash() (hash [32]byte) {
	r.ReadInto(hash[:])
	return hash
}

// ReadUint8 returns the next byte.
func (r *Reader) ReadUint8() uint8 {
	var field [1]byte
	r.ReadInto(field[:])
	return field[0]
}

// ReadUint16 returns the next 2-byte integer.
func (r *Reader) ReadUint16() uint16 {
	var field [2]byte
	r.ReadInto(field[:])
	return binary.BigEndian.Uint16(field[:])
}

// ReadUint32 returns the next 4-byte integer.
func (r *Reader) ReadUint32() uint32 {
	var field [4]byte
	r.ReadInto(field[:])
	return binary.BigEndian.Uint32(field[:])
}

// ReadUint64 returns the next 8-byte integer.
func (r *Reader) ReadUint64() uint64 {
	var field [8]byte
	r.ReadInto(field[:])
	return binary.BigEndian.Uint64(field[:])
}

// ReadCount returns a 4-byte element count. It fails unless the unread input
// can hold that many elements of minElementSize bytes, so the caller may
// allocate by the result. minElementSize must be positive.
func (r *Reader) ReadCount(minElementSize int) int {
	count := r.ReadUint32()
	if uint64(count) > uint64(r.Len()/minElementSize) {
		r.Fail(fmt.Errorf("count %d of %d-byte elements exceeds the %d remaining bytes", count, minElementSize, r.Len()))
		return 0
	}
	return int(count)
}

// ExpectVersion consumes a version byte and fails unless it equals expected.
func (r *Reader) ExpectVersion(expected uint8) {
	if version := r.ReadUint8(); version != expected {
		r.Fail(fmt.Errorf("unsupported format version %d, expected %d", version, expected))
	}
}
