package keyagreement

import (
	"encoding/binary"

	"github.com/cloudflare/circl/math/fp25519"
)

// The combs cover bits 3 to 254 of a clamped scalar, whose other bits are zero.
const (
	firstBitIndex = 3
	combCount     = 7
	toothCount    = 4
	toothSpacing  = 9
	// entryCount is half the number of sign patterns of a comb. The others are their negatives.
	entryCount = 1 << (toothCount - 1)
	// maxSelectionCount bounds the additions between two doublings.
	maxSelectionCount = combCount + 1
)

// combTable holds 5.3 KiB of multiples of a point P for the signed comb method (Hamburg, 2012).
// A scalar with bits b(i) is the sum of (2b(i)-1) * 2^(i-1) and of the constant sum of 2^(i-1).
//
// Entry e of comb c is at index c*entryCount+e. It is the sum of ±2^(i-1) P over the bit indices i of the comb's
// teeth, with the signs given by the bits of e, and so minus for the last tooth. The last entry is the constant times P.
type combTable [combCount*entryCount + 1]addend

var identity = point{y: element{1}, z: element{1}}

func newCombTable(base point) *combTable {
	for range firstBitIndex - 1 {
		base.addPoint(base)
	}
	var points [len(combTable{})]point
	power := base
	for comb := range combCount {
		entries := points[comb*entryCount:][:entryCount]
		entries[0] = identity
		for tooth := range toothCount {
			for index := range 1 << tooth {
				if positiveIndex := index + 1<<tooth; positiveIndex < entryCount {
					entries[positiveIndex] = entries[index]
					entries[positiveIndex].addPoint(power)
				}
				entries[index].subtractPoint(power)
			}
			for range toothSpacing {
				power.addPoint(power)
			}
		}
	}
	power.subtractPoint(base)
	points[len(points)-1] = power

	var table combTable
	var scales [len(table)]fraction
	for index := range table {
		table[index], scales[index].denominator = points[index].convertToAddend()
	}
	invertDenominators(scales[:])
	for index := range table {
		for part := range table[index] {
			scales[index].numerator = table[index][part]
			table[index][part] = scales[index].encode()
		}
	}
	return &table
}

// selection is a secret choice of one of entries, or of its negative if isNegated is 1.
type selection struct {
	entries          *[entryCount]addend
	index, isNegated uint64
}

// appendSelections appends the entries that a clamped scalar adds before the last offset doublings.
func (t *combTable) appendSelections(selections []selection, scalar *[Size]byte, offset int) []selection {
	for comb := range combCount {
		var signs uint64
		for tooth := range toothCount {
			bitIndex := uint(firstBitIndex + (comb*toothCount+tooth)*toothSpacing + offset)
			signs |= uint64(scalar[bitIndex/8]>>(bitIndex%8)&1) << tooth
		}
		isNegated := signs >> (toothCount - 1)
		selections = append(selections, selection{(*[entryCount]addend)(t[comb*entryCount:]), (signs ^ -isNegated) % entryCount, isNegated})
	}
	if offset == 0 {
		selections = append(selections, selection{entries: (*[entryCount]addend)(t[len(t)-entryCount:]), index: entryCount - 1})
	}
	return selections
}

// multiply returns the Montgomery coordinate of a clamped scalar times P.
func (t *combTable) multiply(scalar *[Size]byte) fraction {
	sum := identity
	for offset := toothSpacing - 1; offset >= 0; offset-- {
		for _, selected := range t.appendSelections(make([]selection, 0, maxSelectionCount), scalar, offset) {
			sum.addAffine(new(selected.readEntry()))
		}
		if offset > 0 {
			sum.addPoint(sum)
		}
	}
	return convertToMontgomery(sum.y, sum.z)
}

// readEntry reads all entries and does not branch.
func (s selection) readEntry() (a addend) {
	for part := range a {
		var word0, word1, word2, word3 uint64
		for index := range s.entries {
			mask, source := uint64(int64((uint64(index)^s.index)-1)>>63), &s.entries[index][part]
			word0 |= mask & binary.LittleEndian.Uint64(source[0:])
			word1 |= mask & binary.LittleEndian.Uint64(source[8:])
			word2 |= mask & binary.LittleEndian.Uint64(source[16:])
			word3 |= mask & binary.LittleEndian.Uint64(source[24:])
		}
		binary.LittleEndian.PutUint64(a[part][0:], word0)
		binary.LittleEndian.PutUint64(a[part][8:], word1)
		binary.LittleEndian.PutUint64(a[part][16:], word2)
		binary.LittleEndian.PutUint64(a[part][24:], word3)
	}
	var negated element
	fp25519.Sub(&negated, &negated, &a[2])
	fp25519.Cmov(&a[2], &negated, uint(s.isNegated))
	fp25519.Cswap(&a[0], &a[1], uint(s.isNegated))
	return a
}
