package download

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/broadcast"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/square"
)

// origin is what the ledger held about a block when its download started.
type origin uint8

const (
	originRecord origin = iota
	// originRepeated means that this node has verified the block before.
	originRepeated
	// originProvisional means that the ledger had no record.
	originProvisional
)

// charge is the answer of the rate limits to a block's first data.
type charge uint8

const (
	chargePending charge = iota
	chargeRefused
	chargeOrdinary
	// chargePriority means that the block is paced, or exempt from the rate limits.
	chargePriority
)

// Download collects one block. Link handlers and pull workers add data,
// and one goroutine (see run.go) decodes it and starts the pull rounds.
type Download struct {
	table        *Table
	header       header.Header
	hash         header.Hash
	geometry     square.Geometry
	origin       origin
	creationTime time.Time
	// initialReleasedBytes is decoderPool.releasedBytes at creationTime.
	initialReleasedBytes int64

	ctx         context.Context
	cancel      context.CancelFunc
	wake        chan struct{}
	unavailable chan struct{} // closed when pulling first fails
	done        chan struct{} // closed when the goroutine ends
	isAccepted  bool          // Events.OnBlock has succeeded; read after done

	chargeMutex  sync.Mutex // serializes admitData, so that a block is charged once
	countRefusal func()     // counts the first delay by a rate limit

	// creationSlot lets one goroutine wait for decoder memory, while the others wait for the slot.
	creationSlot chan struct{}
	// decoderMutex is held for reading to add or read rows, and for writing to
	// create, decode or release. It is taken before decoderPool.mutex.
	decoderMutex sync.RWMutex
	decoder      *square.Decoder // nil before the first data and after release
	// savedRows holds K encoded half-rows from the eviction of a queued block's decoder until the block is decoded.
	savedRows atomic.Pointer[[]byte]
	// isRepublished means that a server, not the producer, sends the block.
	isRepublished atomic.Bool

	mutex         sync.Mutex // taken last
	progress      progress
	charge        charge
	roots         *square.RootList // nil unless pushed
	forwardedRows dispersalproto.RowSet
	sources       pullSources
	buffer        rowBuffer
}

func newDownload(table *Table, blockHeader header.Header, source origin, now time.Time) *Download {
	network, geometry := table.Runtime.Network, blockHeader.Commitment.Geometry()
	d := &Download{
		table: table, header: blockHeader, hash: blockHeader.Hash(), geometry: geometry, origin: source, creationTime: now,
		wake: make(chan struct{}, 1), unavailable: make(chan struct{}), done: make(chan struct{}), creationSlot: make(chan struct{}, 1),
		initialReleasedBytes: table.decoders.releasedBytes.Load(),
		countRefusal:         sync.OnceFunc(func() { table.Runtime.CountDrop("block_rate_limit") }),
		progress:             newProgress(geometry, broadcast.NewPlan(network, geometry).CountGuaranteedRows(), now),
	}
	d.ctx, d.cancel = context.WithCancel(table.Tasks.Context())
	return d
}

// Header returns the block's header.
func (d *Download) Header() header.Header { return d.header }

// Context ends when the block is decoded or the download is cancelled.
func (d *Download) Context() context.Context { return d.ctx }

// IsProvisional reports whether the download began without a record in the ledger.
func (d *Download) IsProvisional() bool { return d.origin == originProvisional }

// IsMisencoded reports whether decoding has shown an incorrect encoding without a compact proof.
func (d *Download) IsMisencoded() bool { return d.getProgress().isMisencoded() }

// Wait returns true once the block is verified and Events.OnBlock has succeeded.
// It returns false once the download has failed to find the block, or ctx has ended.
func (d *Download) Wait(ctx context.Context) bool {
	select {
	case <-d.done:
		return d.isAccepted
	case <-d.unavailable:
	case <-d.table.Tasks.Context().Done():
	case <-ctx.Done():
	}
	return false
}

// ResetBackoff makes the pull rounds frequent again.
func (d *Download) ResetBackoff() { d.update(func(p *progress) { p.rounds.idleCount = 0 }) }

// MarkMissed starts pulling at once, because the broadcast is over.
func (d *Download) MarkMissed() { d.update((*progress).markStalled) }

// AddHolder records that peer claims to have the block. A peer counts once, so false claims cannot defeat the backoff.
func (d *Download) AddHolder(peer roster.NodeID) {
	d.update(func(*progress) {
		if s := &d.sources; !slices.Contains(s.knownHolders, peer) {
			s.knownHolders, s.newHolders = append(s.knownHolders, peer), append(s.newHolders, peer)
		}
	})
}

// AddDisputingPeer has peer probed once the broadcast has stalled, regardless of the backoff.
func (d *Download) AddDisputingPeer(peer roster.NodeID) {
	d.update(func(p *progress) {
		if p.isDisputed = true; !slices.Contains(d.sources.newHolders, peer) {
			d.sources.newHolders = append(d.sources.newHolders, peer)
		}
	})
}

// getProgress returns a copy.
func (d *Download) getProgress() *progress {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return new(d.progress)
}

// withLock calls use under the mutex.
func (d *Download) withLock(use func(*progress)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	use(&d.progress)
}

// update is withLock for a change that the download's goroutine must see.
func (d *Download) update(change func(*progress)) {
	d.withLock(change)
	timing.SendSignal(d.wake)
}

func (d *Download) getCharge() charge {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.charge
}

// admitData reports whether d may take block data. It is called with the first data, so a header without data takes no tokens.
func (d *Download) admitData() bool {
	d.chargeMutex.Lock()
	defer d.chargeMutex.Unlock()
	previous := d.getCharge()
	if previous > chargeRefused {
		return true
	}
	result := chargeOrdinary
	if isAdmitted, hasPriority := d.table.Limiter.AdmitData(d.header); hasPriority {
		result = chargePriority
	} else if !isAdmitted {
		result = chargeRefused
		d.countRefusal()
	}
	if result != previous {
		d.update(func(*progress) { d.charge = result })
	}
	return result != chargeRefused
}

func (d *Download) getStallTimeout() time.Duration {
	return d.table.stall.getTimeout(d.geometry.BlockLength)
}
