package dispersal

import (
	"context"
	"encoding/binary"
	"math"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// tipHeightCount is the number of heights below the head that belong to the tip.
	tipHeightCount = 16
	// pageHeightCount is the number of heights in one request for history.
	pageHeightCount = 256

	maxInventoryCount    = 16 * pageHeightCount
	maxRecordsPerRequest = 64

	heightRangeSize   = 1 + 8 + 8
	summarySize       = 8 + len(header.Hash{}) + 1
	maxInventorySize  = 3*8 + 1 + 4 + maxInventoryCount*summarySize
	maxHashListSize   = 1 + 4 + maxRecordsPerRequest*len(header.Hash{})
	maxRecordListSize = 4 + maxRecordsPerRequest*ledger.MaxRecordSize
)

// HeightRange is the inclusive range of a KindGetInventory request. The zero
// value selects the receiver's tip: all heights from its head - 16.
type HeightRange struct{ First, Last uint64 }

// Encode returns the KindGetInventory payload.
func (h HeightRange) Encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{protocolVersion}, h.First), h.Last)
}

func decodeHeightRange(payload []byte) (HeightRange, error) {
	reader := newMessageReader(payload)
	heights := HeightRange{First: reader.ReadUint64(), Last: reader.ReadUint64()}
	return heights, reader.Finish()
}

// Inventory lists a server's records in one range of heights.
type Inventory struct {
	// Head is the server's highest certified height.
	Head uint64
	// PrunedHeight is the highest certified height that it has pruned, or 0. A tip lists every record up to it.
	PrunedHeight uint64
	// PreviousHeight is its highest height below the range with a record, or 0.
	PreviousHeight uint64
	// IsCurrent means that the server has run without a loss of records since it fetched those of a start quorum.
	IsCurrent bool
	// Summaries are in ascending order of height.
	Summaries []ledger.Summary
}

// Encode returns the reply to KindGetInventory.
func (i Inventory) Encode() []byte {
	var reply []byte
	for _, height := range []uint64{i.Head, i.PrunedHeight, i.PreviousHeight} {
		reply = binary.BigEndian.AppendUint64(reply, height)
	}
	return wire.AppendList(wire.AppendBool(reply, i.IsCurrent), i.Summaries, func(summary ledger.Summary, dst []byte) []byte {
		return append(appendHash(summary.Hash, binary.BigEndian.AppendUint64(dst, summary.Height)), byte(summary.Flags))
	})
}

func decodeInventory(reply []byte) (Inventory, error) {
	reader := wire.NewReader(reply)
	inventory := Inventory{Head: reader.ReadUint64(), PrunedHeight: reader.ReadUint64(), PreviousHeight: reader.ReadUint64()}
	inventory.IsCurrent = reader.ReadBool()
	inventory.Summaries = wire.ReadList(reader, summarySize, func(reader *wire.Reader) ledger.Summary {
		return ledger.Summary{Height: reader.ReadUint64(), Hash: reader.ReadHash(), Flags: ledger.Flags(reader.ReadUint8())}
	})
	return inventory, reader.Finish()
}

func appendHash(hash header.Hash, dst []byte) []byte { return append(dst, hash[:]...) }

func encodeHashList(hashes []header.Hash) []byte {
	return wire.AppendList([]byte{protocolVersion}, hashes, appendHash)
}

func decodeHashList(payload []byte) ([]header.Hash, error) {
	reader := newMessageReader(payload)
	hashes := wire.ReadList(reader, len(header.Hash{}), func(reader *wire.Reader) header.Hash { return reader.ReadHash() })
	return hashes, reader.Finish()
}

func decodeRecordList(reply []byte) ([]ledger.Record, error) {
	reader := wire.NewReader(reply)
	records := wire.ReadList(reader, header.MinSize+1, readPeerRecord)
	return records, reader.Finish()
}

// getInventoryDelay returns how long a request to peer and its reply may wait for the writes of other frames.
func (r *Replica) getInventoryDelay(peer roster.NodeID, isPeriodic bool) time.Duration {
	if isPeriodic && r.peers.isRelayLink(peer) {
		return 2 * transport.MaxDeferral
	}
	return 0
}

func (r *Replica) requestInventory(ctx context.Context, peer roster.NodeID, heights HeightRange, isPeriodic bool) ([]byte, error) {
	delay := r.getInventoryDelay(peer, isPeriodic)
	if delay > 0 {
		ctx = transport.WithDeferral(ctx)
	}
	return r.sendRequest(ctx, syncTimeout+delay, peer, KindGetInventory, heights.Encode(), maxInventorySize)
}

// serveInventory answers before Ready too, or a new network could never start.
func (r *Replica) serveInventory(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
	heights, err := decodeHeightRange(payload)
	if err != nil {
		return nil, err
	}
	wasCurrent, head := r.isCurrent(), r.ledger.Head()
	inventory := Inventory{Head: head}
	if heights == (HeightRange{}) {
		heights = HeightRange{First: head - min(head, tipHeightCount), Last: math.MaxUint64}
		inventory.PrunedHeight, inventory.Summaries = r.listTip(heights)
	} else {
		inventory.PrunedHeight, inventory.Summaries = r.ledger.GetAdmissionFloor(), r.ledger.ListSummaries(heights.First, heights.Last, maxInventoryCount)
	}
	inventory.PreviousHeight = r.ledger.FindHeightBelow(heights.First)
	inventory.IsCurrent = wasCurrent && r.isCurrent() // The reads above may have met an I/O error.
	return inventory.Encode(), nil
}

func (r *Replica) serveRecords(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
	hashes, err := decodeHashList(payload)
	if err != nil {
		return nil, err
	}
	var records []ledger.Record
	for _, hash := range hashes {
		if record, found := r.ledger.Get(hash); found {
			records = append(records, selectProvableFields(record))
		} else if d := r.downloads.getDownload(hash); d != nil && d.getProgress().isMisencoded {
			records = append(records, ledger.Record{Header: d.header}) // A peer needs it for its rejection vote.
		}
	}
	return wire.AppendList(nil, records, ledger.Record.Append), nil
}
