package dispersalproto

import (
	"encoding/binary"

	"github.com/baltra/dasnet/internal/transport"
)

// An echo request has low priority, so its reply shows that a storage node has handled the rows sent before it.
const (
	KindEchoRequest transport.Kind = 46 // Echo without a rate
	KindEchoReply   transport.Kind = 47 // Echo

	// EchoSize is the length of both payloads in bytes.
	EchoSize = 1 + 8 + 8
)

// Echo is the payload of KindEchoRequest and KindEchoReply.
type Echo struct {
	// Sequence is that of the request, or 0 in a reply that only reports the rate.
	Sequence uint64
	// ForwardingRate is how fast the replying node's uplink delivers rows, in bytes per second, or 0 if unknown.
	ForwardingRate uint64
}

// Encode returns the payload.
func (e Echo) Encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{Version}, e.Sequence), e.ForwardingRate)
}

// DecodeEcho parses the output of Echo.Encode.
func DecodeEcho(payload []byte) (Echo, error) {
	reader := NewReader(payload)
	echo := Echo{Sequence: reader.ReadUint64(), ForwardingRate: reader.ReadUint64()}
	return echo, reader.Finish()
}
