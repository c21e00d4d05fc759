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
	MaxHeartbeatSize = 21 + (roster.MaxRelayCount+7)/8
	// FullLoad is the load of a relay that is never idle.
	FullLoad = 100
	// MinWeight is the lowest weight that a relay asks for. The highest is lightproto.FullWeight.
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
	// Load is the percentage of recent time in which the sender had no slack, and CPULoad that in which its cores were the cause.
	Load, CPULoad uint8
	// Weight is the sender's element of lightproto.Hints.Weights.
	Weight uint8
	// SentAt is the sender's clock in milliseconds. Echo is the last SentAt of the receiver plus the time since its arrival, or 0 before the first.
	SentAt, Echo uint32
	// SilentRelays holds the relays that have left a probe of the sender unanswered. It is empty if there are none.
	SilentRelays wire.Bitmap
}

// EncodeHeartbeat encodes a frame of KindHeartbeat.
func EncodeHeartbeat(heartbeat Heartbeat) []byte {
	encoded := binary.BigEndian.AppendUint32(make([]byte, 0, 21+len(heartbeat.SilentRelays)), uint32(heartbeat.Incarnation))
	encoded = append(wire.AppendBool(encoded, heartbeat.IsProbe), byte(heartbeat.Rating), heartbeat.Load, heartbeat.CPULoad, heartbeat.Weight)
	encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(encoded, heartbeat.SentAt), heartbeat.Echo)
	return wire.AppendVariable(encoded, heartbeat.SilentRelays)
}

// DecodeHeartbeat decodes a frame of KindHeartbeat.
func DecodeHeartbeat(data []byte) (Heartbeat, error) {
	reader := wire.NewReader(data)
	h := Heartbeat{
		onion.Incarnation(reader.ReadUint32()), reader.ReadBool(), Rating(reader.ReadUint8()), reader.ReadUint8(), reader.ReadUint8(), reader.ReadUint8(),
		reader.ReadUint32(), reader.ReadUint32(), bytes.Clone(reader.ReadVariable(wire.GetBitmapSize(roster.MaxRelayCount))),
	}
	if h.Incarnation == 0 || h.Rating > RatingExcluded || max(h.Load, h.CPULoad) > FullLoad || h.Weight > lightproto.FullWeight {
		reader.Fail(fmt.Errorf("heartbeat %+v: expected a nonzero incarnation, a rating in [0, %d], loads in [0, %d] and a weight in [0, %d]",
			h, RatingExcluded, FullLoad, lightproto.FullWeight))
	}
	return h, reader.Finish()
}
