package dispersal

import (
	"errors"

	"github.com/baltra/dasnet/internal/square"
)

// checkQueuedBlock decodes a block with K rows whose reserved tokens are not due yet, and admits it if it is mis-encoded.
// A valid block keeps waiting. The reservation bounds this work, and the decoder retains the result for decodeBlock.
func (s *scheduler) checkQueuedBlock() {
	r, d := s.replica, s.download
	hasRows := d.getProgress().rowCount >= d.geometry.K || d.savedRows.Load() != nil
	if s.isChecked || !hasRows || !r.admission.blocks.hasReservation(d.hash) || r.downloads.speculativeSlots.Acquire(d.ctx, 1) != nil {
		return
	}
	defer r.downloads.speculativeSlots.Release(1)
	if !r.copySavedRows(d) {
		return
	}
	var roots *square.RootList
	d.updateState(func() { roots = d.roots })
	d.decoderMutex.Lock()
	defer d.decoderMutex.Unlock()
	if s.isChecked = d.getProgress().rowCount >= d.geometry.K; !s.isChecked {
		return // The decoder was evicted meanwhile.
	}
	extended, err := decodeSquare(d.decoder, roots)
	if err == nil {
		extended.Release()
	} else if errors.Is(err, square.ErrUnprovable) || errors.As(err, new(*square.FraudError)) {
		r.admission.blocks.admitReservedBlock(d.hash)
	}
}
