// Package linkability measures promise P5 on a running devnet.
//
// Every relay follows the protocol and logs what it can observe (RunRelay).
// After the run, Measure downloads the logs. A guesser, which gets only the logs
// of one coalition, names the asker of a cell and compares pairs of cells. The
// scorer alone knows the light nodes' secrets. docs/anonymity.md has the method.
package linkability

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// ObservationKind names an event and the role in which a relay saw it.
type ObservationKind uint8

const (
	RelayStarted ObservationKind = iota + 1
	// EntryConnected, EntryDisconnected and EntryReceivedPoll also apply to standby connections.
	EntryConnected
	EntryDisconnected
	EntryReceivedPoll
	// EntryReceivedMonitor names the node's entry, as PeerIndex, to a standby.
	EntryReceivedMonitor
	EntryReceivedSubscription
	EntryReceivedCancellation
	EntryReceivedRequests
	EntrySentRequests
	EntryReceivedReplies
	EntrySentCloses
	ExitReceivedCloses
	// A preparation travels like a request without heights. Its tags are those of its two keys.
	EntryReceivedPreparations
	EntrySentPreparations
	MiddleReceivedPreparations
	ExitReceivedKeys
	EntryReceivedUploads
	EntrySentUploads
	MiddleReceivedRequests
	MiddleReceivedUploads
	ExitReceivedRequests
	ExitSentReplies
	ExitReceivedUploads
	ExitScatteredCells
	// RelayReleasedCells is a reply to a recovery call. Storage nodes see it too.
	RelayReleasedCells
)

// Observation is one frame, or one event of a connection, in a relay's log.
type Observation struct {
	Kind ObservationKind
	Time history.Time
	// PeerIndex is the relay at the other end of a server link.
	PeerIndex int
	// Address is the socket address of a light node.
	Address string
	// Height is the block of replies or of released cells, or the head in a poll or a subscription.
	Height uint64
	// Items are in wire order. Only the first reply of each circuit is listed.
	Items []Item
}

// Item is one request, reply, upload or cell. Fields that do not apply are zero.
type Item struct {
	CircuitID uint64
	Heights   onion.HeightRange
	// Tag identifies a ciphertext on the link, or a cell.
	Tag Tag
	// KeyTag identifies the encapsulated key of a request, which a preparation may have carried earlier.
	KeyTag Tag
	// InnerTag identifies the ciphertext that a middle decrypted, or the cell that an exit decrypted.
	InnerTag Tag
	// Class and Seeds are what an exit decrypted from the request.
	Class onion.Class
	// Seeds holds one onion.Seed for each group that Heights overlaps.
	Seeds []byte
	// Block identifies the header of an upload or a released cell.
	Block Tag
	// ExitIndex is what a middle decrypted from an upload.
	ExitIndex int
	// ShardIndex and CellIndex, which is row-major, locate a released cell.
	ShardIndex, CellIndex int
}

// Tag is a short digest by which two relays recognize the same bytes.
type Tag uint64

// ComputeTag returns the Tag of the concatenation of parts.
func ComputeTag(parts ...[]byte) Tag {
	digest := sha256.Sum256(slices.Concat(parts...))
	return Tag(binary.BigEndian.Uint64(digest[:]))
}

// EncodeSeeds returns the value of Item.Seeds for subscription.
func EncodeSeeds(subscription *onion.Subscription) (encoded []byte) {
	heights := subscription.Heights
	groupCount := heights.Last/onion.GroupLength - heights.First/onion.GroupLength + 1
	for _, seed := range subscription.Seeds[:groupCount] {
		encoded = append(encoded, seed[:]...)
	}
	return encoded
}
