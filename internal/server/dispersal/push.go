package dispersal

import (
	"bytes"
	"errors"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

// maxForwardedShares is the number of row shares that a storage node forwards
// per block: its own, and those of repair rounds.
const maxForwardedShares = 6

// newPushHandler returns the handler of a message that carries block data.
// Invalid data is dropped without closing the link: the producer's link carries
// the valid rows of a mis-encoded block too, and they prove the fraud.
func (r *Replica) newPushHandler(addData func(*download, BlockMessage) error) transport.MessageHandler {
	return func(from roster.NodeID, payload []byte) error {
		message, err := DecodeBlockMessage(payload)
		if err != nil {
			return err
		}
		d := r.downloads.getDownload(message.Header.Hash())
		if d == nil {
			record, _, err := r.storeCandidate(candidate{record: ledger.Record{Header: message.Header}, origin: originData, fromProducer: from == producerID})
			switch {
			case err != nil:
				if d, err = r.startProvisionalDownload(message.Header, err); d == nil {
					return err
				}
			case record.Verified && record.Certificate != nil && message.Flags&RowsRepair == 0:
				return nil
			default:
				d = r.startDownload(record)
			}
		}
		if d == nil || d.ctx.Err() != nil || !r.admitDownload(d) {
			return nil
		}
		return addData(d, message)
	}
}

func (r *Replica) countDataError(d *download, err error) {
	if !errors.Is(err, errNoDecoder) {
		r.runtime.CountDrop("invalid_block_data")
	} else if d.ctx.Err() == nil {
		r.runtime.CountDrop("decoder_limit")
	}
}

// decodeRows parses concatenated half-rows, and also returns their encodings.
// Both alias body.
func decodeRows(geometry square.Geometry, body []byte) ([]square.HalfRow, [][]byte, error) {
	encodedRows, err := splitBody(body, geometry.EncodedHalfRowSize())
	rows := make([]square.HalfRow, len(encodedRows))
	for index := 0; index < len(rows) && err == nil; index++ {
		rows[index], err = square.DecodeHalfRow(geometry, encodedRows[index])
	}
	return rows, encodedRows, err
}

func (r *Replica) addRow(d *download, row square.HalfRow, source delivery) error {
	return r.downloads.useDecoder(d, func(decoder *square.Decoder) error {
		err := decoder.AddHalfRow(row)
		if err == nil {
			d.recordRow(row.Row, source)
		} else {
			d.updateState(func() { d.hasInvalidRow = true })
		}
		return err
	})
}

func (r *Replica) addPushedRows(d *download, message BlockMessage) error {
	rows, encodedRows, err := decodeRows(d.geometry, message.Body)
	if err != nil {
		return err
	}
	isAssigned := message.Flags&RowsAssigned != 0 && r.runtime.Self.Role == roster.RoleStorage
	source := deliveryBroadcast
	if message.Flags&RowsRepair != 0 {
		source = deliveryRepair
	}
	var forwarded [][]byte
	for index, row := range rows {
		var err error
		if d.needsRow(row.Row) {
			err = r.addRow(d, row, source)
		} else if isAssigned {
			err = row.Verify(d.header.Commitment)
		}
		if err != nil {
			r.countDataError(d, err)
		} else if isAssigned && d.reserveForwarding(row.Row, maxForwardedShares*getRowShare(r.runtime.Network, d.geometry), r.runtime.CountDrop) {
			forwarded = append(forwarded, bytes.Clone(encodedRows[index]))
		}
	}
	if len(forwarded) > 0 {
		r.forwardRows(d.header, message.Flags&RowsRepair, forwarded)
	}
	return nil
}

// forwardRows serves relays first: they have three more hops to go, and are idle
// while storage nodes forward.
func (r *Replica) forwardRows(blockHeader header.Header, flags RowFlags, rows [][]byte) {
	recipients := r.peers.listConnected()
	slices.Reverse(recipients)
	sendRows(r.runtime, recipients, blockHeader, flags, rows)
}

func (r *Replica) addPushedCells(d *download, message BlockMessage) error {
	encodedCells, err := splitBody(message.Body, d.geometry.ProvenCellSize())
	if err != nil || d.getProgress().isSealed {
		return err
	}
	err = r.downloads.useDecoder(d, func(decoder *square.Decoder) (lastError error) {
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
		d.recordCells(addedCount)
		return lastError
	})
	if err != nil {
		r.countDataError(d, err)
	}
	return nil
}

func (r *Replica) addPushedRootList(d *download, message BlockMessage) error {
	roots, err := square.DecodeRootList(d.geometry, message.Body)
	if err != nil {
		return err
	}
	if err := roots.Verify(d.header.Commitment); err != nil {
		r.countDataError(d, err)
		return nil
	}
	d.updateState(func() {
		if d.roots == nil {
			d.roots = roots
			d.version++
		}
	})
	return nil
}
