package wire

import "math/bits"

// Bitmap is a set of indices: index i is bit i%8 of byte i/8, least
// significant bit first.
type Bitmap []byte

// GetBitmapSize returns the length in bytes of a Bitmap over [0, indexCount).
func GetBitmapSize(indexCount int) int { return (indexCount + 7) / 8 }

// NewBitmap returns a Bitmap over [0, indexCount) that contains indices.
func NewBitmap(indexCount int, indices []int) Bitmap {
	bitmap := make(Bitmap, GetBitmapSize(indexCount))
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
