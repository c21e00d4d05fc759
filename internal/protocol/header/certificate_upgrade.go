package header

import (
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/crypto/bls"
)

// A certificate of version 2 consists of the version, a curve point that becomes the signature
// when its cofactor is cleared, optional verification hints, and the storage bitmap.
const (
	version2HintSize     = 384
	version2BitmapOffset = bitmapOffset + version2HintSize
)

func (c Certificate) isVersion2() bool { return len(c) > version2BitmapOffset && c[0] == 2 }

// Upgrade converts a well-formed certificate of version 2 to the current version, with the
// same signers and validity. It returns any other c unchanged.
func (c Certificate) Upgrade() Certificate {
	if !c.isVersion2() {
		return c
	}
	point, err := bls.DecodeSignature([bls.SignatureSize]byte(c[1:]))
	if err != nil {
		return c
	}
	signers := wire.Bitmap(c[version2BitmapOffset:])
	return certificateFields{signature: point.ClearCofactor(), storageSigners: signers}.encode()
}
