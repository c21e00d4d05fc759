package lightproto

import (
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// Upload answers a RecoveryCall with one retained cell.
type Upload struct {
	MiddleIndex int
	onion.Upload
}

func (*Upload) getType() messageType { return typeUpload }

func (m *Upload) appendBody(dst []byte) []byte {
	return m.Append(appendRelayIndex(m.MiddleIndex, dst))
}

func (m *Upload) readBody(reader *wire.Reader) {
	*m = Upload{MiddleIndex: readRelayIndex(reader), Upload: onion.ReadUpload(reader)}
}
