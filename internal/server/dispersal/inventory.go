package dispersal

import (
	"context"
	"math"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// tipHeightCount is the number of heights below the head that belong to the tip.
	tipHeightCount = 16
	// pageHeightCount is the number of heights in one request for history.
	pageHeightCount = 256
)

// getInventoryDelay returns how long a request to peer and its reply may wait for the writes of other frames.
func (r *Replica) getInventoryDelay(peer roster.NodeID, isPeriodic bool) time.Duration {
	if isPeriodic && r.peers.IsRelayLink(peer) {
		return 2 * transport.MaxDeferral
	}
	return 0
}

func (r *Replica) requestInventory(ctx context.Context, peer roster.NodeID, heights dispersalproto.HeightRange, isPeriodic bool) ([]byte, error) {
	delay := r.getInventoryDelay(peer, isPeriodic)
	if delay > 0 {
		ctx = transport.WithDeferral(ctx)
	}
	return r.peers.SendRequest(ctx, syncTimeout+delay, peer, dispersalproto.KindGetInventory, heights.Encode(), dispersalproto.MaxInventorySize)
}

// serveInventory answers before Ready too, or a new network could never start.
func (r *Replica) serveInventory(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
	heights, err := dispersalproto.DecodeHeightRange(payload)
	if err != nil {
		return nil, err
	}
	wasCurrent, head := r.isCurrent(), r.ledger.Head()
	inventory := dispersalproto.Inventory{Head: head}
	if heights == (dispersalproto.HeightRange{}) {
		heights = dispersalproto.HeightRange{First: head - min(head, tipHeightCount), Last: math.MaxUint64}
		inventory.PrunedHeight, inventory.Summaries = r.listTip(heights)
	} else {
		inventory.PrunedHeight, inventory.Summaries = r.ledger.GetAdmissionFloor(), r.ledger.ListSummaries(heights.First, heights.Last, dispersalproto.MaxInventoryCount)
	}
	inventory.PreviousHeight = r.ledger.FindHeightBelow(heights.First)
	inventory.IsCurrent = wasCurrent && r.isCurrent() // The reads above may have met an I/O error.
	return inventory.Encode(), nil
}

func (r *Replica) serveRecords(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
	hashes, err := dispersalproto.DecodeHashList(payload)
	if err != nil {
		return nil, err
	}
	var records []ledger.Record
	for _, hash := range hashes {
		if record, found := r.ledger.Get(hash); found {
			records = append(records, dispersalproto.SelectProvableFields(record))
		} else if d := r.downloads.Get(hash); d != nil && d.IsMisencoded() {
			records = append(records, ledger.Record{Header: d.Header()}) // A peer needs it for its rejection vote.
		}
	}
	return wire.AppendList(nil, records, ledger.Record.Append), nil
}
