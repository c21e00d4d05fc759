package lightproto

import (
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// RecoveryCall asks for the cells that the light node retains of some blocks.
type RecoveryCall struct {
	Blocks onion.CalledBlocks
	// DownRelays is as in a Status. A node without a subscription has no Hints from which to choose its paths.
	DownRelays wire.Bitmap
}

func (*RecoveryCall) getType() messageType { return typeRecoveryCall }

func (m *RecoveryCall) appendBody(dst []byte) []byte {
	return wire.AppendVariable(m.Blocks.Append(dst), m.DownRelays)
}

func (m *RecoveryCall) readBody(reader *wire.Reader) {
	*m = RecoveryCall{Blocks: onion.ReadCalledBlocks(reader), DownRelays: readDownRelays(reader)}
}

// Upload answers a RecoveryCall with at most one retained cell of each block.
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
