package download

import (
	"errors"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/square"
)

var errNoDecoder = errors.New("the download has no decoder")

// useDecoder calls use with d's decoder. If there is none, it waits for memory. It returns errNoDecoder if d ends first.
func (d *Download) useDecoder(use func(*square.Decoder) error) error {
	for {
		d.decoderMutex.RLock()
		if d.decoder != nil {
			break
		}
		d.decoderMutex.RUnlock()
		if err := d.createDecoder(); err != nil {
			return err
		}
	}
	defer d.decoderMutex.RUnlock()
	err := use(d.decoder)
	if err != nil {
		d.withLock(func(p *progress) { p.hasInvalidData = true })
	}
	return err
}

// createDecoder waits for memory. A link whose handler waits returns no credit, so its rows stay in the sender's queue.
func (d *Download) createDecoder() error {
	select {
	case d.creationSlot <- struct{}{}:
		defer func() { <-d.creationSlot }()
	case <-d.ctx.Done():
		return errNoDecoder
	}
	pool := &d.table.decoders
	d.withLock(func(p *progress) { p.restartIfUnavailable(stateStalled, time.Now()) })
	defer func() {
		pool.removeWaiter(d, time.Now())
		d.update(func(p *progress) { p.endMemoryWait(time.Now()) })
	}()
	for d.ctx.Err() == nil {
		denial, err := d.tryCreateDecoder()
		switch {
		case denial == nil:
			return err
		case denial.victim != nil:
			denial.victim.evictDecoder(d)
		default:
			d.withLock((*progress).beginMemoryWait)
			timing.WaitForSignalOrTimeout(d.ctx, denial.changed, pollInterval)
		}
	}
	return errNoDecoder
}

func (d *Download) tryCreateDecoder() (_ *denial, err error) {
	d.decoderMutex.Lock()
	defer d.decoderMutex.Unlock()
	if d.decoder != nil || d.ctx.Err() != nil {
		return nil, nil
	}
	isAlone, denied := d.table.decoders.reserveMemory(d, time.Now())
	if denied != nil {
		return denied, nil
	}
	d.table.Runtime.RecordStage("first row", d.header.Height)
	d.table.Cache.ReclaimBuffers(d.header.Height)
	if d.decoder, err = square.NewDecoder(d.header.Commitment); err != nil {
		d.table.decoders.releaseMemory(d)
	} else if isAlone && d.table.servesSamples() { // In a backlog, the full rows of every waiting block would double its memory.
		d.decoder.KeepFullRows()
	}
	return nil, err
}

// evictDecoder releases d's decoder, unless waiter may no longer take it.
// A block that waits for the rate limit keeps K rows, which take a quarter of the memory.
func (d *Download) evictDecoder(waiter *Download) {
	d.decoderMutex.Lock()
	defer d.decoderMutex.Unlock()
	if d.decoder == nil || !d.isEvictableFor(waiter, time.Now()) {
		return
	}
	p, size := d.getProgress(), d.geometry.K*d.geometry.EncodedHalfRowSize()
	if p.state == stateQueued && p.hasEnoughRows() && d.savedRows.Load() == nil && d.table.savedRowBytes.TryAcquire(size) {
		d.savedRows.Store(new(d.encodeRowsLocked(d.geometry.K)))
	}
	d.releaseDecoderLocked()
	d.table.Runtime.CountDrop("decoder_evicted")
}

// releaseDecoder discards the cells that d has collected.
func (d *Download) releaseDecoder() {
	d.decoderMutex.Lock()
	defer d.decoderMutex.Unlock()
	d.releaseDecoderLocked()
}

func (d *Download) releaseDecoderLocked() {
	if d.decoder != nil {
		d.decoder.Release()
		d.decoder = nil
		d.update((*progress).discardData)
		d.table.decoders.releaseMemory(d)
	}
}

func (d *Download) releaseSavedRows() {
	if encoded := d.savedRows.Swap(nil); encoded != nil {
		d.table.savedRowBytes.Release(len(*encoded))
	}
}

// restoreSavedRows copies any saved rows to a new decoder.
func (d *Download) restoreSavedRows() {
	if encoded := d.savedRows.Load(); encoded != nil && !d.getProgress().hasEnoughRows() {
		d.addEncodedRows(*encoded)
	}
}

// EncodeRows returns rowCount concatenated half-rows, or nil if d has fewer.
func (d *Download) EncodeRows(rowCount int) []byte {
	d.decoderMutex.RLock()
	defer d.decoderMutex.RUnlock()
	return d.encodeRowsLocked(rowCount)
}

func (d *Download) encodeRowsLocked(rowCount int) []byte {
	if d.decoder == nil || d.decoder.HalfRowCount() < rowCount {
		return nil
	}
	encoded := make([]byte, 0, rowCount*d.geometry.EncodedHalfRowSize())
	for rowIndex := 0; len(encoded) < cap(encoded); rowIndex++ {
		if row, found := d.decoder.GetHalfRow(rowIndex); found {
			encoded = row.Append(encoded)
		}
	}
	return encoded
}

// addEncodedRows returns false at the first row that is invalid.
func (d *Download) addEncodedRows(encodedRows []byte) bool {
	for encodedRow := range slices.Chunk(encodedRows, d.geometry.EncodedHalfRowSize()) {
		row, err := square.DecodeHalfRow(d.geometry, encodedRow)
		if err != nil || d.addRow(row, deliveryPull) != nil {
			return false
		}
	}
	return true
}

func (d *Download) addRow(row square.HalfRow, source delivery) error {
	return d.useDecoder(func(decoder *square.Decoder) error {
		err := decoder.AddHalfRow(row)
		if err == nil {
			d.withLock(func(p *progress) {
				if p.addRow(row.Row, source, time.Now()) {
					timing.SendSignal(d.wake)
				}
			})
		}
		return err
	})
}

func (d *Download) needsRow(rowIndex int) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.progress.needsRow(rowIndex)
}

// addNeededRow counts an invalid row as a drop.
func (d *Download) addNeededRow(row square.HalfRow, source delivery) (err error) {
	if d.needsRow(row.Row) && !d.bufferRow(row, source) {
		err = d.addRow(row, source)
		d.countInvalidData(err)
	}
	return err
}

// addPaddingRows derives the rows of padding from proof, unless that is nil or d has them.
func (d *Download) addPaddingRows(proof []square.Hash, source delivery) {
	if proof == nil || !d.geometry.IsPaddingRow(d.geometry.K-1) || !d.needsRow(d.geometry.K-1) {
		return
	}
	rows, err := square.ListPaddingRows(d.geometry, proof)
	d.countInvalidData(err)
	for index := 0; index < len(rows) && err == nil; index++ {
		err = d.addNeededRow(rows[index], source)
	}
}

func (d *Download) countInvalidData(err error) {
	if err != nil && !errors.Is(err, errNoDecoder) {
		d.table.Runtime.CountDrop("invalid_block_data")
	}
}

// decodeLocked requires decoderMutex for writing.
func (d *Download) decodeLocked() (*square.Square, error) {
	if d.decoder == nil {
		return nil, errNoDecoder
	}
	var roots *square.RootList
	if d.withLock(func(*progress) { roots = d.roots }); roots != nil {
		if err := d.decoder.SetRootList(roots); err != nil {
			return nil, err
		}
	}
	return d.decoder.Decode()
}
