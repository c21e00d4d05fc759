package relayproto

import (
	"encoding/binary"
	"errors"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// HeartbeatSize is the size of an encoded Heartbeat.
const HeartbeatSize = 6

// Heartbeat shows that its sender runs.
type Heartbeat struct {
	Incarnation onion.Incarnation
	// IsProbe asks for a Heartbeat in return.
	IsProbe bool
	// ExcludesReceiver reports that the sender routes no circuit through the receiver, because it is repeatedly slow.
	ExcludesReceiver bool
}

// EncodeHeartbeat encodes a frame of KindHeartbeat.
func EncodeHeartbeat(heartbeat Heartbeat) []byte {
	encoded := binary.BigEndian.AppendUint32(nil, uint32(heartbeat.Incarnation))
	return wire.AppendBool(wire.AppendBool(encoded, heartbeat.IsProbe), heartbeat.ExcludesReceiver)
}

// DecodeHeartbeat decodes a frame of KindHeartbeat.
func DecodeHeartbeat(data []byte) (Heartbeat, error) {
	reader := wire.NewReader(data)
	heartbeat := Heartbeat{onion.Incarnation(reader.ReadUint32()), reader.ReadBool(), reader.ReadBool()}
	if heartbeat.Incarnation == 0 {
		reader.Fail(errors.New("incarnation is 0"))
	}
	return heartbeat, reader.Finish()
}
