package relayproto

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// MaxHeartbeatSize bounds an encoded Heartbeat.
	MaxHeartbeatSize = 12 + (roster.MaxRelayCount+7)/8
	// FullLoad is the load of a relay that is never idle.
	FullLoad = 100
)

// Rating is the amount by which one relay asks another to keep its weight below lightproto.FullWeight, or RatingExcluded.
type Rating uint8

// RatingExcluded means that the sender routes no circuit through the receiver, and asks it to dismiss its subscribers.
const RatingExcluded Rating = lightproto.FullWeight + 1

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
	// SilentRelays holds the relays that have left a probe of the sender unanswered. It is empty if there are none.
	SilentRelays wire.Bitmap
}

// EncodeHeartbeat encodes a frame of KindHeartbeat.
func EncodeHeartbeat(heartbeat Heartbeat) []byte {
	encoded := binary.BigEndian.AppendUint32(make([]byte, 0, 12+len(heartbeat.SilentRelays)), uint32(heartbeat.Incarnation))
	encoded = append(wire.AppendBool(encoded, heartbeat.IsProbe), byte(heartbeat.Rating), heartbeat.Load, heartbeat.Weight)
	return wire.AppendVariable(encoded, heartbeat.SilentRelays)
}

// DecodeHeartbeat decodes a frame of KindHeartbeat.
func DecodeHeartbeat(data []byte) (Heartbeat, error) {
	reader := wire.NewReader(data)
	h := Heartbeat{
		onion.Incarnation(reader.ReadUint32()), reader.ReadBool(), Rating(reader.ReadUint8()), reader.ReadUint8(), reader.ReadUint8(),
		bytes.Clone(reader.ReadVariable(wire.GetBitmapSize(roster.MaxRelayCount))),
	}
	if h.Incarnation == 0 || h.Rating > RatingExcluded || h.Load > FullLoad || h.Weight > lightproto.FullWeight {
		reader.Fail(fmt.Errorf("heartbeat %+v: expected a nonzero incarnation, a rating in [0, %d], a load in [0, %d] and a weight in [0, %d]",
			h, RatingExcluded, FullLoad, lightproto.FullWeight))
	}
	return h, reader.Finish()
}
