package onion

import (
	"encoding/binary"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
)

const (
	// SpanLength is the largest number of heights that one circuit covers.
	SpanLength = 32
	// HeightRangeSize is the encoded size of a HeightRange.
	HeightRangeSize = 8 + 1

	maxFirstHeight = 1 << 54
)

// HeightRange is an inclusive range of 1 to SpanLength heights.
type HeightRange struct{ First, Last uint64 }

// Contains reports whether height is in the range.
func (r HeightRange) Contains(height uint64) bool { return r.First <= height && height <= r.Last }

// Len returns the number of heights in the range.
func (r HeightRange) Len() int { return int(r.Last-r.First) + 1 }

// Append appends the encoded range to dst.
func (r HeightRange) Append(dst []byte) []byte {
	return append(binary.BigEndian.AppendUint64(dst, r.First), byte(r.Len()))
}

// ReadHeightRange decodes and validates a range.
func ReadHeightRange(reader *wire.Reader) HeightRange {
	first, count := reader.ReadUint64(), uint64(reader.ReadUint8())
	if first == 0 || first > maxFirstHeight || count == 0 || count > SpanLength {
		reader.Fail(fmt.Errorf("height range with first %d and count %d: expected first in [1, 2^54] and count in [1, %d]", first, count, SpanLength))
	}
	return HeightRange{First: first, Last: first + count - 1}
}
