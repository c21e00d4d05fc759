// Package relay implements the relay role. Every relay is the entry of the light
// nodes that connect to it, and a middle and an exit of other nodes' circuits.
// This package wires the parts, each of which owns its state.
package relay

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	goruntime "runtime"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/node/relay/catalog"
	"github.com/baltra/dasnet/internal/node/relay/circuit"
	"github.com/baltra/dasnet/internal/node/relay/evidence"
	"github.com/baltra/dasnet/internal/node/relay/frontend"
	"github.com/baltra/dasnet/internal/node/relay/history"
	"github.com/baltra/dasnet/internal/node/relay/liveness"
	"github.com/baltra/dasnet/internal/node/relay/peers"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/node/relay/upload"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/recovery"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/voting"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

const (
	// maxPrecedingSize bytes of queued replies keep a link of 1 Gbit/s busy while the exit computes the next ones for a failover.
	maxPrecedingSize = 16 << 20
	healthInterval   = 500 * time.Millisecond
)

// Options holds the settings particular to a relay.
type Options = frontend.Options

// DefaultClientsPerCore times the number of cores is the default of Options.MaxClientCount.
const DefaultClientsPerCore = frontend.DefaultClientsPerCore

// The shares of each core's time that work other than live blocks may take. Without slack, those
// of catch-up and of spare keys shrink by up to maxShareDivisor. That of new circuits does not, because a failover needs it.
const newCircuitShare, catchUpShare, spareKeyShare, maxShareDivisor = 1.0 / 2, 1.0 / 2, 1.0 / 4, 4

// limits holds the bounds that depend on no option.
type limits struct {
	circuit.Limits
	Fetch history.FetchLimit
	// PendingSize is the number of bytes of replies that may await a step.
	PendingSize int
}

func getDefaultLimits(network *roster.Network) limits {
	relayCount, sizes := len(network.Relays), budget.Derive(network, roster.RoleRelay)
	return limits{circuit.GetDefaultLimits(relayCount, sizes), history.GetDefaultFetchLimit(relayCount), sizes[budget.PendingReplies]}
}

// Relay is one relay node.
type Relay struct {
	runtime *service.Runtime
	shards  *shardstore.Store
	replica *dispersal.Replica
	voter   *voting.RelayCertifier
	pool    *recovery.Pool
	rounds  *rounds.Scheduler
	monitor *liveness.Monitor
	history *history.Server
	hops    *circuit.Hops
	uploads *upload.Router

	frontend   *frontend.Frontend
	evidence   *evidence.Broadcaster
	rejections *voting.RejectionCollector
	// onReady is called whenever the relay is found ready.
	onReady func()
	yield   func()
}

// New opens the relay's data and registers its handlers on runtime.Mesh.
func New(runtime *service.Runtime) (*Relay, error) {
	return newRelay(runtime, getDefaultLimits(runtime.Network))
}

func newRelay(runtime *service.Runtime, limits limits) (*Relay, error) {
	shards, err := shardstore.Open(filepath.Join(runtime.DataDirectory, "shards"), shardstore.Options{
		Retention: min(budget.RelayShardRetention, runtime.Network.Retention), Now: runtime.Now,
	})
	if err != nil {
		return nil, fmt.Errorf("open shard cache: %w", err)
	}
	r := &Relay{runtime: runtime, shards: shards, onReady: func() {}, yield: goruntime.Gosched}
	r.replica, err = dispersal.NewReplica(runtime, shards, dispersal.Events{
		OnHeader:           r.handleRecord,
		OnCertificate:      func(record ledger.Record) { r.voter.HandleCertificate(record) },
		OnJointCertificate: r.handleRecord,
		OnBlock:            r.handleBlock,
		OnFraud:            r.handleFraudProof,
		OnMisencoded:       func(rejected header.Header) { r.rejections.HandleMisencoded(rejected) },

		OnRejectionCertificate: func(record ledger.Record) { r.evidence.HandleRejectionCertificate(record) },
	})
	if err != nil {
		return nil, err
	}
	r.voter = voting.NewRelayCertifier(runtime, r.replica)
	r.pool = recovery.NewPool(runtime, r.replica, func(header.Header) { r.uploads.HandleOpenCall() })
	r.rejections = voting.NewRejectionCollector(runtime, r.replica)
	r.rounds = rounds.NewScheduler(runtime, limits.PendingSize)
	links, records := peers.NewLinks(runtime, r.replica.Ledger(), r.rounds), catalog.New(r.replica.Ledger(), r.replica.IsOverRateLimit)
	r.createCircuitParts(links, records, limits)
	r.uploads = upload.NewRouter(links, r.pool)
	r.frontend = frontend.New(runtime, r.replica, records, frontend.Handlers{
		Subscribe: r.hops.Subscribe, Prepare: r.hops.Prepare, Upload: r.uploads.QueueClientUpload,
	})
	r.evidence = evidence.NewBroadcaster(runtime, r.replica, records, r.frontend)
	r.reportDownRelays()
	r.monitor.OnChange(func(int, bool) { r.reportDownRelays() })
	r.monitor.OnDismissal(r.frontend.Dismiss)
	return r, nil
}

