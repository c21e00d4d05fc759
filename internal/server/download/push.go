package download

import (
	"bytes"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/forwarding"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

// maxForwardedShares is the number of row shares that a storage node forwards
// per block: its own, and those of repair rounds.
const maxForwardedShares = 6

// newPushHandler returns the handler of a message that carries block data.
// Invalid data is dropped without closing the link: the producer's link carries
// the valid rows of a mis-encoded block too, and they prove the fraud.
func (t *Table) newPushHandler(addData func(*Download, roster.NodeID, dispersalproto.BlockMessage) error) transport.MessageHandler {
	return func(from roster.NodeID, payload []byte) error {
		message, err := dispersalproto.DecodeBlockMessage(payload)
		if err != nil {
			return err
		}
		d := t.Get(message.Header.Hash())
		if d == nil {
			d, err = t.AdmitPush(from, message.BlockPrefix)
		}
		if d == nil || d.ctx.Err() != nil || !d.admitData() {
			return err
		}
		return addData(d, from, message)
	}
}

func (d *Download) addPushedRows(from roster.NodeID, message dispersalproto.BlockMessage) error {
	rows, encodedRows, err := dispersalproto.DecodeRows(d.geometry, message.Body)
	if err != nil {
		return err
	}
	d.withLock(func(p *progress) { p.restartIfUnavailable(stateReceiving, time.Now()) })
	source, isAssigned := deliveryForwarded, message.Flags&dispersalproto.RowsAssigned != 0 && d.table.Runtime.Self.Role == roster.RoleStorage
	if message.Flags&dispersalproto.RowsRepair != 0 {
		source = deliveryRepair
		d.markIfRepublished()
	} else if isAssigned {
		source = deliveryAssigned
	}
	if isAssigned {
		d.forwardRows(from, message.BlockPrefix, rows, encodedRows)
	}
	d.addPaddingRows(message.PaddingProof, source)
	for _, row := range rows {
		_ = d.addNeededRow(row, source)
	}
	return nil
}

// forwardRows queues the valid ones of rows for every server. It needs no decoder, so it never waits for memory.
func (d *Download) forwardRows(from roster.NodeID, prefix dispersalproto.BlockPrefix, rows []square.HalfRow, encodedRows [][]byte) {
	var forwarded [][]byte
	for index, row := range rows {
		if row.Verify(d.header.Commitment) == nil && d.reserveForwarding(row.Row) {
			forwarded = append(forwarded, bytes.Clone(encodedRows[index]))
		}
	}
	if len(forwarded) == 0 {
		return
	}
	var announcement []byte
	if prefix.Flags&dispersalproto.RowsAnnounced != 0 && from.Role == roster.RoleProducer {
		if record, found := d.table.Ledger.Get(d.hash); found {
			announcement = dispersalproto.EncodeRecord(record)
		}
	}
	prefix.Flags &= dispersalproto.RowsRepair
	d.table.forwarder.Add(forwarding.Batch{Prefix: prefix, Rows: forwarded, Announcement: announcement, BlockTime: d.creationTime, IsRecovered: d.isRepublished.Load()})
}

// reserveForwarding reports whether this node should forward a verified row.
// It bounds the traffic that a peer can cause by assigning rows.
func (d *Download) reserveForwarding(rowIndex int) bool {
	quorum := d.table.Runtime.Network.Quorum()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.forwardedRows.Has(rowIndex) {
		return false
	}
	if d.forwardedRows.Count() >= maxForwardedShares*((d.geometry.K+quorum-1)/quorum) {
		d.table.Runtime.CountDrop("forwarding_limit")
		return false
	}
	d.forwardedRows.Add(rowIndex)
	return true
}

func (d *Download) addPushedCells(_ roster.NodeID, message dispersalproto.BlockMessage) error {
	encodedCells, err := dispersalproto.SplitBody(message.Body, d.geometry.ProvenCellSize())
	if err != nil || len(encodedCells) == 0 || d.getProgress().state >= stateDecoding {
		return err
	}
	d.countInvalidData(d.useDecoder(func(decoder *square.Decoder) (lastError error) {
		addedCount := 0
		for _, encoded := range encodedCells {
			cell, err := square.DecodeProvenCell(d.geometry, encoded)
			if err == nil {
				err = decoder.AddCell(cell)
			}
			if err != nil {
				lastError = err
			} else {
				addedCount++
			}
		}
		d.update(func(p *progress) { p.addCells(addedCount, time.Now()) })
		return lastError
	}))
	return nil
}

func (d *Download) addPushedRootList(_ roster.NodeID, message dispersalproto.BlockMessage) error {
	roots, err := square.DecodeRootList(d.geometry, message.Body)
	if err != nil {
		return err
	}
	if err := roots.Verify(d.header.Commitment); err != nil {
		d.countInvalidData(err)
		return nil
	}
	d.update(func(p *progress) {
		if d.roots == nil {
			d.roots = roots
			p.version++
		}
	})
	return nil
}
