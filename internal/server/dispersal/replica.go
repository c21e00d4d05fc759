// Package dispersal delivers each block, and the facts about it, to every
// storage node and relay.
//
// A server's Replica connects the packages admission, headersync, download, blockcache
// and fraud to its ledger, and gossips each new fact. The producer's side is package broadcast.
// docs/formats/dispersal.md specifies the protocol, and docs/tuning.md lists its limits.
package dispersal

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/taskgroup"
	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/server/agreement"
	"github.com/baltra/dasnet/internal/server/blockcache"
	"github.com/baltra/dasnet/internal/server/blocklimit"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/download"
	"github.com/baltra/dasnet/internal/server/fraud"
	"github.com/baltra/dasnet/internal/server/headersync"
	"github.com/baltra/dasnet/internal/server/inspection"
	"github.com/baltra/dasnet/internal/server/peerset"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/term"
	"github.com/baltra/dasnet/internal/server/witness"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
	"github.com/baltra/dasnet/internal/transport"
)

// Events are a Replica's callbacks. Each is optional, and is called after the
// ledger is updated, concurrently and without the Replica's locks. OnHeader,
// OnCertificate, OnJointCertificate and OnFraud may run on a link's reader goroutine,
// so they must not block. They are also called for old records during catch-up.
type Events struct {
	// OnHeader reports a new header, and again its shard roots if they arrive later.
	OnHeader func(ledger.Record)
	// OnCertificate reports a header's first storage certificate.
	OnCertificate func(ledger.Record)
	// OnJointCertificate reports a header's first joint certificate, whether aggregated here or received.
	OnJointCertificate func(ledger.Record)
	// OnFraud reports a header's first fraud proof, which the callee may retain.
	OnFraud func(record ledger.Record, proof []byte)
	// OnMisencoded reports that this node has verified that a block is encoded incorrectly, but has
	// no compact proof of it. It may repeat, and must not block.
	OnMisencoded func(header.Header)
	// OnRejectionCertificate reports a header's first rejection certificate. It must not block.
	OnRejectionCertificate func(ledger.Record)
	// OnBlock reports each verification of a whole block. It may block. The
	// square is valid during the call.
	OnBlock func(ledger.Record, *square.Square)
	// OnUnavailable reports that no server supplied a known header's block. It
	// repeats with backoff.
	OnUnavailable func(ledger.Record)
	// OnTermWriteFailure is term.Ledger.OnWriteFailure.
	OnTermWriteFailure func(size int, err error)
	// HasSigned reports whether this node has voted for a header. It must not block.
	HasSigned func(height uint64, hash header.Hash) bool
}

// SyncStatus is the part of headersync.Syncer that the users of a Replica may call.
type SyncStatus interface {
	Ready() <-chan struct{}
	IsCaughtUp() bool
	GetUnsyncedHeight() uint64
	CountUnsyncedHeights() uint64
	GetConfirmedHeights() (first, last uint64)
	GetPeerPrunedHeight() uint64
	IsPrunedByPeers(height uint64) bool
	GetNetworkPrunedHeight() uint64
	IsRetainedByNetwork(ledger.Record) bool
}

// Replica is the part of dispersal that storage nodes and relays share.
type Replica struct {
	SyncStatus
	runtime *service.Runtime
	events  Events
	ledger  *ledger.Ledger
	peers   peerset.Set
	source  readSource
	metrics metrics

	admission  *admission.Controller
	cache      *blockcache.Cache
	downloads  *download.Table
	fetches    *fetchTable
	fraudPulls *fraud.Puller
	fraudFiles *fraud.Files
	syncer     *headersync.Syncer

	provisionalTokens *rate.Limiter // see startProvisionalDownload
	fallbackProofs    sync.Map      // the hashes whose fallback proof awaits its publication
	renewalTokens     *rate.Limiter // see renewRetention
	offerVerifier     *offerVerifier

	terms     *term.Server
	agreement *agreement.Server
	witnesses *witness.Client
	flushes   flushTable
	runID     uint64 // random

	tasks *taskgroup.Group
	ctx   context.Context // that of tasks
}

