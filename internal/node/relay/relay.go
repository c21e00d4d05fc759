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

	"github.com/baltra/dasnet/internal/protocol/header"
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
type Options struct {
	// LightListenAddress is where light nodes connect. The default is the host and port of the roster's light URL.
	LightListenAddress string
	// TLSCertificateFile and TLSKeyFile, both PEM, make the relay serve wss://.
	TLSCertificateFile, TLSKeyFile string
	// MaxClientCount bounds the light nodes whose entry this relay is; 15 times as many may connect.
	// The default is DefaultClientsPerCore for each core.
	MaxClientCount int
}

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

		OnRejectionCertificate: func(record ledger.Record) { r.entry.handleRejectionCertificate(record) },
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
	r.entry = newEntry(links, r.monitor, r.uploads, r.replica)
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
	listen, err := prepareListener(r.runtime, options)
	if err != nil {
		return err
	}
	r.entry.maxSubscriberCount = options.getMaxClientCount()
	return r.runtime.Run(ctx, r.listTasks(func(ctx context.Context) error {
		if !start.wait(ctx) {
			return nil
		}
		listener, err := listen()
		if err != nil {
			return err
		}
		return r.acceptClients(ctx, listener, serveClient)
	})...)
}

func (r *Relay) acceptClients(ctx context.Context, listener net.Listener, serveClient func(lightlink.Conn)) error {
	defer listener.Close()
	defer r.entry.shutDown()
	return serveClients(ctx, r.runtime, listener, r.entry.isFull, serveClient)
}

// ListTasks returns the tasks that Run runs, for a caller that owns the mesh and the listener.
func (r *Relay) ListTasks(listener net.Listener) []func(context.Context) error {
	return r.listTasks(func(ctx context.Context) error { return r.acceptClients(ctx, listener, r.ServeClient) })
}

func (r *Relay) listTasks(acceptClients task) []task {
	return slices.Concat(
		[]task{r.shards.Run, r.replica.Run, r.voter.Run, r.rejections.Run, r.pool.Run},
		[]task{r.entry.rounds.run, repeatTask(healthInterval, r.updateHealth), acceptClients},
		[]task{batchTask(r.entry.outboxLimit.isExceeded, 0, r.entry.evictSlowClients)},
		[]task{r.entry.newCallTask(), r.middle.queue.run, repeatTask(healthInterval, r.entry.preparations.decapsulateKeys)},
		r.exit.listTasks(), r.uploads.listTasks())
}

// ServeClient serves one light node until its connection ends.
func (r *Relay) ServeClient(conn lightlink.Conn) { r.entry.serveClient(conn) }

func (r *Relay) handleRecord(record ledger.Record) {
	if record.JointCertificate != nil {
		r.runtime.RecordStage("certified", record.Header.Height)
	}
	r.middle.handleRecord(record)
	r.entry.handleRecord(record)
}

func (r *Relay) handleFraudProof(record ledger.Record, _ []byte) {
	if r.entry.handleFraudProof(record) {
		r.rejections.RequireCertificate(record.Header)
	}
}

func (r *Relay) handleBlock(record ledger.Record, verified *square.Square) {
	r.runtime.RecordStage("verified", record.Header.Height)
	r.voter.HandleBlock(record)
	r.exit.pushBlock(record.Header, verified)
}

// updateHealth admits light nodes only while this relay can serve them.
func (r *Relay) updateHealth() {
	isReady := r.replica.IsCaughtUp() && r.monitor.canServe()
	r.entry.oldestHeight.Store(r.replica.Ledger().Oldest())
	r.entry.isReady.Store(isReady)
	r.runtime.SetReady(isReady)
	if isReady {
		r.becameReady.notify()
	}
}
