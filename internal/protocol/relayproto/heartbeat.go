package relayproto

import (
	"encoding/binary"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

const (
	// HeartbeatSize is the size of an encoded Heartbeat.
	HeartbeatSize = 8
	// FullLoad is the load of a relay that is never idle.
	FullLoad = 100
	// MinWeight is the lowest weight that a relay may ask for. The highest is lightproto.FullWeight.
	MinWeight = 4
)

// Rating is what one relay reports to another about the latter's pushes.
type Rating uint8

const (
	// RatingTimely asks for nothing.
	RatingTimely Rating = iota
	// RatingTrailing means that the receiver's pushes of consecutive blocks were late.
	RatingTrailing
	// RatingExcluded means that the sender routes no circuit through the receiver, and asks it to dismiss its subscribers.
	RatingExcluded
)

// Heartbeat shows that its sender runs. It is part of every write between relays.
type Heartbeat struct {
	Incarnation onion.Incarnation
	// IsProbe asks for a Heartbeat in return.
	IsProbe bool
	Rating  Rating
	// Load is the percentage of recent time in which the sender had no slack.
	Load uint8
	// Weight is the sender's element of lightproto.Hints.Weights.
	Weight uint8
}

// EncodeHeartbeat encodes a frame of KindHeartbeat.
func EncodeHeartbeat(heartbeat Heartbeat) []byte {
	encoded := binary.BigEndian.AppendUint32(make([]byte, 0, HeartbeatSize), uint32(heartbeat.Incarnation))
	return append(wire.AppendBool(encoded, heartbeat.IsProbe), byte(heartbeat.Rating), heartbeat.Load, heartbeat.Weight)
}

// DecodeHeartbeat decodes a frame of KindHeartbeat.
func DecodeHeartbeat(data []byte) (Heartbeat, error) {
	reader := wire.NewReader(data)
	h := Heartbeat{onion.Incarnation(reader.ReadUint32()), reader.ReadBool(), Rating(reader.ReadUint8()), reader.ReadUint8(), reader.ReadUint8()}
	if h.Incarnation == 0 || h.Rating > RatingExcluded || h.Load > FullLoad || h.Weight < MinWeight || h.Weight > lightproto.FullWeight {
		reader.Fail(fmt.Errorf("heartbeat %+v: expected a nonzero incarnation, a rating in [0, %d], a load in [0, %d] and a weight in [%d, %d]",
			h, RatingExcluded, FullLoad, MinWeight, lightproto.FullWeight))
	}
	return h, reader.Finish()
}
