package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/traffic"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport/pacing"
)

var errShutdown = errors.New("local shutdown")

// Config holds the parameters of a Node.
type Config struct {
	Network *roster.Network
	// Key must belong to a member of Network.
	Key *roster.PrivateKey
	// Port passes inbound connections to the Node. If it is nil, the Node has a Port of its own
	// on Listener, which Node.Close closes.
	Port     *Port
	Listener net.Listener
	// Dial defaults to TCP.
	Dial DialFunc
	// Logger defaults to discarding.
	Logger *slog.Logger
	// CountDrop, if set, is called for each dropped frame or connection.
	CountDrop func(reason string)
	// SendQueues bounds the queued frames. It defaults to the role's whole budget.
	SendQueues *budget.Account
}

// Node implements Mesh. It maintains a link to every other roster member and
// serves anonymous readers.
type Node struct {
	config      Config
	self        roster.NodeID
	credentials credentials
	endpoint    endpoint
	// peers is immutable after NewNode.
	peers       map[roster.NodeID]*peer
	dialSlots   chan struct{}
	port        *Port
	mismatchLog rate.Sometimes
	redialLimit rate.Sometimes
	rankFuncs   [256]atomic.Pointer[func([]byte) uint64] // By Kind.

	ctx       context.Context
	cancel    context.CancelCauseFunc
	startOnce sync.Once

	subscriberMutex sync.Mutex
	subscribers     []func(roster.NodeID, bool)
}

// NewNode returns a Node that neither dials nor accepts until Start.
func NewNode(config Config) (*Node, error) {
	self, err := config.Network.IdentifyKey(config.Key)
	if err != nil {
		return nil, err
	}
	if config.Dial == nil {
		config.Dial = DialTCP
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.CountDrop == nil {
		config.CountDrop = func(string) {}
	}
	n := &Node{
		config:      config,
		self:        self,
		credentials: newCredentials(config.Network, config.Key.Identity),
		mismatchLog: rate.Sometimes{Interval: mismatchLogInterval},
		redialLimit: rate.Sometimes{Interval: minRedialInterval},
		dialSlots:   make(chan struct{}, maxConcurrentDials),
		peers:       make(map[roster.NodeID]*peer),
		port:        config.Port,
	}
	if n.port == nil {
		n.port = NewPort(config.Network, config.Logger, config.CountDrop)
	}
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	n.endpoint.initialize(n.ctx, countPeers(config.Network), self.Role, &n.port.counters, config.CountDrop)
	n.endpoint.budget.account = cmp.Or(config.SendQueues, budget.NewAccount(budget.Derive(config.Network, self.Role)[budget.SendQueues]))
	for _, id := range config.Network.ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay) {
		if id != self {
			n.peers[id] = &peer{id: id, changeSignal: make(chan struct{}, 1), installToken: make(chan struct{}, 1)}
		}
	}
	return n, nil
}

// countPeers returns the number of links that a member has to other members.
func countPeers(network *roster.Network) int { return len(network.Storage) + len(network.Relays) }

// Start begins to accept and dial links. Later calls have no effect.
func (n *Node) Start() {
	n.startOnce.Do(func() {
		if n.port.addNode(n); n.config.Port == nil {
			n.port.Serve(n.config.Listener)
		}
		for _, p := range n.peers {
			n.endpoint.goroutines.Go(func() { n.maintainLink(p) })
		}
	})
}

// Close closes all links, and waits for running handlers. It
// is idempotent, and must not be called from a handler.
func (n *Node) Close() {
	n.startOnce.Do(func() {})
	n.port.removeNode(n)
	n.cancel(errShutdown)
	if n.config.Port == nil {
		_ = n.config.Listener.Close()
		n.port.Close()
	}
	n.endpoint.goroutines.Wait()
}

// Self implements Mesh.
func (n *Node) Self() roster.NodeID { return n.self }

// Send implements Mesh.
func (n *Node) Send(to roster.NodeID, kind Kind, priority Priority, parts ...[]byte) bool {
	l := n.getLink(to)
	if !l.isOpen() {
		n.endpoint.countDrop("link_down")
		return false
	}
	header := frameHeader{frameType: frameMessage, priority: priority, kind: kind}
	if getRank := n.rankFuncs[kind].Load(); getRank != nil && len(parts) > 0 {
		header.rank = (*getRank)(parts[0])
	}
	if !l.enqueueFrame(header, parts...) {
		n.endpoint.countDrop("queue_full")
		return false
	}
	return true
}

// SetRankFunc implements Mesh.
func (n *Node) SetRankFunc(kind Kind, getRank func(firstPart []byte) uint64) {
	n.rankFuncs[kind].Store(&getRank)
}

