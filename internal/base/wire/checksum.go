package wire

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// ChecksumSize is the number of bytes that AppendChecksum adds.
const ChecksumSize = crc32.Size

// AppendChecksum appends the CRC-32 (IEEE) of data to data.
func AppendChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// NewCheckedReader returns a Reader of what precedes the checksum at the end of data. A mismatch fails the Reader.
func NewCheckedReader(data []byte) *Reader {
	length := len(data) - ChecksumSize
	if length < 0 || binary.BigEndian.Uint32(data[length:]) != crc32.ChecksumIEEE(data[:length]) {
		return &Reader{err: fmt.Errorf("checksum mismatch in a value of %d bytes", len(data))}
	}
	return NewReader(data[:length])
}
