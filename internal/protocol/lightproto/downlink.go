package lightproto

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

// Status ends a relay's greeting and its answer to a Poll.
type Status struct {
	// Head is the highest height with a joint certificate, Oldest the lowest height with
	// a record, and Pruned the highest height that left retention. Each is 0 if there is none.
	Head, Oldest, Pruned uint64
	// Delivered is the height up to which the relay has sent its subscribers every reply, or a dummy for it.
	Delivered uint64
	// DownRelays holds the indices of the relays that the sender finds down or slow.
	DownRelays wire.Bitmap
}

func (*Status) getType() messageType { return typeStatus }

func (m *Status) appendBody(dst []byte) []byte {
	for _, height := range []uint64{m.Head, m.Oldest, m.Pruned, m.Delivered} {
		dst = binary.BigEndian.AppendUint64(dst, height)
	}
	return wire.AppendVariable(dst, m.DownRelays)
}

func (m *Status) readBody(reader *wire.Reader) {
	*m = Status{
		Head: readHeight(reader), Oldest: readHeight(reader), Pruned: readHeight(reader),
		Delivered: readHeight(reader), DownRelays: readDownRelays(reader),
	}
}

// Announcement introduces a header. Certificate is its joint certificate, or empty if none exists yet.
type Announcement struct {
	Header      header.Header
	ShardRoots  square.ShardRoots
	Certificate header.Certificate
}

func (*Announcement) getType() messageType { return typeAnnouncement }

func (m *Announcement) appendBody(dst []byte) []byte {
	dst = m.Header.Append(dst)
	for _, root := range m.ShardRoots {
		dst = append(dst, root[:]...)
	}
	return append(dst, m.Certificate...)
}

func (m *Announcement) readBody(reader *wire.Reader) {
	m.Header = header.Read(reader)
	for index := range m.ShardRoots {
		m.ShardRoots[index] = reader.ReadHash()
	}
	m.Certificate = reader.ReadRemaining()
}

// Replies carries encrypted samples of one block.
type Replies struct {
	HeaderHash header.Hash
	ReplySize  int
	// Entries is a sequence of 2-byte circuit IDs, each followed by ReplySize bytes.
	Entries []byte
}

// Add appends one reply of ReplySize bytes.
func (m *Replies) Add(circuitID uint16, reply []byte) {
	m.Entries = append(binary.BigEndian.AppendUint16(m.Entries, circuitID), reply...)
}

// ExtendReplies appends one reply to message, which holds exactly one encoded Replies.
func ExtendReplies(message []byte, circuitID uint16, reply []byte) []byte {
	message = append(binary.BigEndian.AppendUint16(message, circuitID), reply...)
	binary.BigEndian.PutUint32(message[1:], uint32(len(message)-5))
	return message
}

// All iterates over circuit IDs and their replies.
func (m *Replies) All() iter.Seq2[uint16, []byte] {
	return func(yield func(uint16, []byte) bool) {
		for entry := range slices.Chunk(m.Entries, 2+m.ReplySize) {
			if !yield(binary.BigEndian.Uint16(entry), entry[2:]) {
				return
			}
		}
	}
}

func (*Replies) getType() messageType { return typeReplies }

func (m *Replies) appendBody(dst []byte) []byte {
	return append(binary.BigEndian.AppendUint16(append(dst, m.HeaderHash[:]...), uint16(m.ReplySize)), m.Entries...)
}

func (m *Replies) readBody(reader *wire.Reader) {
	*m = Replies{HeaderHash: reader.ReadHash(), ReplySize: int(reader.ReadUint16()), Entries: reader.ReadRemaining()}
	if len(m.Entries)%(2+m.ReplySize) != 0 {
		reader.Fail(fmt.Errorf("%d bytes of entries are not a multiple of the entry size %d", len(m.Entries), 2+m.ReplySize))
	}
}

// CircuitState is what a relay reports about a circuit.
type CircuitState uint8

const (
	// CircuitLost means that a relay refused the circuit, that one of its relays is down, or that it expired.
	CircuitLost CircuitState = iota
	// CircuitEstablished means that the middle accepted the circuit.
	CircuitEstablished
	// CircuitOverloaded means that a relay had no capacity for the circuit. The node retries after OverloadRetryDelay.
	CircuitOverloaded
)

// OverloadRetryDelay is the least time for which a node does not replace an overloaded circuit.
const OverloadRetryDelay = time.Second

// ReadCircuitState decodes and validates a state.
func ReadCircuitState(reader *wire.Reader) CircuitState {
	state := CircuitState(reader.ReadUint8())
	if state > CircuitOverloaded {
		reader.Fail(fmt.Errorf("circuit state %d out of range [0, %d]", state, CircuitOverloaded))
	}
	return state
}

// CircuitStatus reports a change of a circuit's state. Any state but CircuitEstablished ends the circuit.
type CircuitStatus struct {
	CircuitID uint16
	State     CircuitState
}

func (*CircuitStatus) getType() messageType { return typeCircuitStatus }

func (m *CircuitStatus) appendBody(dst []byte) []byte {
	return append(binary.BigEndian.AppendUint16(dst, m.CircuitID), byte(m.State))
}

func (m *CircuitStatus) readBody(reader *wire.Reader) {
	*m = CircuitStatus{CircuitID: reader.ReadUint16(), State: ReadCircuitState(reader)}
}

// FullWeight is the weight of a relay that keeps up with its share of the circuits.
const FullWeight = 16

// MaxShareRatio bounds the share of circuits that weights give one relay, relative to the uniform share.
const MaxShareRatio = 1.25

// Hints is what the entry believes about every relay. The first one accepts a Subscribe, and later ones replace it.
type Hints struct {
	// Incarnations is indexed by relay, and is 0 for a relay that is down or slow.
	Incarnations []onion.Incarnation
	// Weights is indexed by relay, and says how large a share of new circuits each one asks for.
	// It is empty if every relay has FullWeight.
	Weights []uint8
}

func (*Hints) getType() messageType { return typeHints }

func (m *Hints) appendBody(dst []byte) []byte {
	return append(wire.AppendList(dst, m.Incarnations, func(incarnation onion.Incarnation, dst []byte) []byte {
		return binary.BigEndian.AppendUint32(dst, uint32(incarnation))
	}), m.Weights...)
}

func (m *Hints) readBody(reader *wire.Reader) {
	m.Incarnations = wire.ReadList(reader, 4, func(reader *wire.Reader) onion.Incarnation {
		return onion.Incarnation(reader.ReadUint32())
	})
	if m.Weights = reader.ReadRemaining(); len(m.Weights) > 0 && (len(m.Weights) != len(m.Incarnations) || slices.Max(m.Weights) > FullWeight) {
		reader.Fail(fmt.Errorf("%d weights up to %d, expected %d up to %d", len(m.Weights), slices.Max(m.Weights), len(m.Incarnations), FullWeight))
	}
}

// readHeight admits the height after header.MaxHeight, and leaves room for arithmetic without overflow.
func readHeight(reader *wire.Reader) uint64 {
	height := reader.ReadUint64()
	if height > header.MaxHeight+1 {
		reader.Fail(fmt.Errorf("height %d out of range [0, 2^53]", height))
	}
	return height
}

func appendRelayIndex(relayIndex int, dst []byte) []byte {
	return binary.BigEndian.AppendUint16(dst, uint16(relayIndex))
}

func readRelayIndex(reader *wire.Reader) int { return int(reader.ReadUint16()) }

func readDownRelays(reader *wire.Reader) wire.Bitmap {
	return reader.ReadVariable(wire.GetBitmapSize(roster.MaxRelayCount))
}
