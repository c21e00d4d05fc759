//go:build !linux

package transport

import (
	"net"

	"github.com/baltra/dasnet/internal/transport/pacing"
)

// configureSocket does nothing: the socket options are specific to Linux.
func configureSocket(net.Conn, int) {}

// newCounterReader returns nil: the counters are specific to Linux.
func newCounterReader(net.Conn) func() pacing.Counters { return nil }