func (r *Relay) createCircuitParts(links *peers.Links, records *catalog.Catalog, limits limits) {
	r.monitor = liveness.NewMonitor(links)
	newShrinkingShare := func(fraction float64) *rounds.Share {
		return rounds.NewBackgroundShare(func() float64 { return fraction / min(r.monitor.GetStretch(), maxShareDivisor) })
	}
	newCircuits, catchUp := rounds.NewUrgentShare(newCircuitShare), newShrinkingShare(catchUpShare)
	r.history = history.NewServer(r.runtime, r.replica, r.shards, history.Config{
		RecentShare: newCircuits, OldShare: catchUp, FetchLimit: limits.Fetch,
		HasLinkCapacity: func(height uint64) bool {
			return !links.AreMostLinksQueued(maxPrecedingSize, peers.RankReplies(relayproto.KindMiddleReplies, height)) &&
				!links.HasQueuedReplies(2*limits.QueuedSize, r.monitor.IsPeerUp)
		},
	})
	links.RegisterGauge("dasnet_relay_old_heights_queued", "Old blocks with queued sample requests.", r.history.CountQueuedBlocks)
	r.hops = circuit.NewHops(&circuit.Config{
		Links: links, Limits: limits.Limits, Monitor: r.monitor, History: r.history, Catalog: records,
		IsRetained: r.replica.IsRetainedByNetwork, UseSquare: r.replica.UseSquare, SetUnsampledBytes: r.replica.SetUnsampledBytes,
		SetDelivered: func(height uint64) { r.frontend.SetDelivered(height) },
		RecentShare:  newCircuits, OldShare: catchUp, SpareKeyShare: newShrinkingShare(spareKeyShare),
	})
	r.rounds.SetParticipants(r.monitor, r.hops.ListParticipants()...)
}

func (r *Relay) reportDownRelays() {
	r.frontend.UpdateDownRelays(func() wire.Bitmap { return r.monitor.GetTable().DownRelays })
}

// ListTasks returns the tasks that Run runs, for a caller that owns the mesh and the listener.
func (r *Relay) ListTasks(listener net.Listener) []func(context.Context) error {
	return r.listTasks(func(ctx context.Context) error { return r.frontend.Serve(ctx, listener, r.ServeClient) })
}

// task runs until its context ends.
type task = func(context.Context) error

func (r *Relay) listTasks(acceptClients task) []task {
	tasks := []task{r.shards.Run, r.replica.Run, r.voter.Run, r.rejections.Run, r.pool.Run, r.evidence.Run, r.announceLink, acceptClients}
	for _, run := range []func(context.Context){
		r.rounds.Run, r.history.Run, r.hops.Run,
		func(ctx context.Context) { r.monitor.Run(ctx, r.yield) },
		func(ctx context.Context) { r.uploads.Run(ctx, r.frontend) },
		func(ctx context.Context) { timing.RunPeriodically(ctx, healthInterval, r.updateHealth) },
	} {
		tasks = append(tasks, func(ctx context.Context) error { run(ctx); return nil })
	}
	return tasks
}

// announceLink tells the light nodes of the link that ends this epoch.
func (r *Relay) announceLink(ctx context.Context) error {
	for {
		chain, changed := r.runtime.Chain.Get()
		if links := chain.ListLinks(r.runtime.Network.Epoch); len(links) > 0 {
			r.frontend.AnnounceLink(links[0].Summary())
			return nil
		}
		if !timing.WaitForSignal(ctx, changed) {
			return nil
		}
	}
}

// ServeClient serves one light node until its connection ends.
func (r *Relay) ServeClient(conn lightlink.Conn) { r.frontend.ServeClient(conn) }

func (r *Relay) handleRecord(record ledger.Record) {
	if record.JointCertificate != nil {
		r.runtime.RecordStage("certified", record.Header.Height)
		r.history.RecordCertificate(record.Header.Height)
	}
	r.hops.HandleRecord(record)
}

func (r *Relay) handleFraudProof(record ledger.Record, proof []byte) {
	r.evidence.HandleFraudProof(record.Header, len(proof))
	r.rejections.HandleMisencoded(record.Header)
}

func (r *Relay) handleBlock(record ledger.Record, verified *square.Square) {
	r.runtime.RecordStage("verified", record.Header.Height)
	r.voter.HandleBlock(record)
	r.hops.PushBlock(record.Header, verified)
	r.history.StoreBlock(record.Header, verified)
}

// updateHealth admits light nodes only while this relay can serve them.
func (r *Relay) updateHealth() {
	isReady := r.replica.IsCaughtUp() && r.monitor.CanServe()
	r.frontend.SetReady(isReady)
	r.runtime.SetReady(isReady)
	if isReady {
		r.onReady()
	}
}
