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

// probePeer reports whether the process at the other end of l answers a request, and does not yield.
func (l *link) probePeer() bool {
	ctx, cancel := context.WithTimeout(l.ctx, probeTimeout)
	defer cancel()
	_, err := l.sendRequest(ctx, kindProbe, nil, 0)
	return ctx.Err() == nil && !errors.Is(err, ErrBusy)
}

// SetYielding implements Mesh.
func (n *Node) SetYielding(isYielding bool) { n.endpoint.isYielding.Store(isYielding) }
