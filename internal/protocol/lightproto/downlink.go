package lightproto

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

// HeartbeatInterval is the longest time between two Beacons messages.
const HeartbeatInterval = 2500 * time.Millisecond

// Hello ends the entry's greeting, which carries its hints and its newest headers.
type Hello struct {
	Time time.Time
	// Oldest and Head bound the certified heights that the entry knows. Both are 0 if it knows none.
	Oldest, Head uint64
	// Frauds names the fraud proofs from Head on. A node asks for those that it lacks.
	Frauds []FraudClaim
}

func (*Hello) getType() messageType { return typeHello }

func (m *Hello) appendBody(dst []byte) []byte {
	return appendFraudClaims(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(appendTime(dst, m.Time), m.Oldest), m.Head), m.Frauds)
}

func (m *Hello) readBody(reader *wire.Reader) {
	*m = Hello{Time: readTime(reader), Oldest: reader.ReadUint64(), Head: reader.ReadUint64(), Frauds: readFraudClaims(reader)}
}

// Announcement introduces a header. Certificate is empty if none exists yet.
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

// Certificate completes an Announcement that had none.
type Certificate struct {
	HeaderHash  header.Hash
	Certificate header.Certificate
}

func (*Certificate) getType() messageType { return typeCertificate }

func (m *Certificate) appendBody(dst []byte) []byte {
	return append(append(dst, m.HeaderHash[:]...), m.Certificate...)
}

func (m *Certificate) readBody(reader *wire.Reader) {
	*m = Certificate{HeaderHash: reader.ReadHash(), Certificate: reader.ReadRemaining()}
}

// Fraud proves that a block is encoded incorrectly.
type Fraud struct {
	Header header.Header
	Proof  []byte
}

func (*Fraud) getType() messageType           { return typeFraud }
func (m *Fraud) appendBody(dst []byte) []byte { return append(m.Header.Append(dst), m.Proof...) }

func (m *Fraud) readBody(reader *wire.Reader) {
	*m = Fraud{Header: header.Read(reader), Proof: reader.ReadRemaining()}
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

// CircuitStatus reports that the exit accepted a circuit, or that a relay refused or lost it.
type CircuitStatus struct {
	CircuitID   uint16
	Established bool
}

func (*CircuitStatus) getType() messageType { return typeCircuitStatus }

func (m *CircuitStatus) appendBody(dst []byte) []byte {
	return wire.AppendBool(binary.BigEndian.AppendUint16(dst, m.CircuitID), m.Established)
}

func (m *CircuitStatus) readBody(reader *wire.Reader) {
	*m = CircuitStatus{CircuitID: reader.ReadUint16(), Established: reader.ReadBool()}
}

// Hints is what the entry believes about other relays. It replaces earlier hints.
type Hints struct {
	// RelayIndices holds the relays that are down or slow.
	RelayIndices []int
	// UnverifiedHeights holds the recent heights that too few relays have verified for a retry to yield a verdict.
	UnverifiedHeights []uint64
}

func (*Hints) getType() messageType { return typeHints }

func (m *Hints) appendBody(dst []byte) []byte {
	dst = wire.AppendList(dst, m.RelayIndices, appendRelayIndex)
	return wire.AppendList(dst, m.UnverifiedHeights, func(height uint64, dst []byte) []byte { return binary.BigEndian.AppendUint64(dst, height) })
}

func (m *Hints) readBody(reader *wire.Reader) {
	m.RelayIndices = wire.ReadList(reader, 2, readRelayIndex)
	if m.UnverifiedHeights = wire.ReadList(reader, 8, (*wire.Reader).ReadUint64); len(m.UnverifiedHeights) > HintedHeightCount {
		reader.Fail(fmt.Errorf("hints have %d heights, more than %d", len(m.UnverifiedHeights), HintedHeightCount))
	}
}

// Beacons holds one beacon or one renewal from each of the witnesses of the last Audit, or
// of a quorum of relays. Before the first Audit it is empty, and shows only that the entry is running.
type Beacons struct {
	Beacons []Beacon
	// Renewals are for relays that were in the connection's previous Beacons.
	Renewals []Renewal
}

func (*Beacons) getType() messageType { return typeBeacons }

func (m *Beacons) appendBody(dst []byte) []byte {
	return wire.AppendList(wire.AppendList(dst, m.Beacons, Beacon.Append), m.Renewals, Renewal.append)
}

func (m *Beacons) readBody(reader *wire.Reader) {
	*m = Beacons{Beacons: wire.ReadList(reader, minBeaconSize, ReadBeacon), Renewals: wire.ReadList(reader, renewalSize, readRenewal)}
}

// RecoveryCall asks for the cells that the light node retains of a block.
type RecoveryCall struct{ HeaderHash header.Hash }

func (*RecoveryCall) getType() messageType           { return typeRecoveryCall }
func (m *RecoveryCall) appendBody(dst []byte) []byte { return append(dst, m.HeaderHash[:]...) }
func (m *RecoveryCall) readBody(reader *wire.Reader) { m.HeaderHash = reader.ReadHash() }

func appendTime(dst []byte, value time.Time) []byte {
	return binary.BigEndian.AppendUint64(dst, uint64(value.UnixMilli()))
}

func readTime(reader *wire.Reader) time.Time { return time.UnixMilli(int64(reader.ReadUint64())) }

func appendRelayIndex(relayIndex int, dst []byte) []byte {
	return binary.BigEndian.AppendUint16(dst, uint16(relayIndex))
}

func readRelayIndex(reader *wire.Reader) int { return int(reader.ReadUint16()) }
