package history

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
)

const (
	maxReasonLength = 255
	maxBatchCount   = 1<<16 - 1
	// maxPackedWidth leaves room for 7 pending bits in a 64-bit accumulator.
	maxPackedWidth = 56
)

// verdictKey is the part of a Verdict that a batch stores once.
type verdictKey struct {
	height uint64
	header Hash
	status Status
	reason string
}

type verdictEntry struct {
	light     LightID
	unixMilli uint64
}

// appendVerdictRecord encodes 1 to maxBatchCount entries, which it reorders.
// Sorted by ID, the gaps between IDs take one bit each when a whole swarm
// reports, and the times take the logarithm of their spread.
func appendVerdictRecord(destination []byte, key verdictKey, entries []verdictEntry) []byte {
	slices.SortStableFunc(entries, func(a, b verdictEntry) int { return cmp.Compare(a.light, b.light) })
	earliest := slices.MinFunc(entries, func(a, b verdictEntry) int { return cmp.Compare(a.unixMilli, b.unixMilli) }).unixMilli
	gaps, offsets := make([]uint64, len(entries)), make([]uint64, len(entries))
	for index, entry := range entries {
		gaps[index] = uint64(entry.light - entries[max(index-1, 0)].light)
		offsets[index] = entry.unixMilli - earliest
	}
	destination = binary.BigEndian.AppendUint64(append(destination, kindVerdictBatch), key.height)
	destination = append(destination, key.header[:]...)
	destination = append(append(destination, byte(key.status), byte(len(key.reason))), key.reason...)
	destination = binary.BigEndian.AppendUint16(destination, uint16(len(entries)))
	destination = binary.BigEndian.AppendUint32(destination, uint32(entries[0].light))
	destination = appendPacked(destination, gaps)
	destination = binary.BigEndian.AppendUint64(destination, earliest)
	return appendPacked(destination, offsets)
}

// decodeVerdictBatch reads a record after its kind byte. The result is
// meaningless if reader has failed.
func decodeVerdictBatch(reader *wire.Reader) VerdictBatch {
	batch := VerdictBatch{Height: reader.ReadUint64(), Header: reader.ReadHash(), Status: Status(reader.ReadUint8())}
	batch.Reason = string(reader.ReadBytes(int(reader.ReadUint8())))
	count := int(reader.ReadUint16())
	if count == 0 || batch.Status > StatusRejected {
		reader.Fail(fmt.Errorf("invalid verdict batch: count %d, status %d", count, batch.Status))
	}
	light := LightID(reader.ReadUint32())
	batch.Lights = readPacked[LightID](reader, count)
	for index, gap := range batch.Lights {
		light += gap
		batch.Lights[index] = light
	}
	earliest := Time(reader.ReadUint64())
	batch.Times = readPacked[Time](reader, count)
	for index, offset := range batch.Times {
		batch.Times[index] = (earliest + offset) * 1000
	}
	return batch
}

// appendPacked writes a width byte, then each value in that many bits, most
// significant bit first. Values must fit in maxPackedWidth bits.
func appendPacked(destination []byte, values []uint64) []byte {
	width := max(1, bits.Len64(slices.Max(values)))
	destination = append(destination, byte(width))
	accumulator, bitCount := uint64(0), 0
	for _, value := range values {
		accumulator = accumulator<<width | value
		for bitCount += width; bitCount >= 8; bitCount -= 8 {
			destination = append(destination, byte(accumulator>>(bitCount-8)))
		}
	}
	if bitCount > 0 {
		destination = append(destination, byte(accumulator<<(8-bitCount)))
	}
	return destination
}

func readPacked[T LightID | Time](reader *wire.Reader, count int) []T {
	width := int(reader.ReadUint8())
	if width < 1 || width > maxPackedWidth {
		reader.Fail(fmt.Errorf("bit width %d out of range [1, %d]", width, maxPackedWidth))
	}
	data := reader.ReadBytes((count*width + 7) / 8)
	if reader.Err() != nil {
		return nil
	}
	values := make([]T, count)
	accumulator, bitCount := uint64(0), 0
	for index := range values {
		for ; bitCount < width; bitCount += 8 {
			accumulator, data = accumulator<<8|uint64(data[0]), data[1:]
		}
		bitCount -= width
		values[index] = T(accumulator >> bitCount & (1<<width - 1))
	}
	return values
}
