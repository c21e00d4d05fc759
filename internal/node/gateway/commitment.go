package gateway

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	genericCommitmentType = 0x01
	// layerByte identifies dasnet among Alt-DA layers. It must be below 127.
	layerByte         = 0x64
	commitmentVersion = 1
)

// Commitment is the reference to a block that a rollup posts on its base chain.
type Commitment struct {
	Height     uint64
	HeaderHash header.Hash
}

// Encode returns the Alt-DA generic commitment.
func (c Commitment) Encode() []byte {
	encoded := binary.BigEndian.AppendUint64([]byte{genericCommitmentType, layerByte, commitmentVersion}, c.Height)
	return append(encoded, c.HeaderHash[:]...)
}

// parseCommitment parses the hexadecimal form of Encode, with or without "0x".
func parseCommitment(text string) (Commitment, error) {
	encoded, err := hex.DecodeString(strings.TrimPrefix(text, "0x"))
	if err != nil {
		return Commitment{}, err
	}
	reader := wire.NewReader(encoded)
	const expectedPrefix = genericCommitmentType<<8 | layerByte
	if prefix := reader.ReadUint16(); prefix != expectedPrefix {
		reader.Fail(fmt.Errorf("type and layer bytes are %#04x, expected %#04x", prefix, expectedPrefix))
	}
	reader.ExpectVersion(commitmentVersion)
	commitment := Commitment{Height: reader.ReadUint64(), HeaderHash: reader.ReadHash()}
	return commitment, reader.Finish()
}
