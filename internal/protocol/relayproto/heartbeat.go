package relayproto

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// MaxHeartbeatSize bounds an encoded Heartbeat.
	MaxHeartbeatSize = 24 + 2*((roster.MaxRelayCount+7)/8)
	// FullLoad is the load of a relay that is never idle.
	FullLoad = 100
)

// Rating is what one relay reports to another about the latter's pushes.
type Rating uint8

const (
	// RatingTimely asks for nothing.
	RatingTimely Rating = iota
	// RatingTrailing means that the sender gives the receiver no weight, has slack, and asks it to dismiss its subscribers between blocks.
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
	// SentAt is the sender's clock in milliseconds. Echo is the last SentAt of the receiver plus the time since its arrival, or 0 before the first.
	SentAt, Echo uint32
	// SilentRelays holds the relays that have left a probe of the sender unanswered, and TrailingRelays those whose last push trailed there.
	// Each is empty if there are none.
	SilentRelays, TrailingRelays wire.Bitmap
}

// EncodeHeartbeat encodes a frame of KindHeartbeat.
func EncodeHeartbeat(heartbeat Heartbeat) []byte {
	encoded := binary.BigEndian.AppendUint32(make([]byte, 0, 24+len(heartbeat.SilentRelays)+len(heartbeat.TrailingRelays)), uint32(heartbeat.Incarnation))
	encoded = append(wire.AppendBool(encoded, heartbeat.IsProbe), byte(heartbeat.Rating), heartbeat.Load, heartbeat.CPULoad)
	encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(encoded, heartbeat.SentAt), heartbeat.Echo)
	return wire.AppendVariable(wire.AppendVariable(encoded, heartbeat.SilentRelays), heartbeat.TrailingRelays)
}

// DecodeHeartbeat decodes a frame of KindHeartbeat.
func DecodeHeartbeat(data []byte) (Heartbeat, error) {
	reader := wire.NewReader(data)
	readBitmap := func() wire.Bitmap { return bytes.Clone(reader.ReadVariable(wire.GetBitmapSize(roster.MaxRelayCount))) }
	h := Heartbeat{
		onion.Incarnation(reader.ReadUint32()), reader.ReadBool(), Rating(reader.ReadUint8()), reader.ReadUint8(), reader.ReadUint8(),
		reader.ReadUint32(), reader.ReadUint32(), readBitmap(), readBitmap(),
	}
	if h.Incarnation == 0 || h.Rating > RatingExcluded || max(h.Load, h.CPULoad) > FullLoad {
		reader.Fail(fmt.Errorf("heartbeat %+v: expected a nonzero incarnation, a rating in [0, %d] and loads in [0, %d]", h, RatingExcluded, FullLoad))
	}
	return h, reader.Finish()
}
