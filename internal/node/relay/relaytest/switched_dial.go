package relaytest

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
)

// NewSwitchedDial returns a Dial that fails while isOffline is set. Established connections keep working.
func (c *Cluster) NewSwitchedDial(isOffline *atomic.Bool) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if isOffline.Load() {
			return nil, errors.New("network is unreachable")
		}
		return c.Dial(ctx, network, address)
	}
}
