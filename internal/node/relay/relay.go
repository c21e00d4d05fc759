// Package relay implements the relay role. Every relay is the entry of the light
// nodes that connect to it, and a middle and an exit of other nodes' circuits.
// The three parts share no circuit state.
package relay

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/node/relay/catalog"
	"github.com/baltra/dasnet/internal/node/relay/evidence"
	"github.com/baltra/dasnet/internal/node/relay/frontend"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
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
	shardCacheRetention = 24 * time.Hour
	healthInterval      = 500 * time.Millisecond
)

// Options holds the settings particular to a relay.
type Options = frontend.Options

// DefaultClientsPerCore times the number of cores is the default of Options.MaxClientCount.
const DefaultClientsPerCore = frontend.DefaultClientsPerCore

// Relay is one relay node.
type Relay struct {
	runtime *service.Runtime
	shards  *shardstore.Store
	replica *dispersal.Replica
	voter   *voting.RelayCertifier
	pool    *recovery.Pool
	monitor *monitor
	entry   *entry
	middle  *middle
	exit    *exit
	uploads *uploadRouter

	frontend    *frontend.Frontend
	evidence    *evidence.Broadcaster
	rejections  *voting.RejectionCollector
	becameReady signal
}

// Run runs a relay until ctx ends.
func Run(ctx context.Context, runtime *service.Runtime, options Options) error {
	relay, err := New(runtime)
	if err != nil {
		return err
	}
	// A refused connection costs less than a handshake, and after an outage every light node is dialing.
	return relay.serveAfter(ctx, relay.becameReady, options, relay.ServeClient)
}

// New opens the relay's data and registers its handlers on runtime.Mesh.
func New(runtime *service.Runtime) (*Relay, error) {
	shards, err := shardstore.Open(filepath.Join(runtime.DataDirectory, "shards"), shardstore.Options{
		Retention: min(shardCacheRetention, runtime.Network.Retention), Now: runtime.Now,
	})
	if err != nil {
		return nil, fmt.Errorf("open shard cache: %w", err)
	}
	r := &Relay{runtime: runtime, shards: shards, becameReady: newSignal()}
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
	r.pool = recovery.NewPool(runtime, r.replica, func(header.Header) { r.uploads.hasOpenCalls.notify() })
	r.rejections = voting.NewRejectionCollector(runtime, r.replica)
	links := newPeers(runtime, r.replica.Ledger(), r.replica.IsRetainedByNetwork)
	r.monitor = newMonitor(links)
	r.uploads = newUploadRouter(links, r.pool)
	records := catalog.New(r.replica.Ledger(), r.replica.IsOverRateLimit)
	r.entry = newEntry(links, r.monitor, records)
	r.frontend = frontend.New(runtime, r.replica, records, frontend.Handlers{
		Subscribe: r.entry.subscribe, Upload: r.uploads.queueClientUpload,
		Prepare: func(prepare *lightproto.Prepare) {
			links.preparations.toMiddles.addElements(prepare.MiddleIndex, []onion.Preparation{prepare.Preparation})
		},
	})
	r.entry.frontend = r.frontend
	reportDownRelays := func(int, bool) {
		r.frontend.UpdateDownRelays(func() wire.Bitmap { return r.monitor.liveness.Load().downRelays })
	}
	reportDownRelays(0, false)
	r.monitor.subscribers = append(r.monitor.subscribers, reportDownRelays)
	r.evidence = evidence.NewBroadcaster(runtime, r.replica, records, r.frontend)
	r.middle = newMiddle(links, r.monitor)
	pushes := &window{wakeUp: links.rounds.wakeUp, getProgress: r.entry.getProgress}
	r.exit = newExit(links, r.monitor, newArchive(links, r.replica, shards), pushes)
	links.rounds.participants = []participant{r.monitor, r.middle, r.entry, r.exit.window, links.preparations}
	return r, nil
}

// Serve runs the relay until ctx ends, and calls serveClient for each light node's connection, also before the relay is ready.
func (r *Relay) Serve(ctx context.Context, options Options, serveClient func(lightlink.Conn)) error {
	start := newSignal()
	start.notify()
	return r.serveAfter(ctx, start, options, serveClient)
}

func (r *Relay) serveAfter(ctx context.Context, start signal, options Options, serveClient func(lightlink.Conn)) error {
	listen, err := frontend.PrepareListener(r.runtime, options)
	if err != nil {
		return err
	}
	r.frontend.SetMaxClientCount(options.MaxClientCount)
	return r.runtime.Run(ctx, r.listTasks(func(ctx context.Context) error {
		if !start.wait(ctx) {
			return nil
		}
		listener, err := listen()
		if err != nil {
			return err
		}
		return r.frontend.Serve(ctx, listener, serveClient)
	})...)
}

// ListTasks returns the tasks that Run runs, for a caller that owns the mesh and the listener.
func (r *Relay) ListTasks(listener net.Listener) []func(context.Context) error {
	return r.listTasks(func(ctx context.Context) error { return r.frontend.Serve(ctx, listener, r.ServeClient) })
}

func (r *Relay) listTasks(acceptClients task) []task {
	return slices.Concat(
		[]task{r.shards.Run, r.replica.Run, r.voter.Run, r.rejections.Run, r.pool.Run},
		[]task{r.entry.rounds.run, repeatTask(healthInterval, r.updateHealth), acceptClients},
		[]task{r.evidence.Run, r.uploads.newCallTask(r.frontend), r.middle.queue.run, repeatTask(healthInterval, r.entry.preparations.decapsulateKeys)},
		r.exit.listTasks(), r.uploads.listTasks())
}

// ServeClient serves one light node until its connection ends.
func (r *Relay) ServeClient(conn lightlink.Conn) { r.frontend.ServeClient(conn) }

func (r *Relay) handleRecord(record ledger.Record) {
	if record.JointCertificate != nil {
		r.runtime.RecordStage("certified", record.Header.Height)
	}
	r.middle.handleRecord(record)
	r.entry.handleRecord(record)
}

func (r *Relay) handleFraudProof(record ledger.Record, proof []byte) {
	r.evidence.HandleFraudProof(record.Header, len(proof))
	r.rejections.HandleMisencoded(record.Header)
}

func (r *Relay) handleBlock(record ledger.Record, verified *square.Square) {
	r.runtime.RecordStage("verified", record.Header.Height)
	r.voter.HandleBlock(record)
	r.exit.pushBlock(record.Header, verified)
}

// updateHealth admits light nodes only while this relay can serve them.
func (r *Relay) updateHealth() {
	isReady := r.replica.IsCaughtUp() && r.monitor.canServe()
	r.frontend.SetReady(isReady)
	r.runtime.SetReady(isReady)
	if isReady {
		r.becameReady.notify()
	}
}