// GetQueuedSize implements Mesh.
func (n *Node) GetQueuedSize(peer roster.NodeID, maxRank uint64) int {
	if l := n.getLink(peer); l.isOpen() {
		return l.queues.sumRankedFrames(maxRank)
	}
	return 0
}

// FlushBatched implements Mesh.
func (n *Node) FlushBatched() {
	for _, p := range n.peers {
		if l := p.link.Load(); l != nil {
			l.queues.flushIfDueWithin(MaxBatchDelay)
		}
	}
}

// Request implements Mesh. It fails at once if the link is down.
func (n *Node) Request(ctx context.Context, to roster.NodeID, kind Kind, payload []byte, maxReplySize int) ([]byte, error) {
	l := n.getLink(to)
	if !l.isOpen() {
		return nil, fmt.Errorf("%w: no link to %v", ErrNotConnected, to)
	}
	return l.sendRequest(ctx, kind, payload, maxReplySize)
}

// Handle implements Mesh.
func (n *Node) Handle(kind Kind, maxSize int, handler MessageHandler) {
	n.endpoint.messageRoutes[kind].Store(&messageRoute{maxSize: maxSize, handler: handler})
}

// HandleRequest implements Mesh.
func (n *Node) HandleRequest(kind Kind, options RequestOptions, handler RequestHandler) {
	n.endpoint.requestRoutes[kind].Store(&requestRoute{RequestOptions: options, handler: handler})
}

// IsConnected implements Mesh.
func (n *Node) IsConnected(id roster.NodeID) bool { return n.getLink(id).isOpen() }

// OnLinkChange implements Mesh.
func (n *Node) OnLinkChange(subscriber func(peer roster.NodeID, connected bool)) {
	n.subscriberMutex.Lock()
	defer n.subscriberMutex.Unlock()
	n.subscribers = append(n.subscribers, subscriber)
}

func (n *Node) publishLinkChange(id roster.NodeID, connected bool) {
	n.subscriberMutex.Lock()
	subscribers := n.subscribers
	n.subscriberMutex.Unlock()
	for _, subscriber := range subscribers {
		subscriber(id, connected)
	}
}

// getLink returns the newest link to id, which may be closed, or nil.
func (n *Node) getLink(id roster.NodeID) *link {
	if p := n.peers[id]; p != nil {
		return p.link.Load()
	}
	return nil
}

// Statistics describes a Node's links. The totals are those of its Port, and exclude handshakes.
type Statistics struct {
	SentBytes, ReceivedBytes uint64
	// Traffic keeps counting. Its kinds are those of messages and requests, and 0 for all other frames.
	Traffic *traffic.Counter
	// Pacer spreads the bulk writes of the process.
	Pacer *pacing.Pacer
	// QueuedBytes is the backlog toward roster members.
	QueuedBytes                         int
	MemberLinkCount, AnonymousLinkCount int
	// RelayLinkCount is the number of open links to relays, and RelayWriteCount the socket writes on all such links so far.
	RelayLinkCount  int
	RelayWriteCount uint64
	// RosterError wraps roster.ErrMismatch if more members have another network file than are connected.
	RosterError error
	// EndedStorageCount is the number of storage nodes whose address has answered the last dial with ErrEpochEnded.
	EndedStorageCount int
}

// countMessage counts replies, errors, cancellations and credits as kind 0.
func (h frameHeader) countMessage(flow *traffic.Flow) {
	if h.frameType != frameMessage && h.frameType != frameRequest && h.frameType != frameDeferredRequest {
		h.kind = 0
	}
	flow.AddMessage(uint8(h.kind))
}

// countWrite adds a socket write of size bytes to the statistics.
func (l *link) countWrite(size int) {
	l.endpoint.traffic.Sent.AddTransfer(size)
	if l.peer.Role == roster.RoleRelay {
		l.endpoint.relayWriteCount.Add(1)
	}
}

// GetStatistics returns the current values.
func (n *Node) GetStatistics() Statistics {
	statistics := n.port.GetStatistics()
	var mismatches []error
	for _, p := range n.peers {
		if l := p.link.Load(); l.isOpen() {
			statistics.MemberLinkCount++
			if p.id.Role == roster.RoleRelay {
				statistics.RelayLinkCount++
			}
			statistics.QueuedBytes += l.queues.getQueuedBytes()
		} else if mismatch := p.mismatch.Load(); mismatch != nil {
			mismatches = append(mismatches, *mismatch)
			if p.id.Role == roster.RoleStorage && errors.Is(*mismatch, ErrEpochEnded) {
				statistics.EndedStorageCount++
			}
		}
	}
	if len(mismatches) > statistics.MemberLinkCount {
		statistics.RosterError = mismatches[0]
	}
	return statistics
}
