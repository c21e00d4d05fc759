package headersync

import (
	"context"
	"math"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// TipHeightCount is the number of heights below the head that belong to the tip.
	TipHeightCount = 16
	// PageHeightCount is the number of heights in one request for history.
	PageHeightCount = 256
)

// CatchUpTip selects the tip for a server that is catching up.
var CatchUpTip = dispersalproto.HeightRange{First: math.MaxUint64}

// CountServedCatchUps returns a number that rises before this server lists its tip for one that is catching up.
func (s *Syncer) CountServedCatchUps() uint64 { return s.servedCatchUpCount.Load() }

// getInventoryDelay returns how long a request to peer and its reply may wait for the writes of other frames.
func (s *Syncer) getInventoryDelay(peer roster.NodeID, isPeriodic bool) time.Duration {
	if isPeriodic && s.Peers.IsRelayLink(peer) {
		return 2 * transport.MaxDeferral
	}
	return 0
}

func (s *Syncer) requestInventory(ctx context.Context, peer roster.NodeID, heights dispersalproto.HeightRange, isPeriodic bool) ([]byte, error) {
	delay := s.getInventoryDelay(peer, isPeriodic)
	if delay > 0 {
		ctx = transport.WithDeferral(ctx)
	}
	if heights == (dispersalproto.HeightRange{}) && !isPeriodic && !s.IsCurrent() {
		heights = CatchUpTip
	}
	return s.Peers.SendRequest(ctx, RequestTimeout+delay, peer, dispersalproto.KindGetInventory, heights.Encode(), dispersalproto.MaxInventorySize)
}

// serveInventory answers before Ready too, or a new network could never start.
func (s *Syncer) serveInventory(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
	heights, err := dispersalproto.DecodeHeightRange(payload)
	if err != nil {
		return nil, err
	}
	if heights == CatchUpTip {
		s.servedCatchUpCount.Add(1)
		heights = dispersalproto.HeightRange{}
	}
	wasCurrent, unsyncedHeight, head := s.IsCurrent(), s.GetUnsyncedHeight(), s.Ledger.Head()
	inventory := dispersalproto.Inventory{Head: head}
	isTip := heights == dispersalproto.HeightRange{}
	if isTip {
		heights = dispersalproto.HeightRange{First: head - min(head, TipHeightCount), Last: math.MaxUint64}
		inventory.PrunedHeight, inventory.Summaries = s.listTip(heights)
	} else {
		inventory.PrunedHeight, inventory.Summaries = s.Ledger.GetAdmissionFloor(), s.Ledger.ListSummaries(heights.First, heights.Last, dispersalproto.MaxInventoryCount)
	}
	inventory.PreviousHeight = s.Ledger.FindHeightBelow(heights.First)
	isSynced := isTip || inventory.PreviousHeight >= unsyncedHeight
	inventory.IsCurrent = wasCurrent && isSynced && s.IsCurrent() // The reads above may have met an I/O error.
	return inventory.Encode(), nil
}
