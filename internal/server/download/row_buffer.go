package download

import (
	"slices"

	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/square"
)

// The producer's blocks arrive in one order on every link, so a link may wait for a decoder. Recovered blocks have no such order
// and no window: the rows that the decoders lack may be behind the waiting ones. While such a block is involved,
// rows wait in a rowBuffer instead, within the budget of saved rows. A third of that is reserved for the producer's blocks, and
// a recovered row that finds no room is dropped, so no recovery delays a new block. See journal/recovery-beside-new-blocks.md.

// rowBuffer holds verified rows until their download has a decoder. Download.mutex guards it.
type rowBuffer struct {
	// rows is not empty exactly while drainRowBuffer runs, which removes a row after it has added it.
	rows    []bufferedRow
	indices dispersalproto.RowSet
}

type bufferedRow struct {
	square.HalfRow
	source delivery
}

// markIfRepublished precedes repair rows. The producer sends none for a certified block.
// After the loss of every ledger, only the offers of light nodes show that a block was certified.
func (d *Download) markIfRepublished() {
	if record, _ := d.table.Ledger.Get(d.hash); record.Certificate != nil || d.table.Limiter.IsOffered(d.hash) {
		d.isRepublished.Store(true)
	}
}

// lacksCommonOrder reports whether d or a holder is a recovered block.
func (p *decoderPool) lacksCommonOrder(d *Download) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return d.isRepublished.Load() || slices.ContainsFunc(p.holders, func(holder *Download) bool { return holder.isRepublished.Load() })
}

// bufferRow returns false if the caller must add the row to the decoder itself.
func (d *Download) bufferRow(row square.HalfRow, source delivery) bool {
	if source == deliveryPull || d.getProgress().hasData() || !d.table.decoders.lacksCommonOrder(d) || row.Verify(d.header.Commitment) != nil {
		return false
	}
	row.Data, row.Proof = slices.Clone(row.Data), slices.Clone(row.Proof)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	b := &d.buffer
	if b.indices.Has(row.Row) || len(b.rows) >= d.geometry.K {
		return true
	}
	if account := d.table.savedRowBytes; d.isRepublished.Load() && len(b.rows) > 0 && account.GetUsedSize() > account.GetLimit()/3*2 {
		d.table.Runtime.CountDrop("row_buffer_full")
		return true
	}
	if !d.table.savedRowBytes.TryAcquire(d.geometry.EncodedHalfRowSize()) {
		return false
	}
	b.indices.Add(row.Row)
	if b.rows = append(b.rows, bufferedRow{row, source}); len(b.rows) == 1 {
		d.table.Tasks.Go(d.drainRowBuffer)
	}
	return true
}

// drainRowBuffer waits for a decoder. It discards the rows if the download ends first.
func (d *Download) drainRowBuffer() {
	for isEmpty := false; !isEmpty; {
		var next bufferedRow
		d.withLock(func(*progress) { next = d.buffer.rows[0] })
		if d.needsRow(next.Row) {
			d.countInvalidData(d.addRow(next.HalfRow, next.source))
		}
		d.table.savedRowBytes.Release(d.geometry.EncodedHalfRowSize())
		d.withLock(func(*progress) {
			d.buffer.rows[0], d.buffer.rows = bufferedRow{}, d.buffer.rows[1:]
			if isEmpty = len(d.buffer.rows) == 0; isEmpty {
				d.buffer = rowBuffer{}
			}
		})
	}
}

// hasBufferedBlock reports whether d would need a decoder only for as long as decoding takes.
func (d *Download) hasBufferedBlock() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.buffer.rows) >= d.geometry.K
}
