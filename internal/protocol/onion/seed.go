package onion

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

const cellLabel = "cell/1"

// Seed keys the pseudorandom function that chooses a circuit's cell of each block.
type Seed [16]byte

// DeriveCellIndex returns the index within its shard of the cell to sample from the block with headerHash.
// The input has a fixed length and CellsPerShard is a power of two, so the result is uniform.
func (s Seed) DeriveCellIndex(headerHash header.Hash, geometry square.Geometry) int {
	var input [len(cellLabel) + len(s) + len(headerHash)]byte
	digest := sha256.Sum256(append(append(append(input[:0], cellLabel...), s[:]...), headerHash[:]...))
	return int(binary.BigEndian.Uint32(digest[:]) % uint32(geometry.CellsPerShard()))
}
