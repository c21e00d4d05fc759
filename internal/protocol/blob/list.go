package blob

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
)

// Blob is one submission, with its range in its block.
type Blob struct {
	Offset int    `json:"offset"`
	Length int    `json:"length"`
	Data   []byte `json:"data"`
}

// List holds all blobs of a namespace in one block, in order. Its JSON form is the reply of GET /v1/blocks/{height}/blobs/{namespace}.
type List struct {
	Height     uint64      `json:"height"`
	HeaderHash header.Hash `json:"header_hash"`
	Namespace  string      `json:"namespace"`
	// IsIndexMalformed means that the producer misbehaved, and that the block has no blobs for any namespace.
	IsIndexMalformed bool   `json:"malformed_index,omitzero"`
	Blobs            []Blob `json:"blobs"`
	// Proof shows offline that the block is certified, and that Blobs is exact and complete. It does not repeat their bytes.
	Proof []byte `json:"proof"`
}

const listVersion = 1

// Encode returns the binary form of l, which is a quarter shorter than JSON and needs no decoding of the blobs.
func (l List) Encode() []byte {
	size := 128 + len(l.Proof)
	for _, blob := range l.Blobs {
		size += 8 + len(blob.Data)
	}
	encoded := append(binary.BigEndian.AppendUint64(append(make([]byte, 0, size), listVersion), l.Height), l.HeaderHash[:]...)
	encoded = wire.AppendVariable(wire.AppendBool(wire.AppendVariable(encoded, []byte(l.Namespace)), l.IsIndexMalformed), l.Proof)
	return wire.AppendList(encoded, l.Blobs, func(blob Blob, dst []byte) []byte {
		return wire.AppendVariable(binary.BigEndian.AppendUint32(dst, uint32(blob.Offset)), blob.Data)
	})
}

// DecodeList parses the result of List.Encode, and verifies nothing. The result aliases encoded.
func DecodeList(encoded []byte) (List, error) {
	reader := wire.NewReader(encoded)
	reader.ExpectVersion(listVersion)
	l := List{Height: reader.ReadUint64(), HeaderHash: reader.ReadHash(), Namespace: string(reader.ReadVariable(MaxNamespaceLength))}
	l.IsIndexMalformed, l.Proof = reader.ReadBool(), slices.Clip(reader.ReadVariable(len(encoded)))
	count := reader.ReadCount(8)
	if count > MaxCount {
		return List{}, fmt.Errorf("blob count %d exceeds %d", count, MaxCount)
	}
	l.Blobs = make([]Blob, count)
	for position := range l.Blobs {
		offset, data := int(reader.ReadUint32()), slices.Clip(reader.ReadVariable(len(encoded)))
		l.Blobs[position] = Blob{offset, len(data), data}
	}
	return l, reader.Finish()
}
