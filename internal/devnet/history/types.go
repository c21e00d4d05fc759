// Package history records what happened in a test network. Every process
// appends events to its own file with a Writer; Load merges the files of many
// hosts onto one clock, and a Follower reads them while they grow. The file
// format is specified in docs/formats/history.md.
package history

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"
)

// Time is microseconds since the Unix epoch on the real clock of the recording
// host, never on a node's simulated clock. Zero means not set.
type Time int64

// Now returns the current time.
func Now() Time { return FromTime(time.Now()) }

// FromTime converts t. The zero time.Time becomes the zero Time.
func FromTime(t time.Time) Time {
	if t.IsZero() {
		return 0
	}
	return Time(t.UnixMicro())
}

// Add returns t+duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration.Microseconds()) }

// Sub returns t-earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t-earlier) * time.Microsecond }

// Hash is a header hash or a content digest. Zero means not known.
type Hash [32]byte

// ComputeDigest returns the content digest (SHA-256) of a block's bytes.
func ComputeDigest(block []byte) Hash { return sha256.Sum256(block) }

// IsZero reports whether h is unset.
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText encodes h as hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText decodes 64 hexadecimal digits.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != 2*len(h) {
		return fmt.Errorf("hash has %d characters, expected %d", len(text), 2*len(h))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// Roles of a Node, as in nodes.json.
const (
	RoleProducer = "producer"
	RoleStorage  = "storage"
	RoleRelay    = "relay"
	RoleSwarm    = "swarm"
	RoleGateway  = "gateway"
)

// Node names a server, a swarm or a gateway. The name survives restarts.
type Node struct {
	Role  string `json:"role"`
	Index int    `json:"index"`
}

func (n Node) String() string { return fmt.Sprintf("%s-%d", n.Role, n.Index) }

// ServerSet lists servers by roster index.
type ServerSet struct {
	Storage []int `json:"storage,omitempty"`
	Relays  []int `json:"relays,omitempty"`
}

// LightID identifies a light node across all hosts. IDs need not be
// consecutive. A node that restarts with an empty store takes a new ID.
type LightID uint32

// Status is a light node's verdict on one header.
type Status uint8

// The verdicts. A node that recorded nothing for a header has StatusUnknown.
const (
	StatusUnknown Status = iota
	StatusAvailable
	StatusRejected
)
