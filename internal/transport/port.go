package transport

import (
	"context"
	"log/slog"
	"net"
	"sync"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// Port accepts the connections of a process, and passes each to the Node of the epoch that its hello names.
// Its Nodes share the quotas of requests and the traffic counters. It is safe for concurrent use.
type Port struct {
	logger    *slog.Logger
	countDrop func(reason string)
	ctx       context.Context
	cancel    context.CancelCauseFunc

	counters   counters
	memberPool *requestPool
	anonymous  *anonymousLinks

	// endpoint and clients serve RequestPort.
	endpoint endpoint
	clients  *anonymousLinks

	mutex sync.Mutex
	nodes map[helloEpoch]*Node
	// latest is the newest epoch that this process has decided to run or not to run.
	latest credentials
}

// NewPort returns a Port without Nodes. latest is passed to SetLatestNetwork. logger and countDrop are those of Config.
func NewPort(latest *roster.Network, logger *slog.Logger, countDrop func(reason string)) *Port {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	if countDrop == nil {
		countDrop = func(string) {}
	}
	p := &Port{
		logger: logger, countDrop: countDrop, nodes: map[helloEpoch]*Node{}, latest: newCredentials(latest, nil),
		memberPool: newRequestPool(memberRequestLimits),
		anonymous:  newAnonymousLinks(readerLimits), clients: newAnonymousLinks(portClientLimits),
	}
	p.memberPool.quota = newReaderQuota(p.counters.traffic.Sent.GetByteCount)
	p.anonymous.pool.quota = newReaderQuota(p.counters.traffic.Sent.GetByteCount)
	p.ctx, p.cancel = context.WithCancelCause(context.Background())
	p.endpoint.initialize(p.ctx, 1, roster.RoleAnonymous, &p.counters, countDrop)
	return p
}

// SetLatestNetwork sets the roster that a refusal names. A request for an earlier epoch without a Node then gets ErrEpochEnded.
func (p *Port) SetLatestNetwork(latest *roster.Network) {
	credentials := newCredentials(latest, nil)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.latest = credentials
}

// HandleRequest sets the handler for the requests of kind that RequestPort sends. Anybody may send them.
func (p *Port) HandleRequest(kind Kind, maxSize int, handler RequestHandler) {
	p.endpoint.requestRoutes[kind].Store(&requestRoute{RequestOptions{MaxSize: maxSize, Public: true}, handler})
}

// Serve accepts connections on listener in the background, until it or the Port is closed. Call it before Close.
func (p *Port) Serve(listener net.Listener) {
	p.endpoint.goroutines.Go(func() {
		defer listener.Close()
		defer context.AfterFunc(p.ctx, func() { _ = listener.Close() })()
		p.acceptConnections(listener)
	})
}

// Close closes the listeners, and waits for the handlers of HandleRequest. It is idempotent.
func (p *Port) Close() {
	p.cancel(errShutdown)
	p.endpoint.goroutines.Wait()
}

// GetStatistics returns the traffic of all Nodes, and the number of anonymous links.
func (p *Port) GetStatistics() Statistics {
	return Statistics{
		SentBytes:          p.counters.traffic.Sent.GetByteCount(),
		ReceivedBytes:      p.counters.traffic.Received.GetByteCount(),
		Traffic:            &p.counters.traffic,
		Pacer:              &p.counters.pacer,
		RelayWriteCount:    p.counters.relayWriteCount.Load(),
		AnonymousLinkCount: p.anonymous.countLinks(),
	}
}

func (p *Port) addNode(n *Node) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.nodes[n.credentials.epoch] = n
}

func (p *Port) removeNode(n *Node) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.nodes[n.credentials.epoch] == n {
		delete(p.nodes, n.credentials.epoch)
	}
}

// findCredentials returns those of the Node of epoch, or else the latest ones, which have no key.
func (p *Port) findCredentials(epoch helloEpoch) credentials {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if n := p.nodes[epoch]; n != nil {
		return n.credentials
	}
	return p.latest
}

// countPeers returns the number of members that may dial this Port.
func (p *Port) countPeers() (peerCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, n := range p.nodes {
		peerCount += len(n.peers)
	}
	return max(peerCount, countPeers(p.latest.network))
}

// serveSession passes s to its Node, on a goroutine that Node.Close waits for.
func (p *Port) serveSession(s *session) {
	if s.epoch == portEpoch {
		p.clients.runLink(newLink(p.ctx, s, &p.endpoint, p.clients.pool))
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if n := p.nodes[s.epoch]; n != nil {
		n.endpoint.goroutines.Go(func() { n.serveSession(s) })
	} else {
		_ = s.conn.Close()
	}
}

// RequestPort sends one anonymous request to the Port at address, on a connection of its own. It needs no roster and
// does not authenticate the server, so the caller must verify the reply. A nil dial selects TCP.
func RequestPort(ctx context.Context, dial DialFunc, address string, kind Kind, payload []byte, maxReplySize int) ([]byte, error) {
	if dial == nil {
		dial = DialTCP
	}
	s, err := credentials{epoch: portEpoch}.dialAddress(ctx, dial, address, roster.NodeID{})
	if err != nil {
		return nil, err
	}
	var client endpoint
	defer client.goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client.initialize(ctx, 1, roster.RoleAnonymous, new(counters), func(string) {})
	l := newLink(ctx, s, &client, nil)
	client.goroutines.Go(func() { _ = l.run() })
	return l.sendRequest(ctx, kind, payload, maxReplySize)
}
