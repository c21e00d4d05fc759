// Package headersync keeps a server's ledger in step with its peers: it catches up at the start and after
// a loss of records, repairs what gossip has missed, and tracks which heights the network has pruned.
// docs/formats/dispersal.md specifies the protocol, and docs/durability.md its quorums.
package headersync

import (
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/baltra/dasnet/internal/base/taskgroup"
	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/inspection"
	"github.com/baltra/dasnet/internal/server/peerset"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

// Config holds the collaborators of a Syncer. All fields are required, and the functions are called concurrently.
type Config struct {
	Runtime   *service.Runtime
	Tasks     *taskgroup.Group
	Peers     peerset.Set
	Ledger    *ledger.Ledger
	Admission *admission.Controller

	// StoreCandidate verifies and stores a record that a peer has supplied.
	StoreCandidate func(admission.Candidate) error
	// OnSummary reports each entry of an inventory of peer, after its record was fetched. head is the higher of the two heads.
	OnSummary func(peer roster.NodeID, summary ledger.Summary, head uint64)
	// CopyTerm fetches the term of peer and its promises about the end of the epoch. isCurrent is from its tip.
	CopyTerm func(ctx context.Context, peer roster.NodeID, isCurrent bool) error
	// OnReady follows the first catch-up.
	OnReady func()
}

// Syncer runs catch-up and anti-entropy. It is safe for concurrent use.
type Syncer struct {
	Config
	initialHead uint64 // the head on disk at start
	ready       chan struct{}
	catchUp     atomic.Pointer[catchUp] // the latest one
	linkUp      chan struct{}
	tipLock     mergeLock
	// verificationSlots leaves half of the cores to new blocks while history is verified.
	verificationSlots *semaphore.Weighted

	reports          tipReports
	storageRetention storageRetention
	headLog          atomic.Pointer[headLog]

	servedCatchUpCount atomic.Uint64
}

// New registers the handlers of inventories and of the age bounds. The caller serves records, and calls Start.
func New(config Config) *Syncer {
	s := &Syncer{
		Config: config, initialHead: config.Ledger.Head(),
		ready: make(chan struct{}), linkUp: make(chan struct{}, 1), tipLock: newMergeLock(syncHedgeDelay),
		verificationSlots: semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2))),
		reports:           tipReports{prunedSets: map[roster.NodeID]prunedSet{}, otherRoleHeads: map[roster.NodeID]uint64{}},
		storageRetention:  storageRetention{reports: map[roster.NodeID]pruningReport{}},
	}
	mesh := s.Runtime.Mesh
	mesh.HandleRequest(dispersalproto.KindGetInventory, transport.RequestOptions{MaxSize: dispersalproto.HeightRangeSize}, s.serveInventory)
	mesh.OnLinkChange(func(_ roster.NodeID, connected bool) {
		if connected {
			timing.SendSignal(s.linkUp)
		}
	})
	s.loadHeadLog()
	inspection.ServeAgeBounds(mesh, s.getAgeBounds)
	return s
}

// Start synchronizes with peers until Tasks is closed.
func (s *Syncer) Start() {
	s.Tasks.Go(s.runSync)
	if s.Runtime.Self.Role == roster.RoleStorage {
		s.Tasks.Go(s.recordHeads)
	}
	s.Tasks.Go(func() {
		for ctx := s.Tasks.Context(); timing.WaitForTick(ctx, TipInterval); s.refreshStorageRetention() {
			for _, peer := range s.Peers.SampleEachRole(1) {
				s.Tasks.Go(func() { s.syncTip(ctx, peer, true) })
			}
		}
	})
}

// Ready is closed once the ledger has the recent heights of the peers.
func (s *Syncer) Ready() <-chan struct{} { return s.ready }
