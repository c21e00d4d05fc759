package wire

import (
	"encoding/binary"
	"fmt"
)

// AppendBool appends 1 for true and 0 for false.
func AppendBool(dst []byte, value bool) []byte {
	if value {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// ReadBool returns the next byte, which must be 0 or 1.
func (r *Reader) ReadBool() bool {
	value := r.ReadUint8()
	if value > 1 {
		r.Fail(fmt.Errorf("boolean has value %d, expected 0 or 1", value))
	}
	return value == 1
}

// AppendVariable appends a 4-byte length and data.
func AppendVariable(dst, data []byte) []byte {
	return append(binary.BigEndian.AppendUint32(dst, uint32(len(data))), data...)
}

// ReadVariable returns a length-prefixed field of at most maxSize bytes. The result aliases the input.
func (r *Reader) ReadVariable(maxSize int) []byte {
	size := r.ReadCount(1)
	if size > maxSize {
		r.Fail(fmt.Errorf("field of %d bytes exceeds the limit %d", size, maxSize))
	}
	return r.ReadBytes(size)
}

// AppendList appends a 4-byte count and each element.
func AppendList[T any](dst []byte, elements []T, appendElement func(element T, dst []byte) []byte) []byte {
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(elements)))
	for _, element := range elements {
		dst = appendElement(element, dst)
	}
	return dst
}

// ReadList decodes a list whose elements take at least minElementSize bytes each.
func ReadList[T any](reader *Reader, minElementSize int, readElement func(*Reader) T) []T {
	elements := make([]T, reader.ReadCount(minElementSize))
	for index := range elements {
		elements[index] = readElement(reader)
	}
	return elements
}
