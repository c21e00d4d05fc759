package bls

import "math/bits"

// Bitmap is a set of key indices: index i is bit i%8 of byte i/8, least
// significant bit first.
type Bitmap []byte

// GetBitmapSize returns the length in bytes of a Bitmap over keyCount keys.
func GetBitmapSize(keyCount int) int { return (keyCount + 7) / 8 }

// NewBitmap returns a Bitmap over keyCount keys that contains indices.
func NewBitmap(keyCount int, indices []int) Bitmap {
	bitmap := make(Bitmap, GetBitmapSize(keyCount))
	for _, index := range indices {
		bitmap[index/8] |= 1 << (index % 8)
	}
	return bitmap
}

// Has reports whether the set contains index, which may be out of range.
func (b Bitmap) Has(index int) bool {
	return index >= 0 && index/8 < len(b) && b[index/8]>>(index%8)&1 == 1
}

// Count returns the number of indices in the set.
func (b Bitmap) Count() (count int) {
	for _, value := range b {
		count += bits.OnesCount8(value)
	}
	return count
}
