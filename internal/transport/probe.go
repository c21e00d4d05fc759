package transport

import (
	"context"
	"errors"
	"time"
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

// isOutnumbered reports whether at least as many servers refuse this producer process as are linked to it, or it is linked
// to neither a majority of the servers nor a witness quorum. It then answers probes with ErrBusy.
// Otherwise two processes that have split the servers would both stay without a quorum.
func (n *Node) isOutnumbered() bool {
	linkCount, refusalCount := 0, 0
	for _, p := range n.peers {
		if p.link.Load().isOpen() {
			linkCount++
		} else if p.isRefusing.Load() {
			refusalCount++
		}
	}
	isInMinority := 2*linkCount <= len(n.peers) && !n.config.Network.HasWitnessQuorum(n.IsConnected)
	return refusalCount >= linkCount || isInMinority && time.Since(n.createdAt) > startupGracePeriod
}
