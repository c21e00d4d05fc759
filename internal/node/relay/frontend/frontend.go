// Package frontend serves a relay's connections from light nodes: it admits them within their
// shares, answers their polls and queries, and passes circuits and uploads to the rest of the relay.
package frontend

import (
	"context"
	"net"
	goruntime "runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/node/relay/catalog"
	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport/lightlink"
)

// Handlers is what the rest of the relay does for light nodes. Sessions call it concurrently.
type Handlers struct {
	// Subscribe starts the subscription of an admitted node with the given head, and writes the acceptance to destination.
	Subscribe func(destination *outbox.Outbox, head uint64) Subscription
	Prepare   func(*lightproto.Prepare)
	Upload    func(*lightproto.Upload)
}

// Subscription holds the circuits of one light node. Its methods have no effect after End.
type Subscription interface {
	// OpenCircuit returns an error, which closes the connection, if the request is malformed.
	OpenCircuit(*lightproto.Open) error
	CloseCircuit(circuitID uint16)
	// End removes all circuits. isDeparture is set if the cause is the end of the connection.
	End(isDeparture bool)
}

// Frontend is safe for concurrent use.
type Frontend struct {
	runtime  *service.Runtime
	replica  *dispersal.Replica
	catalog  *catalog.Catalog
	handlers Handlers
	// getHead returns the highest height with a joint certificate.
	getHead func() uint64

	clients     *clientTable
	monitors    *monitorTable
	gapQueries  missingHeightsQueries
	outboxLimit *outbox.Limit
	broadcastAt atomic.Pointer[time.Time] // Of the last evidence.
	coreCount   int

	isReady                       atomic.Bool
	oldestHeight, deliveredHeight atomic.Uint64
	nextEpoch                     atomic.Pointer[lightproto.NextEpoch]

	sessionContext context.Context
	endSessions    context.CancelFunc
}

// New returns a Frontend that is not ready, and registers its metrics.
func New(runtime *service.Runtime, replica *dispersal.Replica, records *catalog.Catalog, handlers Handlers) *Frontend {
	f := &Frontend{
		runtime: runtime, replica: replica, catalog: records, handlers: handlers, getHead: replica.Ledger().JointHead,
		clients: newClientTable(handlers.Subscribe, runtime.CountDrop), monitors: newMonitorTable(len(runtime.Network.Relays)),
		outboxLimit: outbox.NewLimit(runtime.Budgets.Get(budget.Outboxes), func() { runtime.CountDrop("client_not_reading") }),
	}
	f.outboxLimit.Pacer, f.coreCount = runtime.GetPacer(), goruntime.GOMAXPROCS(0)
	f.sessionContext, f.endSessions = context.WithCancel(context.Background())
	f.clients.registerMetrics(runtime.Metrics)
	return f
}

// Serve calls serveClient, which ends in ServeClient, for each connection of listener.
// Once ctx has ended, it closes all connections and waits for their sessions.
func (f *Frontend) Serve(ctx context.Context, listener net.Listener, serveClient func(lightlink.Conn)) error {
	defer listener.Close()
	return f.runSessions(func() error { return serveClients(ctx, f.runtime, listener, serveClient) })
}

// ServePort is Serve for the connections of port that name this Frontend's epoch.
func (f *Frontend) ServePort(ctx context.Context, port *lightlink.Handler, serveClient func(lightlink.Conn)) error {
	return f.runSessions(func() error {
		removeEpoch := addEpoch(port, f.runtime, serveClient)
		defer removeEpoch()
		<-ctx.Done()
		return nil
	})
}

func (f *Frontend) runSessions(acceptClients func() error) error {
	var tasks sync.WaitGroup
	tasks.Go(func() { f.outboxLimit.Run(f.sessionContext, f.clients.listOutboxes) })
	tasks.Go(func() { f.monitors.run(f.sessionContext) })
	defer tasks.Wait()
	defer f.clients.closeAll()
	defer f.endSessions()
	return acceptClients()
}

// AnnounceLink sends the summary of the link that ends this Frontend's epoch on every connection, and in every later greeting.
// Only the first call has an effect.
func (f *Frontend) AnnounceLink(summary []byte) {
	if message := (&lightproto.NextEpoch{Summary: summary}); f.nextEpoch.CompareAndSwap(nil, message) {
		f.Broadcast(message)
	}
}

// SetMaxClientCount applies Options.MaxClientCount.
func (f *Frontend) SetMaxClientCount(count int) {
	f.clients.setMaxSubscriberCount(Options{MaxClientCount: count}.getMaxClientCount())
}

// SetReady says whether the relay can serve new subscribers. The relay calls it periodically, which refreshes the oldest height.
func (f *Frontend) SetReady(isReady bool) {
	f.oldestHeight.Store(f.replica.Ledger().Oldest())
	f.isReady.Store(isReady)
}

// SetDelivered sets lightproto.Status.Delivered.
func (f *Frontend) SetDelivered(height uint64) { f.deliveredHeight.Store(height) }

// UpdateDownRelays reads the relays that are down, and soon reports them to the nodes that named one as their entry.
// It calls getDownRelays under a lock, so concurrent updates cannot leave an older value.
func (f *Frontend) UpdateDownRelays(getDownRelays func() wire.Bitmap) {
	f.monitors.update(getDownRelays)
}

// GetDownRelays returns the value that UpdateDownRelays read last.
func (f *Frontend) GetDownRelays() wire.Bitmap { return f.monitors.getDownRelays() }

// Dismiss sends the subscribers to other entries. It calls Subscription.End.
func (f *Frontend) Dismiss() { f.clients.dismiss() }

// CountConnections returns the number of connected light nodes.
func (f *Frontend) CountConnections() int { return len(f.clients.listOutboxes()) }

func (f *Frontend) answerPoll(c *client, clientHead uint64) {
	status := &lightproto.Status{
		Delivered: f.deliveredHeight.Load(), Head: f.getHead(), Oldest: f.oldestHeight.Load(),
		Pruned: f.replica.GetNetworkPrunedHeight(), DownRelays: f.monitors.getDownRelays(),
	}
	if status.Head > clientHead {
		for _, announcement := range f.catalog.AnnounceHead(status.Head) {
			c.outbox.Enqueue(announcement)
		}
	}
	c.queueAnswers(status)
}
