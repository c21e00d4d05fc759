package lightproto

import (
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

const typeUnusedHeights messageType = 19

// UnusedHeights is part of the answer to GetHeaders. It says that the sender is caught up, has records
// below and above Heights, and knows no header at those heights that is certified or rejected.
type UnusedHeights struct{ Heights onion.HeightRange }

func (*UnusedHeights) getType() messageType           { return typeUnusedHeights }
func (m *UnusedHeights) appendBody(dst []byte) []byte { return m.Heights.Append(dst) }
func (m *UnusedHeights) readBody(reader *wire.Reader) { m.Heights = onion.ReadHeightRange(reader) }

// SplitIntoRanges returns the fewest encodable ranges that hold exactly heights, newest first. heights is in ascending order.
func SplitIntoRanges(heights []uint64) (ranges []onion.HeightRange) {
	for end := len(heights); end > 0; {
		start := end - 1
		for start > 0 && heights[start-1]+1 == heights[start] && end-start < onion.SpanLength {
			start--
		}
		ranges = append(ranges, onion.HeightRange{First: heights[start], Last: heights[end-1]})
		end = start
	}
	return ranges
}
