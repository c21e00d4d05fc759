//go:build !linux && !darwin

package transport

import "net"

// limitUnsentBytes has no effect: this platform lacks TCP_NOTSENT_LOWAT.
func limitUnsentBytes(net.Conn) {}
