package lightproto

import (
	"encoding/binary"

	"github.com/baltra/dasnet/internal/onion"
	"github.com/baltra/dasnet/internal/wire"
)

// Upload answers a RecoveryCall with one retained cell.
type Upload struct {
	MiddleIndex int
	onion.Upload
}

func (*Upload) getType() messageType { return typeUpload }

func (m *Upload) appendBody(dst []byte) []byte {
	return m.Append(binary.BigEndian.AppendUint16(dst, uint16(m.MiddleIndex)))
}

func (m *Upload) readBody(reader *wire.Reader) {
	*m = Upload{MiddleIndex: int(reader.ReadUint16()), Upload: onion.ReadUpload(reader)}
}
