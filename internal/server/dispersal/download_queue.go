package dispersal

import (
	"slices"

	"github.com/baltra/dasnet/internal/square"
)

// maxSavedRowBytes bounds the rows of the blocks that lost their decoders while they waited for the rate limit.
// It exceeds the burst that the default limits let a server receive.
const maxSavedRowBytes = 160 << 20

// evictDecoder releases d's decoder. A block that waits for the rate limit keeps K rows, which take a quarter of the memory.
func (t *downloadTable) evictDecoder(d *download) {
	d.decoderMutex.Lock()
	defer d.decoderMutex.Unlock()
	size := d.geometry.K * d.geometry.EncodedHalfRowSize()
	if d.isDecodableLocked() && d.getProgress().isQueued && d.savedRows.Load() == nil && t.savedRowBytes.TryAcquire(int64(size)) {
		d.savedRows.Store(new(d.encodeRowsLocked()))
	}
	t.releaseDecoderLocked(d)
	t.countDrop("decoder_evicted")
}

func (d *download) isDecodableLocked() bool {
	return d.decoder != nil && d.decoder.HalfRowCount() >= d.geometry.K
}

// encodeRowsLocked returns K half-rows, or nil if the decoder has fewer. It requires d.decoderMutex.
func (d *download) encodeRowsLocked() []byte {
	if !d.isDecodableLocked() {
		return nil
	}
	size := d.geometry.K * d.geometry.EncodedHalfRowSize()
	encoded := make([]byte, 0, size)
	for rowIndex := 0; len(encoded) < size && rowIndex < d.geometry.Width(); rowIndex++ {
		if row, found := d.decoder.GetHalfRow(rowIndex); found {
			encoded = row.Append(encoded)
		}
	}
	return encoded
}

func (t *downloadTable) releaseSavedRows(d *download) {
	if encoded := d.savedRows.Swap(nil); encoded != nil {
		t.savedRowBytes.Release(int64(len(*encoded)))
	}
}

// restoreSavedRows copies d's saved rows to a new decoder. It returns false while the block must wait for tokens or memory.
func (r *Replica) restoreSavedRows(d *download) bool {
	return d.getMissingSavedRows() == nil || r.admitDecoding(d) && r.copySavedRows(d)
}

// getMissingSavedRows returns nil unless d has saved rows and its decoder has fewer than K.
func (d *download) getMissingSavedRows() []byte {
	if encoded := d.savedRows.Load(); encoded != nil && d.getProgress().rowCount < d.geometry.K {
		return *encoded
	}
	return nil
}

// copySavedRows returns false if no decoder is available for d's saved rows.
func (r *Replica) copySavedRows(d *download) bool {
	return r.addEncodedRows(d, d.getMissingSavedRows())
}

// addEncodedRows returns false at the first row that is invalid or finds no decoder.
func (r *Replica) addEncodedRows(d *download, encodedRows []byte) bool {
	for encodedRow := range slices.Chunk(encodedRows, d.geometry.EncodedHalfRowSize()) {
		row, err := square.DecodeHalfRow(d.geometry, encodedRow)
		if err != nil || r.addRow(d, row, deliveryPull) != nil {
			return false
		}
	}
	return true
}
