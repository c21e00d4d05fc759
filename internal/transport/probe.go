package transport

import (
	"context"
	"errors"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// kindProbe has no handler. The resulting error has high priority, so no backlog delays it.
	kindProbe Kind = 255
	// probeTimeout is how long a half-open link delays the link of a restarted producer.
	probeTimeout = 2 * time.Second
)

// probePeer reports whether the process at the other end of l answers a request.
func (l *link) probePeer() bool {
	ctx, cancel := context.WithTimeout(l.ctx, probeTimeout)
	defer cancel()
	_, err := l.sendRequest(ctx, kindProbe, nil, 0)
	return ctx.Err() == nil && !errors.Is(err, ErrBusy)
}

// startupGracePeriod is how long a new producer process may have a minority of its links without being replaced.
const startupGracePeriod = 10 * time.Second

// yieldDuration is how long a partitioned producer process opens no link to a server that has probed it. The other
// process dials every server meanwhile, and would otherwise lose each link before it has a majority.
const yieldDuration = maxBackoff + 2*probeTimeout

var errYielding = errors.New("another process with the producer's key is taking over")

// isOutnumbered reports whether at least as many servers refuse this producer process as are linked to it, it is linked to
// neither a majority of the servers nor a witness quorum, or it reaches no witness quorum. It then answers probes with ErrBusy.
// Otherwise two processes that have split the servers would both stay without a quorum.
func (n *Node) isOutnumbered(prober roster.NodeID) bool {
	linkCount, refusalCount := 0, 0
	for _, p := range n.peers {
		if p.link.Load().isOpen() {
			linkCount++
		} else if p.isRefusing.Load() {
			refusalCount++
		}
	}
	isInMinority := 2*linkCount <= len(n.peers) && !n.config.Network.HasWitnessQuorum(n.IsConnected)
	isPartitioned := n.isPartitioned()
	isNew := time.Since(n.createdAt) <= startupGracePeriod
	if isPartitioned && !isNew {
		n.peers[prober].yieldedAt.Store(new(time.Now()))
	}
	return refusalCount >= linkCount || (isInMinority || isPartitioned) && !isNew
}

// isPartitioned reports whether this producer process lacks servers. During its start, linked ones may not suffice.
func (n *Node) isPartitioned() bool {
	isReached := func(id roster.NodeID) bool { return n.IsConnected(id) || n.peers[id].isRefusing.Load() }
	return !n.config.Network.HasWitnessQuorum(isReached) || n.startTimer.isExpired() ||
		n.needsStartQuorum.Load() && n.config.Network.CheckStartQuorum(isReached, roster.NodeSet{}.Has) != nil
}

// reclaimYieldedLinks dials the servers that this producer process has yielded, unless it is still partitioned.
func (n *Node) reclaimYieldedLinks() {
	if n.self.Role != roster.RoleProducer || n.isPartitioned() {
		return
	}
	for id, p := range n.peers {
		if p.yieldedAt.Swap(nil) != nil {
			n.Redial(id)
		}
	}
}

// RequireStartQuorum sets whether this producer process yields its links to another unless it reaches a start quorum without current servers.
func (n *Node) RequireStartQuorum(isRequired bool) { n.needsStartQuorum.Store(isRequired) }

func (p *peer) isYielding() bool {
	yieldedAt := p.yieldedAt.Load()
	return yieldedAt != nil && time.Since(*yieldedAt) < yieldDuration
}