// NewReplica opens the ledger and registers the handlers of dispersal and of
// public reads on runtime.Mesh. The caller must call Run or Close.
func NewReplica(runtime *service.Runtime, shards *shardstore.Store, events Events) (*Replica, error) {
	ledgerDirectory := filepath.Join(runtime.DataDirectory, "ledger")
	_, err := os.Stat(ledgerDirectory)
	isRestart := err == nil
	records, err := ledger.Open(ledgerDirectory, ledger.Options{
		Retention: runtime.Network.Retention + witness.GetReceiptMargin(runtime.Network), Now: runtime.Now, Logger: runtime.Logger,
	})
	if err != nil {
		return nil, err
	}
	if err := runtime.RequirePath(ledgerDirectory); err != nil {
		_ = records.Close()
		return nil, err
	}
	r := &Replica{
		runtime: runtime,
		events:  events,
		ledger:  records,
		peers:   peerset.New(runtime.Mesh, runtime.Network),
		cache:   blockcache.New(runtime, records),
		fetches: newFetchTable(runtime),
		flushes: flushTable{flushLedger: records.Flush},
		tasks:   taskgroup.New(),

		runID:             rand.Uint64(),
		offerVerifier:     newOfferVerifier(),
		provisionalTokens: rate.NewLimiter(provisionalRate, blocklimit.HeaderBurst),
		renewalTokens:     rate.NewLimiter(rate.Every(runtime.Network.MinBlockInterval), blocklimit.HeaderBurst),
	}
	var downtime time.Duration
	if isRestart && runtime.Self.Role == roster.RoleRelay {
		downtime = runtime.Now().Sub(records.FindNewestTimestamp())
	}
	r.admission = admission.New(runtime.Network, runtime.Self.Role, records, downtime, func() uint64 { return r.terms.GetFirstHeight() })
	r.syncer = r.newSyncer()
	r.SyncStatus = r.syncer
	if err := r.checkRoster(); err != nil {
		return nil, errors.Join(err, records.Close())
	}
	if err := cmp.Or(r.serveTerms(), r.joinAgreement(ledgerDirectory, shards.GetDirectory())); err != nil {
		return nil, errors.Join(err, records.Close())
	}
	r.witnesses = witness.NewClient(runtime.Network, runtime.Mesh, r.serveWitnessRequest)
	if err := r.loadHighestOffer(); err != nil {
		runtime.Logger.Warn("cannot load the highest offer", "path", r.getOfferPath(), "error", err)
	}
	r.ctx, r.downloads = r.tasks.Context(), r.newDownloadTable()
	fraudConfig := fraud.Config{Runtime: runtime, Tasks: r.tasks, Peers: r.peers, Ledger: records}
	r.fraudPulls, r.fraudFiles = fraud.NewPuller(fraudConfig), &fraud.Files{Config: fraudConfig}
	r.source = readSource{ledger: records, cache: r.cache, shards: shards, getUnsyncedHeight: r.GetUnsyncedHeight, listReported: r.listReportedRecords}
	shards.SetRetentionCheck(r.isFileRetained)
	blockcache.ReserveFirstBuffers(runtime)
	r.registerMetrics()
	r.registerHandlers(runtime.Mesh)
	return r, nil
}

func (r *Replica) registerHandlers(mesh transport.Mesh) {
	mesh.Handle(dispersalproto.KindRecord, 1+ledger.MaxRecordSize, r.handleRecord)
	mesh.Handle(dispersalproto.KindFraudProof, dispersalproto.MaxBlockPrefixSize+square.MaxFraudProofSize, r.handleFraudProof)
	mesh.Handle(dispersalproto.KindCertifiedOffers, maxCertifiedOffersSize, r.handleCertifiedOffers)
	mesh.HandleRequest(dispersalproto.KindGetRecords, transport.RequestOptions{MaxSize: dispersalproto.MaxHashListSize}, r.serveRecords)
	mesh.HandleRequest(witness.Kind, transport.RequestOptions{MaxSize: witness.MaxRequestSize}, r.serveWitnessRequest)
	retrieval.Serve(mesh, r.source)
	retrieval.ServeEpochStatus(mesh, r.getEpochStatus)
	inspection.ServeStatus(r.runtime, func() (uint64, uint64) { return r.ledger.Head(), r.ledger.PrunedHeight() })
}

// Run synchronizes with peers until ctx ends, and then closes the Replica.
func (r *Replica) Run(ctx context.Context) error {
	r.startTask(func() { r.fraudFiles.LoadRows(r.downloads.RestoreMisencoded) })
	for _, record := range r.ledger.List(r.ledger.Head(), r.ledger.Head(), dispersalproto.MaxInventoryCount) {
		r.reportStart(record)
	}
	r.syncer.Start()
	if r.runtime.Self.Role == roster.RoleStorage {
		r.startTask(func() { r.agreement.Run(r.ctx) })
	}
	r.startTask(r.runMaintenance)
	r.startTask(r.runOfferWriter)
	r.startTask(func() { r.runtime.RunWatchdog(r.ctx, func() { r.ledger.Oldest() }) })
	r.startTask(func() { blockcache.ReserveRemainingBuffers(r.ctx, r.runtime, r.downloads.HasReceivedData) })
	<-ctx.Done()
	return r.Close()
}

// runMaintenance repeats offers and manages the memory of blocks.
func (r *Replica) runMaintenance() {
	for timing.WaitForTick(r.ctx, headersync.TipInterval) {
		r.maintainCertifiedOffers()
		r.cache.ExpireBlocks(time.Now())
		r.downloads.Maintain(time.Now())
		if r.downloads.Count() == 0 {
			r.cache.ReserveNextBuffers(time.Now())
		}
	}
}

// Close waits for the Replica's goroutines and closes the ledger. It may be
// called more than once, but not from a callback.
func (r *Replica) Close() error {
	r.tasks.Close()
	return r.ledger.Close()
}

// Ledger returns the node's records. Only the Replica may update them.
func (r *Replica) Ledger() *ledger.Ledger { return r.ledger }

// startTask runs task on a goroutine that Close waits for. After Close it does nothing.
func (r *Replica) startTask(task func()) { r.tasks.Go(task) }
