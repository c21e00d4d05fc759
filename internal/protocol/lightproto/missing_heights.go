package lightproto

import (
	"encoding/binary"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

const typeMissingHeights, typeGetMissingHeights messageType = 21, 43

// MaxMissingRangeCount bounds the length of MissingHeights.Ranges.
const MaxMissingRangeCount = 256

// GetMissingHeights asks for MissingHeights.
type GetMissingHeights struct{ emptyBody }

func (*GetMissingHeights) getType() messageType { return typeGetMissingHeights }

// MissingHeights covers the heights between a relay's oldest record and its head at which it has no certified block.
// Only a node that asks receives it, and only if there are any.
type MissingHeights struct{ Ranges []onion.HeightRange }

func (*MissingHeights) getType() messageType { return typeMissingHeights }

func (m *MissingHeights) appendBody(dst []byte) []byte {
	return wire.AppendList(dst, m.Ranges, func(heights onion.HeightRange, dst []byte) []byte {
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, heights.First), heights.Last)
	})
}

func (m *MissingHeights) readBody(reader *wire.Reader) {
	m.Ranges = wire.ReadList(reader, 16, func(reader *wire.Reader) onion.HeightRange {
		return onion.HeightRange{First: readHeight(reader), Last: readHeight(reader)}
	})
	if len(m.Ranges) > MaxMissingRangeCount {
		reader.Fail(fmt.Errorf("range count %d exceeds %d", len(m.Ranges), MaxMissingRangeCount))
	}
}
