package download

import (
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/broadcast"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// probesPerRole storage nodes, and as many relays, are probed in a pull round.
	probesPerRole = 3
	probeTimeout  = 3 * time.Second
	pullTimeout   = 10 * time.Second
	// pullSpread is the least number of requests into which K rows are divided.
	pullSpread = 8
	// minClaimDuration is the least time before another peer is asked for rows that were already requested.
	minClaimDuration = 300 * time.Millisecond
)

// pullSources is what a download knows about its peers. Download.mutex guards it.
type pullSources struct {
	newHolders    []roster.NodeID // announced the block and were not probed since
	knownHolders  []roster.NodeID
	claimExpiries map[int]time.Time // by row index: a pull worker is fetching the row
	// hasStoredShards means that a peer which was probed since the last Events.OnUnavailable has shards on disk.
	hasStoredShards bool
}

// isProbablyLost reports whether no broadcast is expected and no peer has shown any data.
func (d *Download) isProbablyLost(p *progress) bool {
	if p.rounds.emptyProbeCount == 0 || d.getCharge() != chargePending {
		return false
	}
	record, _ := d.table.Ledger.Get(d.hash)
	return record.Certificate != nil || record.ShardRoots == nil
}

// runPullRound reports the stall to the producer and probes a sample of peers.
// It does not wait for them, so each round hedges the earlier ones.
func (d *Download) runPullRound() {
	t, now, timeout := d.table, time.Now(), d.getStallTimeout()
	record, found := t.Ledger.Get(d.hash)
	if !found && !d.canContinueWithoutRecord(now) || record.Rejected {
		d.cancel()
		return
	}
	var current round
	var hasHolders bool
	d.withLock(func(p *progress) { current, hasHolders = p.beginRound(now, timeout), len(d.sources.knownHolders) > 0 })
	p := d.getProgress()
	if current.isReportDue && t.Runtime.Self.Role == roster.RoleStorage && record.Certificate == nil {
		t.Peers.SendControl(t.Peers.Producers, dispersalproto.KindStallReport, dispersalproto.EncodeRowSelection(d.hash, &p.heldRows))
	}
	probeCount := probesPerRole
	if current.isUnavailable { // Anti-entropy also finds a peer that obtains the block.
		probeCount = 1
	}
	if isBackground := current.isUnlikely || !p.hasData() && record.Certificate == nil && !hasHolders; isBackground && !t.backgroundRounds.Allow() {
		t.Runtime.CountDrop("pull_rate_limit")
		d.withLock(func(p *progress) { p.rounds.emptyProbeCount += probeCount })
	} else if !p.hasEnoughRows() {
		t.metrics.pullRounds.Inc()
		d.startPulls(t.Peers.SampleEachRole(probeCount))
	}
	if current.isUnavailable && found {
		d.reportUnavailable(record)
	} else if current.isUnavailable && p.isMisencoded() {
		d.sendMisencodedRow()
	}
}

// canContinueWithoutRecord keeps a mis-encoded block for as long as a record would, because servers that return need its rows to vote.
func (d *Download) canContinueWithoutRecord(now time.Time) bool {
	p := d.getProgress()
	return d.IsProvisional() && (!p.isIdle(now) || p.isMisencoded() && now.Sub(p.lastData) <= d.table.Runtime.Network.Retention)
}

func (d *Download) reportUnavailable(record ledger.Record) {
	if !timing.IsClosed(d.unavailable) {
		close(d.unavailable)
	}
	var hasStoredShards bool
	d.withLock(func(*progress) { hasStoredShards, d.sources.hasStoredShards = d.sources.hasStoredShards, false })
	d.table.OnUnavailable(d.ctx, record, hasStoredShards)
}

// sendMisencodedRow gives one relay a row of a mis-encoded block that no inventory lists. If all relays
// have missed or lost the block, that one pulls the other rows, and its requests for votes inform the rest.
func (d *Download) sendMisencodedRow() {
	if row, peers := d.EncodeRows(1), d.table.Peers; row != nil {
		prefix := dispersalproto.BlockPrefix{Header: d.header, Flags: dispersalproto.RowsRepair}
		broadcast.NewRowMessages(prefix, [][]byte{row}).Send(d.table.Runtime, peers.SampleConnected(peers.Relays, 1)...)
	}
}

func (d *Download) probeNewHolders() {
	var holders []roster.NodeID
	d.withLock(func(p *progress) {
		if p.isPulling() {
			holders, d.sources.newHolders = d.sources.newHolders, nil
		}
	})
	d.startPulls(holders)
}

func (d *Download) startPulls(peers []roster.NodeID) {
	for _, peer := range peers {
		d.table.Tasks.Go(func() { d.pullFromPeer(peer) })
	}
}

