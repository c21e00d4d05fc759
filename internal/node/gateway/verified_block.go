package gateway

import (
	"slices"

	"github.com/baltra/dasnet/internal/protocol/rangeproof"
	"github.com/baltra/dasnet/internal/square"
)

// verifiedBlock is a block with the root list that its verification has computed, so a proof needs no second extension.
type verifiedBlock struct {
	geometry square.Geometry
	// encoded is the result of encodeVerifiedBlock, or nil after an error.
	encoded []byte
}

func encodeVerifiedBlock(data []byte, roots *square.RootList) []byte {
	return slices.Concat(data, roots.Encode())
}

func (b verifiedBlock) getData() []byte {
	return slices.Clip(b.encoded[:min(b.geometry.BlockLength, len(b.encoded))])
}

func (b verifiedBlock) proveRange(offset, length int) ([]byte, error) {
	roots, err := square.DecodeRootList(b.geometry, b.encoded[b.geometry.BlockLength:])
	if err != nil {
		return nil, err
	}
	return rangeproof.ProveWithRoots(b.geometry, roots, b.getData(), offset, length)
}
