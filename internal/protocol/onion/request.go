// Package onion implements the cryptography of sampling circuits: the two HPKE
// layers of a circuit request, and the symmetric layers of replies and uploads.
// docs/formats/circuits.md specifies the formats.
package onion

import (
	"crypto/ecdh"
	"encoding/binary"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

const (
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

// SealedRequest is a circuit request and the keys that the light node keeps for it.
type SealedRequest struct {
	Layer MiddleLayer
	Keys  Keys
}

// ReceivedLayer is a layer and the fields that arrived beside it in the clear.
// It opens only if the light node sealed it for PreviousHop and Heights.
type ReceivedLayer struct {
	PreviousHop int
	Heights     HeightRange
	// Layer has MiddleLayerSize or ExitLayerSize bytes.
	Layer []byte
}

// OpenedMiddleLayer is the result of opening a MiddleLayer. The other fields are valid if Err is nil.
type OpenedMiddleLayer struct {
	Forward
	Key MiddleKey
	Err error
}

// OpenedExitLayer is the result of opening an ExitLayer. The other fields are valid if Err is nil.
type OpenedExitLayer struct {
	Subscription
	Key ExitKey
	Err error
}

// SealRequests encrypts each request with two fresh HPKE layers. A larger batch costs less per request.
func SealRequests(network *roster.Network, requests []Request) []SealedRequest {
	layers := make([]layer, 0, 2*len(requests))
	for _, request := range requests {
		layers = append(layers, layer{
			recipient: network.Relays[request.Exit].OnionKey,
			info:      encodeInfo(exitLabel, network, request.Middle, request.Heights),
			plaintext: append([]byte{byte(request.ShardIndex)}, request.Seed[:]...),
		}, layer{
			recipient:        network.Relays[request.Middle].OnionKey,
			info:             encodeInfo(middleLabel, network, request.Entry, request.Heights),
			plaintext:        binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(nil, uint16(request.Exit)), request.IssueHeight),
			enclosesPrevious: true,
		})
	}
	sealLayers(layers)
	sealed := make([]SealedRequest, len(requests))
	for index := range sealed {
		exit, middle := &layers[2*index], &layers[2*index+1]
		sealed[index] = SealedRequest{Layer: MiddleLayer(middle.sealed), Keys: Keys{Middle: middle.circuitKey, Exit: exit.circuitKey}}
	}
	return sealed
}

// OpenMiddleLayers removes the middle's layer from each element of received.
func OpenMiddleLayers(network *roster.Network, key *ecdh.PrivateKey, received []ReceivedLayer) []OpenedMiddleLayer {
	opened := make([]OpenedMiddleLayer, len(received))
	for index, l := range openReceivedLayers(network, key, middleLabel, MiddleLayerSize, received) {
		result := &opened[index]
		if result.Err = l.err; l.err != nil {
			continue
		}
		reader := wire.NewReader(l.plaintext)
		result.Key, result.ExitIndex, result.IssueHeight = l.circuitKey, int(reader.ReadUint16()), reader.ReadUint64()
		reader.ReadInto(result.Layer[:])
		if result.ExitIndex >= len(network.Relays) {
			result.Err = fmt.Errorf("exitIndex %d out of range [0, %d)", result.ExitIndex, len(network.Relays))
		}
	}
	return opened
}

// OpenExitLayers removes the exit's layer from each element of received.
func OpenExitLayers(network *roster.Network, key *ecdh.PrivateKey, received []ReceivedLayer) []OpenedExitLayer {
	opened := make([]OpenedExitLayer, len(received))
	for index, l := range openReceivedLayers(network, key, exitLabel, ExitLayerSize, received) {
		switch {
		case l.err != nil:
			opened[index].Err = l.err
		case l.plaintext[0] >= square.ShardCount:
			opened[index].Err = fmt.Errorf("shardIndex %d out of range [0, %d)", l.plaintext[0], square.ShardCount)
		default:
			opened[index] = OpenedExitLayer{Subscription: Subscription{ShardIndex: int(l.plaintext[0]), Seed: Seed(l.plaintext[1:])}, Key: l.circuitKey}
		}
	}
	return opened
}

func openReceivedLayers(network *roster.Network, key *ecdh.PrivateKey, label string, layerSize int, received []ReceivedLayer) []layer {
	layers := make([]layer, len(received))
	for index, r := range received {
		layers[index] = layer{info: encodeInfo(label, network, r.PreviousHop, r.Heights), sealed: r.Layer}
	}
	openLayers(key, layers)
	for index, r := range received {
		l := &layers[index]
		if len(r.Layer) != layerSize {
			l.err = fmt.Errorf("%d bytes, expected %d", len(r.Layer), layerSize)
		}
		if l.err != nil {
			l.err = fmt.Errorf("open layer from relay %d: %w", r.PreviousHop, l.err)
		}
	}
	return layers
}

// Open is OpenMiddleLayers for one layer.
func (l *MiddleLayer) Open(network *roster.Network, key *ecdh.PrivateKey, entryIndex int, heights HeightRange) (Forward, MiddleKey, error) {
	opened := OpenMiddleLayers(network, key, []ReceivedLayer{{entryIndex, heights, l[:]}})[0]
	return opened.Forward, opened.Key, opened.Err
}

// Open is OpenExitLayers for one layer.
func (l *ExitLayer) Open(network *roster.Network, key *ecdh.PrivateKey, middleIndex int, heights HeightRange) (Subscription, ExitKey, error) {
	opened := OpenExitLayers(network, key, []ReceivedLayer{{middleIndex, heights, l[:]}})[0]
	return opened.Subscription, opened.Key, opened.Err
}

// ReplayTag returns a prefix of the encoded ephemeral key. Several encodings yield the same X25519
// secret, but HPKE hashes the encoding too, so the layer opens only with the sender's.
func (l *MiddleLayer) ReplayTag() ReplayTag { return ReplayTag(l[:]) }

// encodeInfo binds a layer to the fields that travel beside it in the clear, so that no relay can use them as a tag.
func encodeInfo(label string, network *roster.Network, previousHop int, heights HeightRange) []byte {
	info := append(append(make([]byte, 0, 64), label...), network.ID[:]...)
	return heights.Append(binary.BigEndian.AppendUint16(info, uint16(previousHop)))
}
