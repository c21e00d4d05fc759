package relayproto

import (
	"encoding/binary"

	"github.com/baltra/dasnet/internal/onion"
	"github.com/baltra/dasnet/internal/wire"
)

// Upload carries one encrypted retained cell toward the exit.
type Upload struct {
	CircuitID uint64
	Packet    []byte
}

// EncodeUploads encodes one batch.
func EncodeUploads(uploads []Upload) []byte {
	return wire.AppendList(nil, uploads, func(upload Upload, dst []byte) []byte {
		return wire.AppendVariable(binary.BigEndian.AppendUint64(dst, upload.CircuitID), upload.Packet)
	})
}

// DecodeUploads decodes one batch.
func DecodeUploads(data []byte) ([]Upload, error) {
	return decodeBatch(data, circuitIDSize+4, func(reader *wire.Reader) Upload {
		return Upload{CircuitID: reader.ReadUint64(), Packet: reader.ReadVariable(onion.MaxUploadSize)}
	})
}
