package header

import (
	"math/bits"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// IsWellFormedJoint reports whether c has the encoding and the signer counts of a joint certificate of some roster.
func (c Certificate) IsWellFormedJoint() bool {
	if len(c) <= bitmapOffset || len(c) > MaxJointCertificateSize || c[0] != certificateVersion {
		return false
	}
	if _, err := bls.DecodeSignature([bls.SignatureSize]byte(c[1:])); err != nil {
		return false
	}
	bitmaps := wire.Bitmap(c[bitmapOffset:])
	for relayOffset := max(1, len(bitmaps)-wire.GetBitmapSize(roster.MaxRelayCount)); relayOffset < len(bitmaps); relayOffset++ {
		storageSigners, relaySigners := bitmaps[:relayOffset], bitmaps[relayOffset:]
		storageCount := max(roster.MinStorageCount, computeMinNodeCount(storageSigners))
		relayCount := max(roster.MinRelayCount, computeMinNodeCount(relaySigners))
		if storageSigners.Count() >= roster.ComputeQuorum(storageCount) && relaySigners.Count() >= roster.ComputeRelayQuorum(relayCount) {
			return true
		}
	}
	return false
}

// computeMinNodeCount returns the fewest nodes whose bitmap can be signers, which has at least one byte.
func computeMinNodeCount(signers wire.Bitmap) int {
	lastIndex := len(signers) - 1
	return 8*lastIndex + max(1, bits.Len8(signers[lastIndex]))
}
