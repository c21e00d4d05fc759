package dispersal

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// probesPerRole storage nodes, and as many relays, are probed in a pull round.
	probesPerRole = 3
	probeTimeout  = 3 * time.Second
	pullTimeout   = 10 * time.Second
	// pullSpread is the least number of requests into which K rows are divided.
	pullSpread = 8
	// minClaimDuration is the least time before another peer is asked for rows
	// that were already requested.
	minClaimDuration = 300 * time.Millisecond
)

func (r *Replica) startPulls(d *download, peers []roster.NodeID) {
	for _, peer := range peers {
		r.startTask(func() { r.pullFromPeer(d, peer) })
	}
}

// pullFromPeer asks what peer holds before it claims rows, so a paused peer
// delays nothing.
func (r *Replica) pullFromPeer(d *download, peer roster.NodeID) {
	reply, err := r.sendRequest(d.ctx, probeTimeout, peer, KindGetHoldings, EncodeHash(d.hash), maxHoldingsSize)
	if err != nil {
		return
	}
	holdings, err := decodeHoldings(reply)
	if err != nil {
		r.runtime.CountDrop("invalid_reply")
		return
	}
	if holdings == (Holdings{}) {
		d.updateState(func() { d.emptyProbeCount++ })
		return
	}
	if !r.admitDownload(d) {
		return
	}
	if holdings.HasShards {
		d.updateState(func() { d.hasStoredShards = true })
	}
	rowLimit := min(d.geometry.K/pullSpread, MaxBodySize/d.geometry.EncodedHalfRowSize())
	stallTimeout := r.downloads.stall.getTimeout(d.geometry.BlockLength)
	state := d.getProgress()
	isComplete := holdings.Complete || state.isDisputed && !state.isMisencoded && holdings.Rows.Count() >= d.geometry.K
	for hasDelivered := false; d.canPull(isComplete, stallTimeout); hasDelivered = true {
		expiry := time.Now().Add(max(minClaimDuration, 2*stallTimeout))
		rowIndices, retryTime := d.claimRows(&holdings.Rows, rowLimit, expiry)
		if len(rowIndices) == 0 {
			// A peer that has delivered takes over the claims of slower ones.
			if !hasDelivered || retryTime.IsZero() || !timing.Sleep(d.ctx, time.Until(retryTime)) {
				return
			}
		} else if r.pullRows(d, peer, rowIndices) != nil {
			d.releaseClaims(rowIndices, expiry)
			return
		}
	}
}

// pullRows fails unless peer returns exactly the rows of rowIndices, in order.
func (r *Replica) pullRows(d *download, peer roster.NodeID, rowIndices []int) error {
	var requested RowSet
	for _, rowIndex := range rowIndices {
		requested.Add(rowIndex)
	}
	reply, err := r.sendRequest(d.ctx, pullTimeout, peer, KindGetRows, EncodeRowSelection(d.hash, &requested), len(rowIndices)*d.geometry.EncodedHalfRowSize())
	if err != nil {
		return err
	}
	r.metrics.pulledBytes.Add(float64(len(reply)))
	rows, _, err := decodeRows(d.geometry, reply)
	if err != nil {
		return err
	}
	if !slices.EqualFunc(rows, rowIndices, func(row square.HalfRow, rowIndex int) bool { return row.Row == rowIndex }) {
		return fmt.Errorf("reply with %d rows does not match the %d requested", len(rows), len(rowIndices))
	}
	for _, row := range rows {
		if !d.needsRow(row.Row) {
			continue
		}
		if err := r.addRow(d, row, deliveryPull); err != nil {
			r.countDataError(d, err)
			return err
		}
	}
	return nil
}

func (r *Replica) serveHoldings(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
	hash, err := DecodeHash(payload)
	if err != nil {
		return nil, err
	}
	var holdings Holdings
	if d := r.downloads.getDownload(hash); d != nil {
		holdings.Rows = d.getHeldRows()
	}
	if block := r.cache.getBlock(hash); block != nil {
		holdings = Holdings{Complete: true}
		for rowIndex := range block.header.Commitment.Geometry().K {
			holdings.Rows.Add(rowIndex)
		}
	} else if record, found := r.ledger.Get(hash); found {
		holdings.HasShards = r.source.GetHeldShards(record.Header) != 0
	}
	return holdings.Encode(), nil
}

// serveRows returns the requested rows that this node holds, up to MaxBodySize.
func (r *Replica) serveRows(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
	hash, requested, err := DecodeRowSelection(payload)
	if err != nil {
		return nil, err
	}
	if d := r.downloads.getDownload(hash); d != nil {
		d.decoderMutex.RLock()
		defer d.decoderMutex.RUnlock()
		if d.decoder != nil {
			return encodeRowReply(d.geometry, &requested, d.decoder.GetHalfRow), nil
		}
	}
	block := r.cache.getBlock(hash)
	if block == nil {
		return nil, nil
	}
	geometry := block.header.Commitment.Geometry()
	var data []byte
	return encodeRowReply(geometry, &requested, func(rowIndex int) (square.HalfRow, bool) {
		if rowIndex >= geometry.K {
			return square.HalfRow{}, false
		}
		data, err = block.appendSystematicRows(data[:0], rowIndex, 1)
		return square.HalfRow{Row: rowIndex, Data: data, Proof: block.roots.ProveRow(rowIndex)}, err == nil
	}), nil
}

func encodeRowReply(geometry square.Geometry, requested *RowSet, getRow func(rowIndex int) (square.HalfRow, bool)) []byte {
	rowSize := geometry.EncodedHalfRowSize()
	reply := make([]byte, 0, min(requested.Count(), MaxBodySize/rowSize)*rowSize)
	for rowIndex := 0; rowIndex < geometry.Width() && len(reply) < cap(reply); rowIndex++ {
		if !requested.Has(rowIndex) {
			continue
		}
		if row, found := getRow(rowIndex); found {
			reply = row.Append(reply)
		}
	}
	return reply
}
