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
	// MaxUplinkBatchSize is the size at which a light node ends a link message. One more message of any kind still fits the link.
	MaxUplinkBatchSize = 24 << 10
	// CircuitLinger is how long relays keep a circuit once its last height is certified.
	CircuitLinger = 40 * time.Second
	// KeepaliveInterval is the longest time between two messages of a light node on a connection.
	// It is below the idle timeout of common NATs and proxies, which is 60 s or more.
	KeepaliveInterval = 52 * time.Second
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

// Prepare sends two spare keys to their relays. It has no answer.
type Prepare struct {
	MiddleIndex int
	Preparation onion.Preparation
}

func (*Prepare) getType() messageType { return typePrepare }

func (m *Prepare) appendBody(dst []byte) []byte {
	return append(appendRelayIndex(m.MiddleIndex, dst), m.Preparation[:]...)
}

func (m *Prepare) readBody(reader *wire.Reader) {
	m.MiddleIndex = readRelayIndex(reader)
	reader.ReadInto(m.Preparation[:])
}

// Close stops the delivery of a circuit's replies. The middle and the exit learn of it a few blocks later.
type Close struct{ CircuitID uint16 }

func (*Close) getType() messageType           { return typeClose }
func (m *Close) appendBody(dst []byte) []byte { return binary.BigEndian.AppendUint16(dst, m.CircuitID) }
func (m *Close) readBody(reader *wire.Reader) { m.CircuitID = reader.ReadUint16() }

// GetHeaders asks for the announcements and fraud notices of some heights.
type GetHeaders struct{ Heights onion.HeightRange }

func (*GetHeaders) getType() messageType           { return typeGetHeaders }
func (m *GetHeaders) appendBody(dst []byte) []byte { return m.Heights.Append(dst) }
func (m *GetHeaders) readBody(reader *wire.Reader) { m.Heights = onion.ReadHeightRange(reader) }

// GetRecord asks for the evidence against a header, or for its announcement if it is not rejected.
type GetRecord struct{ HeaderHash header.Hash }

func (*GetRecord) getType() messageType           { return typeGetRecord }
func (m *GetRecord) appendBody(dst []byte) []byte { return append(dst, m.HeaderHash[:]...) }
func (m *GetRecord) readBody(reader *wire.Reader) { m.HeaderHash = reader.ReadHash() }

// Poll asks for a Status, preceded by the announcement of the relay's head if that is above the node's Head.
type Poll struct{ Head uint64 }

func (*Poll) getType() messageType           { return typePoll }
func (m *Poll) appendBody(dst []byte) []byte { return binary.BigEndian.AppendUint64(dst, m.Head) }
func (m *Poll) readBody(reader *wire.Reader) { m.Head = readHeight(reader) }

// Subscribe asks a relay to become the node's entry. The answer is a Refusal, or
// the newest announcements above the node's Head followed by Hints.
type Subscribe struct {
	Head uint64
	// IsCancelled ends the subscription and its circuits instead. It has no answer.
	IsCancelled bool
}

func (*Subscribe) getType() messageType { return typeSubscribe }

func (m *Subscribe) appendBody(dst []byte) []byte {
	return wire.AppendBool(binary.BigEndian.AppendUint64(dst, m.Head), m.IsCancelled)
}

func (m *Subscribe) readBody(reader *wire.Reader) {
	*m = Subscribe{Head: readHeight(reader), IsCancelled: reader.ReadBool()}
}

// Offer gives a relay a header that it may lack and whose cells the light node retains.
type Offer struct {
	Header header.Header
	// Certificate is the header's joint certificate, or empty if the node did not retain it.
	Certificate header.Certificate
}

func (*Offer) getType() messageType { return typeOffer }

func (m *Offer) appendBody(dst []byte) []byte { return append(m.Header.Append(dst), m.Certificate...) }

func (m *Offer) readBody(reader *wire.Reader) {
	*m = Offer{Header: header.Read(reader)}
	if reader.Len() > 0 {
		m.Certificate = reader.ReadRemaining()
	}
	if len(m.Certificate) > header.MaxJointCertificateSize {
		reader.Fail(fmt.Errorf("certificate size %d exceeds %d", len(m.Certificate), header.MaxJointCertificateSize))
	}
}
