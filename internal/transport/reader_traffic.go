package transport

// CountReceivedBytes returns the bytes that all links of r have received, without handshakes.
func (r *Reader) CountReceivedBytes() uint64 { return r.endpoint.traffic.Received.GetByteCount() }
