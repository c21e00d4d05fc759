package download

import (
	"context"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/square"
)

func (t *Table) serveHoldings(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
	hash, err := dispersalproto.DecodeHash(payload)
	if err != nil {
		return nil, err
	}
	var holdings dispersalproto.Holdings
	if d := t.Get(hash); d != nil {
		holdings.Rows = d.getProgress().heldRows
	}
	if block := t.Cache.GetBlock(hash); block != nil {
		geometry := block.Header.Commitment.Geometry()
		holdings = dispersalproto.Holdings{Complete: true, PaddingProof: block.Roots.ProvePadding(geometry)}
		for rowIndex := range geometry.K {
			holdings.Rows.Add(rowIndex)
		}
	} else if record, found := t.Ledger.Get(hash); found {
		holdings.HasShards = t.HasShards(record.Header)
	}
	return holdings.Encode(), nil
}

// serveRows returns the requested rows that this node holds, up to dispersalproto.MaxBodySize.
func (t *Table) serveRows(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
	hash, requested, err := dispersalproto.DecodeRowSelection(payload)
	if err != nil {
		return nil, err
	}
	if d := t.Get(hash); d != nil {
		d.decoderMutex.RLock()
		defer d.decoderMutex.RUnlock()
		if d.decoder != nil {
			return encodeRowReply(d.geometry, &requested, d.decoder.GetHalfRow), nil
		}
	}
	block := t.Cache.GetBlock(hash)
	if block == nil {
		return nil, nil
	}
	geometry := block.Header.Commitment.Geometry()
	var data []byte
	return encodeRowReply(geometry, &requested, func(rowIndex int) (square.HalfRow, bool) {
		if rowIndex >= geometry.K {
			return square.HalfRow{}, false
		}
		data, err = block.AppendSystematicRows(data[:0], rowIndex, 1)
		return square.HalfRow{Row: rowIndex, Data: data, Proof: block.Roots.ProveRow(rowIndex)}, err == nil
	}), nil
}

func encodeRowReply(geometry square.Geometry, requested *dispersalproto.RowSet, getRow func(rowIndex int) (square.HalfRow, bool)) []byte {
	rowSize := geometry.EncodedHalfRowSize()
	reply := make([]byte, 0, min(requested.Count(), dispersalproto.MaxBodySize/rowSize)*rowSize)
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