// probePeer returns false unless peer holds a part of the block, which this node may take.
func (d *Download) probePeer(peer roster.NodeID) (holdings dispersalproto.Holdings, isUseful bool) {
	reply, err := d.table.Peers.SendRequest(d.ctx, probeTimeout, peer, dispersalproto.KindGetHoldings, dispersalproto.EncodeHash(d.hash), dispersalproto.MaxHoldingsSize)
	if err != nil {
		return holdings, false
	}
	if holdings, err = dispersalproto.DecodeHoldings(reply); err != nil {
		d.table.Runtime.CountDrop("invalid_reply")
		return holdings, false
	}
	if !holdings.Complete && !holdings.HasShards && holdings.Rows.Count() == 0 {
		d.update(func(p *progress) { p.rounds.emptyProbeCount++ })
		return holdings, false
	}
	return holdings, d.admitData()
}

// pullFromPeer asks what peer holds before it claims rows, so a paused peer delays nothing.
func (d *Download) pullFromPeer(peer roster.NodeID) {
	holdings, isUseful := d.probePeer(peer)
	if !isUseful {
		return
	}
	isComplete, timeout := holdings.Complete, d.getStallTimeout()
	d.withLock(func(p *progress) {
		d.sources.hasStoredShards = d.sources.hasStoredShards || holdings.HasShards
		isComplete = isComplete || p.isDisputed && !p.isMisencoded() && holdings.Rows.Count() >= d.geometry.K
	})
	rowLimit := min(d.geometry.K/pullSpread, dispersalproto.MaxBodySize/d.geometry.EncodedHalfRowSize())
	for hasDelivered := false; d.canPullNow(isComplete, timeout); hasDelivered = true {
		if !hasDelivered {
			d.addPaddingRows(holdings.PaddingProof, deliveryPull)
		}
		now := time.Now()
		expiry := now.Add(max(minClaimDuration, 2*timeout))
		rowIndices, retryTime := d.claimRows(&holdings.Rows, rowLimit, now, expiry)
		if len(rowIndices) == 0 {
			// A peer that has delivered takes over the claims of slower ones.
			if !hasDelivered || retryTime.IsZero() || !timing.Sleep(d.ctx, retryTime.Sub(now)) {
				return
			}
		} else if d.pullRows(peer, rowIndices) != nil {
			d.releaseClaims(rowIndices, expiry)
			return
		}
	}
}

func (d *Download) canPullNow(isPeerComplete bool, timeout time.Duration) bool {
	p, now := d.getProgress(), time.Now()
	return p.canPull(isPeerComplete, now, timeout) && !now.Before(p.getResumedStallTime(d.table.decoders.getActivity(d, p.start, now), timeout))
}

// pullRows fails unless peer returns exactly the rows of rowIndices, in order.
func (d *Download) pullRows(peer roster.NodeID, rowIndices []int) error {
	var requested dispersalproto.RowSet
	for _, rowIndex := range rowIndices {
		requested.Add(rowIndex)
	}
	payload, replySize := dispersalproto.EncodeRowSelection(d.hash, &requested), len(rowIndices)*d.geometry.EncodedHalfRowSize()
	reply, err := d.table.Peers.SendRequest(d.ctx, pullTimeout, peer, dispersalproto.KindGetRows, payload, replySize)
	if err != nil {
		return err
	}
	d.table.metrics.pulledBytes.Add(float64(len(reply)))
	rows, _, err := dispersalproto.DecodeRows(d.geometry, reply)
	if err == nil && !slices.EqualFunc(rows, rowIndices, func(row square.HalfRow, rowIndex int) bool { return row.Row == rowIndex }) {
		err = fmt.Errorf("reply with %d rows does not match the %d requested", len(rows), len(rowIndices))
	}
	for index := 0; index < len(rows) && err == nil; index++ {
		err = d.addNeededRow(rows[index], deliveryPull)
	}
	return err
}

// claimRows reserves, until expiry, up to limit of the offered rows that are
// still needed for decoding and that no other pull worker is fetching. If it
// reserves none, retryTime is when another worker's claim expires, or zero.
func (d *Download) claimRows(offered *dispersalproto.RowSet, limit int, now, expiry time.Time) (rowIndices []int, retryTime time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.sources.claimExpiries == nil {
		d.sources.claimExpiries = map[int]time.Time{}
	}
	claims, heldRows := d.sources.claimExpiries, &d.progress.heldRows
	for rowIndex, claimExpiry := range claims {
		if heldRows.Has(rowIndex) || !claimExpiry.After(now) {
			delete(claims, rowIndex)
		} else if retryTime.IsZero() || claimExpiry.Before(retryTime) {
			retryTime = claimExpiry
		}
	}
	limit = min(limit, d.geometry.K-d.progress.rowCount-len(claims))
	for rowIndex := 0; rowIndex < d.geometry.Width() && len(rowIndices) < limit; rowIndex++ {
		if _, isClaimed := claims[rowIndex]; !isClaimed && offered.Has(rowIndex) && !heldRows.Has(rowIndex) {
			claims[rowIndex] = expiry
			rowIndices = append(rowIndices, rowIndex)
		}
	}
	return rowIndices, retryTime
}

// releaseClaims removes the claims that claimRows made with this expiry.
func (d *Download) releaseClaims(rowIndices []int, expiry time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, rowIndex := range rowIndices {
		if d.sources.claimExpiries[rowIndex].Equal(expiry) {
			delete(d.sources.claimExpiries, rowIndex)
		}
	}
}
