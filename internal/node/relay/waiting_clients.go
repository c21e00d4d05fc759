package relay

import "github.com/baltra/dasnet/internal/protocol/lightproto"

// Refused nodes may wait only while the relay has at most waitingConnectionsPerClient connections
// per subscriber of its limit. The rest of connectionsPerClient stays free for the standbys of admitted nodes.
const waitingConnectionsPerClient = connectionsPerClient - 1

func (e *entry) hasSpareConnections() bool {
	return len(e.clients) <= waitingConnectionsPerClient*e.maxSubscriberCount
}

// permitWaiting lets a refused client stay connected. Each may
// download fraud proofs, so there are no more of them than subscribers. It requires e.mutex.
func (e *entry) permitWaiting(c *client) {
	if e.hasSpareConnections() && len(e.waitingClients) < e.maxSubscriberCount {
		e.waitingClients[c] = struct{}{}
		c.outbox.enqueue(encodeMessage(&lightproto.WaitPermit{}))
	}
}

// evictWaitingClient closes one waiting client if a new connection needs its slot. It requires e.mutex.
func (e *entry) evictWaitingClient() {
	if e.hasSpareConnections() {
		return
	}
	for c := range e.waitingClients {
		delete(e.waitingClients, c)
		c.outbox.close()
		return
	}
}
