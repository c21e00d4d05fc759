package lightlink

import "sync/atomic"

// traffic counts the bytes of all connections of a Dialer.
type traffic struct{ received, sent atomic.Uint64 }

// GetTraffic returns the bytes that all sockets of d have received and sent, failed handshakes included.
// In js/wasm it counts the payload of WebSocket messages.
func (d *Dialer) GetTraffic() (receivedBytes, sentBytes uint64) {
	return d.sockets.traffic.received.Load(), d.sockets.traffic.sent.Load()
}
