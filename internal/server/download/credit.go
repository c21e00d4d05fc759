package download

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/transport"
)

// relayCredit is what a relay has told each producer on the current link, which starts with credit.
type relayCredit struct {
	mutex       sync.Mutex
	isWithdrawn [roster.MaxProducerCount]bool
	// unsampledBytes counts the certified blocks whose download has ended, but whose samples are still queued.
	unsampledBytes atomic.Int64
}

// SetUnsampledBytes counts the padded length of certified blocks toward the backlog, although Events.OnBlock has returned.
func (t *Table) SetUnsampledBytes(size int) {
	if t.credit.unsampledBytes.Swap(int64(size)) != int64(size) {
		t.UpdateCredit()
	}
}

// UpdateCredit tells the producers when a relay's backlog crosses half of the window. Call it after each new
// storage certificate. A relay that keeps up sends nothing, and the certificate returns a storage node's credit.
func (t *Table) UpdateCredit() {
	if !t.servesSamples() {
		return
	}
	t.credit.mutex.Lock()
	defer t.credit.mutex.Unlock()
	hasCredit := t.hasCredit()
	for _, producer := range t.Peers.Producers {
		if hasCredit == t.credit.isWithdrawn[producer.Index] &&
			t.Runtime.Mesh.Send(producer, dispersalproto.KindRelayCredit, transport.PriorityHigh, dispersalproto.EncodeRelayCredit(hasCredit)) {
			t.credit.isWithdrawn[producer.Index] = !hasCredit
		}
	}
}

// hasCredit counts the certified blocks that only this node's speed delays. A stalled block may never arrive, and a recovered one delays no other.
// Half of the window is enough work to last until the rows of the next block arrive.
func (t *Table) hasCredit() bool {
	downloads := slices.DeleteFunc(t.listDownloads(), func(d *Download) bool {
		p := d.getProgress()
		return p.isPulling() || p.state == stateQueued || d.origin != originRecord || d.isRepublished.Load()
	})
	backlogBytes := int(t.credit.unsampledBytes.Load())
	for _, d := range downloads {
		if record, _ := t.Ledger.Get(d.hash); record.Certificate != nil {
			backlogBytes += d.geometry.QuadrantSize()
		}
	}
	return backlogBytes <= t.decoders.account.GetSize()/2
}

func (t *Table) handleLinkChange(peer roster.NodeID, _ bool) {
	if peer.Role == roster.RoleProducer {
		t.credit.mutex.Lock()
		defer t.credit.mutex.Unlock()
		t.credit.isWithdrawn[peer.Index] = false
	}
}
