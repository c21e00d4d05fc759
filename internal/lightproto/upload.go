package lightproto

import (
	"encoding/binary"

	"github.com/baltra/dasnet/internal/onion"
	"github.com/baltra/dasnet/internal/wire"
)

// Upload sends one retained cell through a circuit.
type Upload struct {
	CircuitID uint16
	Packet    []byte
}

func (*Upload) getType() messageType { return typeUpload }

func (m *Upload) appendBody(dst []byte) []byte {
	return wire.AppendVariable(binary.BigEndian.AppendUint16(dst, m.CircuitID), m.Packet)
}

func (m *Upload) readBody(reader *wire.Reader) {
	*m = Upload{CircuitID: reader.ReadUint16(), Packet: reader.ReadVariable(onion.MaxUploadSize)}
}
