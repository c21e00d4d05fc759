// Package onion implements the cryptography of sampling circuits: the two HPKE
// layers of a circuit request, and the symmetric layers of replies and uploads.
// docs/formats/circuits.md specifies the formats.
package onion

import (
	"crypto/hpke"
	"encoding/binary"
	"fmt"

	"github.com/baltra/dasnet/internal/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/wire"
)

const (
	encapsulatedKeySize = 65 // An uncompressed P-256 point.
	tagSize             = 16
	layerOverhead       = encapsulatedKeySize + tagSize

	// ExitLayerSize is the size of a request between the middle and the exit.
	ExitLayerSize = layerOverhead + 1 + len(Seed{})
	// MiddleLayerSize is the size of a request between the light node and the middle.
	MiddleLayerSize = layerOverhead + 2 + 8 + ExitLayerSize

	middleLabel     = "dasnet/1 middle"
	exitLabel       = "dasnet/1 exit"
	exporterContext = "dasnet/1 circuit key"
)

// MiddleLayer is a circuit request sealed to the middle.
type MiddleLayer [MiddleLayerSize]byte

// ExitLayer is a circuit request sealed to the exit.
type ExitLayer [ExitLayerSize]byte

// ReplayTag identifies a MiddleLayer among those that open successfully.
type ReplayTag [16]byte

// Path holds the roster indices of a circuit's three distinct relays.
type Path struct{ Entry, Middle, Exit int }

// Subscription is what the exit learns: which cell to push for each header.
type Subscription struct {
	ShardIndex int
	Seed       Seed
}

// Request is everything that a light node chooses for one circuit.
type Request struct {
	Path
	Subscription
	Heights HeightRange
	// IssueHeight is the light node's head. It bounds how long a middle must remember the request to detect a replay.
	IssueHeight uint64
}

// Forward is what the middle learns.
type Forward struct {
	ExitIndex   int
	IssueHeight uint64
	Layer       ExitLayer
}

// Seal encrypts request with fresh HPKE layers and returns the circuit's keys.
func Seal(network *roster.Network, request Request) (MiddleLayer, Keys, error) {
	exitLayer, exitKey, err := sealLayer(network.Relays[request.Exit].OnionKey,
		encodeInfo(exitLabel, network, request.Middle, request.Heights),
		append([]byte{byte(request.ShardIndex)}, request.Seed[:]...))
	if err != nil {
		return MiddleLayer{}, Keys{}, fmt.Errorf("seal layer for exit %d: %w", request.Exit, err)
	}
	plaintext := binary.BigEndian.AppendUint16(make([]byte, 0, MiddleLayerSize), uint16(request.Exit))
	plaintext = append(binary.BigEndian.AppendUint64(plaintext, request.IssueHeight), exitLayer...)
	middleLayer, middleKey, err := sealLayer(network.Relays[request.Middle].OnionKey,
		encodeInfo(middleLabel, network, request.Entry, request.Heights), plaintext)
	if err != nil {
		return MiddleLayer{}, Keys{}, fmt.Errorf("seal layer for middle %d: %w", request.Middle, err)
	}
	return MiddleLayer(middleLayer), Keys{Middle: MiddleKey(middleKey), Exit: ExitKey(exitKey)}, nil
}

// Open removes the middle's layer. It fails unless the light node sealed it for entryIndex and heights.
func (l *MiddleLayer) Open(network *roster.Network, key hpke.PrivateKey, entryIndex int, heights HeightRange) (Forward, MiddleKey, error) {
	plaintext, circuitKey, err := openLayer(key, encodeInfo(middleLabel, network, entryIndex, heights), l[:])
	if err != nil {
		return Forward{}, MiddleKey{}, fmt.Errorf("open layer from entry %d: %w", entryIndex, err)
	}
	reader := wire.NewReader(plaintext)
	forward := Forward{ExitIndex: int(reader.ReadUint16()), IssueHeight: reader.ReadUint64()}
	reader.ReadInto(forward.Layer[:])
	if forward.ExitIndex >= len(network.Relays) {
		return Forward{}, MiddleKey{}, fmt.Errorf("exitIndex %d out of range [0, %d)", forward.ExitIndex, len(network.Relays))
	}
	return forward, MiddleKey(circuitKey), nil
}

// ReplayTag returns a prefix of the ephemeral key's x coordinate, which Open authenticates.
func (l *MiddleLayer) ReplayTag() ReplayTag { return ReplayTag(l[1:]) }

// Open removes the exit's layer. It fails unless the light node sealed it for middleIndex and heights.
func (l *ExitLayer) Open(network *roster.Network, key hpke.PrivateKey, middleIndex int, heights HeightRange) (Subscription, ExitKey, error) {
	plaintext, circuitKey, err := openLayer(key, encodeInfo(exitLabel, network, middleIndex, heights), l[:])
	if err != nil {
		return Subscription{}, ExitKey{}, fmt.Errorf("open layer from middle %d: %w", middleIndex, err)
	}
	if plaintext[0] >= square.ShardCount {
		return Subscription{}, ExitKey{}, fmt.Errorf("shardIndex %d out of range [0, %d)", plaintext[0], square.ShardCount)
	}
	return Subscription{ShardIndex: int(plaintext[0]), Seed: Seed(plaintext[1:])}, ExitKey(circuitKey), nil
}

// encodeInfo binds a layer to the fields that travel beside it in the clear, so that no relay can use them as a tag.
func encodeInfo(label string, network *roster.Network, previousHop int, heights HeightRange) []byte {
	info := append(append(make([]byte, 0, 64), label...), network.ID[:]...)
	return heights.Append(binary.BigEndian.AppendUint16(info, uint16(previousHop)))
}

func sealLayer(recipient hpke.PublicKey, info, plaintext []byte) (layer, circuitKey []byte, err error) {
	encapsulatedKey, sender, err := hpke.NewSender(recipient, hpke.HKDFSHA256(), hpke.AES128GCM(), info)
	if err != nil {
		return nil, nil, err
	}
	ciphertext, err := sender.Seal(nil, plaintext)
	if err != nil {
		return nil, nil, err
	}
	circuitKey, err = sender.Export(exporterContext, keySize)
	return append(encapsulatedKey, ciphertext...), circuitKey, err
}

func openLayer(key hpke.PrivateKey, info, layer []byte) (plaintext, circuitKey []byte, err error) {
	recipient, err := hpke.NewRecipient(layer[:encapsulatedKeySize:encapsulatedKeySize], key, hpke.HKDFSHA256(), hpke.AES128GCM(), info)
	if err != nil {
		return nil, nil, err
	}
	if plaintext, err = recipient.Open(nil, layer[encapsulatedKeySize:]); err != nil {
		return nil, nil, err
	}
	circuitKey, err = recipient.Export(exporterContext, keySize)
	return plaintext, circuitKey, err
}
