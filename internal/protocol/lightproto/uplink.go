package lightproto

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

const (
	// MaxCircuitCount is the number of circuits that one connection may hold open.
	MaxCircuitCount = 512
	// CircuitLinger is how long relays keep a circuit once its last height is certified.
	CircuitLinger = 40 * time.Second
	// ReplayedHeightCount is the number of heights, from the head down, whose replies a middle keeps for a Move.
	ReplayedHeightCount = 2
)

// Route is what an entry learns about a circuit. CircuitID must differ from the connection's open circuits.
type Route struct {
	CircuitID   uint16
	MiddleIndex int
	Heights     onion.HeightRange
}

func (r Route) append(dst []byte) []byte {
	return r.Heights.Append(appendRelayIndex(r.MiddleIndex, binary.BigEndian.AppendUint16(dst, r.CircuitID)))
}

func readRoute(reader *wire.Reader) Route {
	return Route{CircuitID: reader.ReadUint16(), MiddleIndex: readRelayIndex(reader), Heights: onion.ReadHeightRange(reader)}
}

// Open creates a circuit.
type Open struct {
	Route
	Layer onion.MiddleLayer
}

func (*Open) getType() messageType           { return typeOpen }
func (m *Open) appendBody(dst []byte) []byte { return append(m.append(dst), m.Layer[:]...) }

func (m *Open) readBody(reader *wire.Reader) {
	m.Route = readRoute(reader)
	reader.ReadInto(m.Layer[:])
}

// Move continues a circuit of an earlier connection. The middle repeats its replies for the ReplayedHeightCount newest heights.
type Move struct {
	Route
	Ticket onion.MoveTicket
}

func (*Move) getType() messageType           { return typeMove }
func (m *Move) appendBody(dst []byte) []byte { return append(m.append(dst), m.Ticket[:]...) }

func (m *Move) readBody(reader *wire.Reader) {
	m.Route = readRoute(reader)
	reader.ReadInto(m.Ticket[:])
}

// Close stops the delivery of a circuit's replies. The middle and the exit are not told.
type Close struct{ CircuitID uint16 }

func (*Close) getType() messageType           { return typeClose }
func (m *Close) appendBody(dst []byte) []byte { return binary.BigEndian.AppendUint16(dst, m.CircuitID) }
func (m *Close) readBody(reader *wire.Reader) { m.CircuitID = reader.ReadUint16() }

// GetHeaders asks for the announcements and fraud proofs of some heights.
type GetHeaders struct{ Heights onion.HeightRange }

func (*GetHeaders) getType() messageType           { return typeGetHeaders }
func (m *GetHeaders) appendBody(dst []byte) []byte { return m.Heights.Append(dst) }
func (m *GetHeaders) readBody(reader *wire.Reader) { m.Heights = onion.ReadHeightRange(reader) }

// Audit asks for signed beacons that are fresh at Time, and for their renewals from then on.
type Audit struct {
	Time time.Time
	// Witnesses holds no relay, or WitnessCount relays whose beacons the node accepts instead of a quorum.
	Witnesses []int
}

func (*Audit) getType() messageType { return typeAudit }

func (m *Audit) appendBody(dst []byte) []byte {
	return wire.AppendList(appendTime(dst, m.Time), m.Witnesses, appendRelayIndex)
}

func (m *Audit) readBody(reader *wire.Reader) {
	*m = Audit{Time: readTime(reader), Witnesses: wire.ReadList(reader, 2, readRelayIndex)}
	if len(m.Witnesses) != 0 && len(m.Witnesses) != WitnessCount {
		reader.Fail(fmt.Errorf("%d witnesses, expected 0 or %d", len(m.Witnesses), WitnessCount))
	}
}

// Offer gives the entry a header that it lacks and whose cells the light node retains.
type Offer struct{ Header header.Header }

func (*Offer) getType() messageType           { return typeOffer }
func (m *Offer) appendBody(dst []byte) []byte { return m.Header.Append(dst) }
func (m *Offer) readBody(reader *wire.Reader) { m.Header = header.Read(reader) }
