package download

import (
	"errors"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/server/blockcache"
	"github.com/baltra/dasnet/internal/square"
)

// pollInterval separates the attempts to pass a limit that time lifts.
const pollInterval = 100 * time.Millisecond

// errHeaderNotStored ends the provisional download of a valid block.
var errHeaderNotStored = errors.New("the ledger has no record of the decoded block")

// run is the goroutine of a download. It performs the actions that progress schedules.
func (d *Download) run() {
	defer close(d.done)
	defer d.table.removeDownload(d)
	isChecked := false
	for d.ctx.Err() == nil {
		if d.getCharge() == chargeRefused && !d.admitData() {
			timing.WaitForTick(d.ctx, pollInterval)
			continue
		}
		p, now := d.getProgress(), time.Now()
		decodeTime, canDecode := p.getDecodeTime()
		canDecode = canDecode || d.savedRows.Load() != nil
		switch {
		case canDecode && !decodeTime.After(now) && d.table.Limiter.AdmitBlock(d.header, d.geometry.BlockLength):
			d.decodeBlock()
		case canDecode && !decodeTime.After(now):
			d.countRefusal()
			d.withLock((*progress).enqueue)
			isChecked = isChecked || d.checkQueuedBlock()
			timing.WaitForTick(d.ctx, pollInterval)
		case p.state == stateQueued: // It has lost its data.
			d.withLock((*progress).resume)
		case p.state == stateBlocked:
			timing.WaitForSignal(d.ctx, d.wake)
		default:
			d.probeNewHolders()
			roundTime := p.getRoundTime(d.table.decoders.getActivity(d, p.start, now), d.getStallTimeout(), d.isProbablyLost(p))
			if canDecode && (p.hasEnoughRows() || decodeTime.Before(roundTime)) {
				timing.WaitForSignalOrTimeout(d.ctx, d.wake, decodeTime.Sub(now))
			} else if roundTime.After(now) {
				timing.WaitForSignalOrTimeout(d.ctx, d.wake, roundTime.Sub(now))
				timeout := d.getStallTimeout()
				d.withLock(func(p *progress) { p.postponeRound(roundTime, time.Now(), timeout) })
			} else {
				d.runPullRound()
			}
		}
	}
}

// decodeBlock ends the download unless the cells do not suffice or the encoding is incorrect.
func (d *Download) decodeBlock() {
	d.table.Runtime.RecordStage("decodable", d.header.Height)
	slots := d.table.speculativeSlots
	d.withLock(func(p *progress) {
		if p.resume(); p.hasEnoughRows() || d.savedRows.Load() != nil {
			p.beginDecoding()
			slots = d.table.decodeSlots
		}
	})
	d.restoreSavedRows()
	if slots.Acquire(d.ctx, 1) != nil {
		return
	}
	start := time.Now()
	block, err := d.runDecoder()
	slots.Release(1)
	if err != nil {
		d.handleDecodeError(err)
		d.withLock(func(p *progress) { p.failDecoding(start, time.Now()) })
		return
	}
	d.table.Runtime.ObserveStage("disperse", start.Sub(d.creationTime))
	d.table.Runtime.ObserveStage("verify", time.Since(start))
	d.table.stall.recordBroadcast(d.getProgress())
	d.isAccepted = d.table.OnBlock(block) == nil
}

// runDecoder caches the block before it unlocks the decoder, so a peer that pulls rows always finds one of the two.
func (d *Download) runDecoder() (*blockcache.Block, error) {
	d.decoderMutex.Lock()
	defer d.decoderMutex.Unlock()
	d.withLock(func(p *progress) { p.decodedVersion = p.version })
	d.releaseSavedRows()
	extended, err := d.decodeLocked()
	if err != nil {
		return nil, err
	}
	if _, found := d.table.Ledger.Get(d.hash); !found && d.IsProvisional() {
		extended.Release()
		d.cancel()
		return nil, errHeaderNotStored
	}
	block := d.table.Cache.AddBlock(d.header, extended, false)
	d.withLock(func(p *progress) { p.state = stateVerified })
	d.cancel()
	d.releaseDecoderLocked()
	return block, nil
}

// handleDecodeError reports an incorrect encoding, and ignores any other error.
func (d *Download) handleDecodeError(err error) {
	fraud, hasProof := errors.AsType[*square.FraudError](err)
	if errors.Is(err, square.ErrUnprovable) || hasProof && !square.IsCompactProofSize(len(fraud.Proof)) {
		isFirst := !d.IsMisencoded()
		d.withLock((*progress).markMisencoded)
		d.table.OnMisencoded(d, isFirst)
	}
	if hasProof {
		d.table.OnFraud(d.header, fraud)
	}
}

// checkQueuedBlock decodes a block with K rows whose reserved tokens are not due yet, and admits it if it is mis-encoded.
// A valid block keeps waiting. The reservation bounds this work, and the decoder retains the result for decodeBlock.
func (d *Download) checkQueuedBlock() (isChecked bool) {
	hasRows := d.getProgress().hasEnoughRows() || d.savedRows.Load() != nil
	if !hasRows || !d.table.Limiter.HasReservation(d.hash) || d.table.speculativeSlots.Acquire(d.ctx, 1) != nil {
		return false
	}
	defer d.table.speculativeSlots.Release(1)
	d.restoreSavedRows()
	d.decoderMutex.Lock()
	defer d.decoderMutex.Unlock()
	if !d.getProgress().hasEnoughRows() {
		return false // The decoder was evicted meanwhile.
	}
	extended, err := d.decodeLocked()
	if err == nil {
		extended.Release()
	} else if errors.Is(err, square.ErrUnprovable) || errors.As(err, new(*square.FraudError)) {
		d.table.Limiter.AdmitReservedBlock(d.hash)
	}
	return true
}
