// Package onion implements the cryptography of sampling circuits: the two HPKE
// layers of a circuit request or an upload, and the symmetric layers of replies.
// docs/formats/circuits.md specifies the formats.
package onion

import (
	"crypto/ecdh"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// ExitLayerSize is the size of a request between the middle and the exit.
	ExitLayerSize = layerOverhead + 1 + maxSeedCount*len(Seed{})
	// MiddleLayerSize is the size of a request between the light node and the middle.
	MiddleLayerSize = layerOverhead + 2 + 8 + 4 + ExitLayerSize

	middleLabel = "dasnet/2 middle"
	exitLabel   = "dasnet/2 exit"
)

// MiddleLayer is a circuit request sealed to the middle.
type MiddleLayer [MiddleLayerSize]byte

// ExitLayer is a circuit request sealed to the exit.
type ExitLayer [ExitLayerSize]byte

// ReplayTag identifies a MiddleLayer among those that open successfully.
type ReplayTag [16]byte

// Incarnation is a random non-zero number that a relay draws at each start.
type Incarnation uint32

// Path holds the roster indices of a circuit's three distinct relays.
type Path struct{ Entry, Middle, Exit int }

// Validity bounds the requests that a middle must remember to detect a replay.
type Validity struct {
	// IssueHeight is the light node's head. A middle refuses a request whose IssueHeight is far from its own head.
	IssueHeight uint64
	// Incarnation is the middle's, so a request from before its restart is refused.
	Incarnation Incarnation
}

// Request is everything that a light node chooses for one circuit.
type Request struct {
	Path
	Subscription
	Validity
}

// Forward is what the middle learns.
type Forward struct {
	Validity
	ExitIndex int
	Layer     ExitLayer
}

// Seal encrypts the request with two layers. It consumes middle and exit, which are for those relays of the path.
func (r *Request) Seal(network *roster.Network, middle, exit Encapsulation) (MiddleLayer, Keys) {
	plaintext := append(make([]byte, 0, MiddleLayerSize), byte(r.Class))
	for _, seed := range r.Seeds {
		plaintext = append(plaintext, seed[:]...)
	}
	exitLayer, exitKey := exit.sealLayer(encodeBinding(exitLabel, network, r.Middle, r.Heights), plaintext)

	plaintext = binary.BigEndian.AppendUint16(plaintext[:0], uint16(r.Exit))
	plaintext = binary.BigEndian.AppendUint64(plaintext, r.IssueHeight)
	plaintext = binary.BigEndian.AppendUint32(plaintext, uint32(r.Incarnation))
	plaintext = append(plaintext, exitLayer...)
	middleLayer, middleKey := middle.sealLayer(encodeBinding(middleLabel, network, r.Entry, r.Heights), plaintext)
	return MiddleLayer(middleLayer), Keys{Middle: middleKey, Exit: exitKey}
}

// Open removes the middle's layer. It fails unless the light node sealed it for entryIndex and heights.
func (l *MiddleLayer) Open(
	network *roster.Network, key *ecdh.PrivateKey, entryIndex int, heights HeightRange,
) (Forward, MiddleKey, error) {
	return NewKeyCache(network, key, 0).OpenMiddleLayer(l, entryIndex, heights)
}

// OpenMiddleLayer is MiddleLayer.Open, and consumes the layer's cached key if there is one.
func (c *KeyCache) OpenMiddleLayer(l *MiddleLayer, entryIndex int, heights HeightRange) (Forward, MiddleKey, error) {
	network := c.network
	plaintext, circuitKey, err := c.openLayer(encodeBinding(middleLabel, network, entryIndex, heights), l[:])
	if err != nil {
		return Forward{}, MiddleKey{}, fmt.Errorf("open layer from entry %d: %w", entryIndex, err)
	}
	reader := wire.NewReader(plaintext)
	forward := Forward{ExitIndex: int(reader.ReadUint16())}
	forward.IssueHeight = reader.ReadUint64()
	forward.Incarnation = Incarnation(reader.ReadUint32())
	reader.ReadInto(forward.Layer[:])
	if forward.ExitIndex >= len(network.Relays) {
		return Forward{}, MiddleKey{}, fmt.Errorf("exitIndex %d out of range [0, %d)", forward.ExitIndex, len(network.Relays))
	}
	return forward, circuitKey, nil
}

// Open removes the exit's layer. It fails unless the light node sealed it for middleIndex and heights.
func (l *ExitLayer) Open(
	network *roster.Network, key *ecdh.PrivateKey, middleIndex int, heights HeightRange,
) (Subscription, ExitKey, error) {
	return NewKeyCache(network, key, 0).OpenExitLayer(l, middleIndex, heights)
}

// OpenExitLayer is ExitLayer.Open, and consumes the layer's cached key if there is one.
func (c *KeyCache) OpenExitLayer(l *ExitLayer, middleIndex int, heights HeightRange) (Subscription, ExitKey, error) {
	plaintext, circuitKey, err := c.openLayer(encodeBinding(exitLabel, c.network, middleIndex, heights), l[:])
	if err != nil {
		return Subscription{}, ExitKey{}, fmt.Errorf("open layer from middle %d: %w", middleIndex, err)
	}
	reader := wire.NewReader(plaintext)
	subscription := Subscription{Class: Class(reader.ReadUint8()), Heights: heights}
	for index := range subscription.Seeds {
		reader.ReadInto(subscription.Seeds[index][:])
	}
	if subscription.Class >= ClassCount {
		return Subscription{}, ExitKey{}, fmt.Errorf("class %d out of range [0, %d)", subscription.Class, ClassCount)
	}
	return subscription, circuitKey, nil
}

// ReplayTag returns a prefix of the encoded ephemeral key. Several encodings yield the same X25519
// secret, but HPKE hashes the encoding too, so the layer opens only with the sender's.
func (l *MiddleLayer) ReplayTag() ReplayTag { return ReplayTag(l[:]) }

// encodeBinding returns the associated data that binds a layer to the fields that travel
// beside it in the clear, so that no relay can use them as a tag.
func encodeBinding(label string, network *roster.Network, previousHop int, heights HeightRange) []byte {
	binding := slices.Concat([]byte(label), network.ID[:])
	return heights.Append(binary.BigEndian.AppendUint16(binding, uint16(previousHop)))
}
