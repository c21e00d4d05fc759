package onion

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// UploadOverhead is what both layers add to an uploaded cell.
	UploadOverhead = 2*layerOverhead + 2
	// MinUploadSize and MaxUploadSize bound an encoded Upload on every hop.
	MinUploadSize = len(header.Hash{}) + 4
	MaxUploadSize = MinUploadSize + UploadOverhead + square.MaxProvenCellSize

	middleUploadLabel = "dasnet/1 middle upload"
	exitUploadLabel   = "dasnet/1 exit upload"
)

// Upload is one retained cell in a one-shot onion, which needs no circuit.
type Upload struct {
	HeaderHash header.Hash
	// Layer is sealed to the next relay that removes a layer.
	Layer []byte
}

// Append appends the encoding of u to dst.
func (u Upload) Append(dst []byte) []byte {
	return wire.AppendVariable(append(dst, u.HeaderHash[:]...), u.Layer)
}

// ReadUpload reads the output of Append. Layer aliases the input.
func ReadUpload(reader *wire.Reader) Upload {
	return Upload{HeaderHash: reader.ReadHash(), Layer: reader.ReadVariable(MaxUploadSize - MinUploadSize)}
}

// RoutedCell is an encoded proven cell and the path of its upload.
type RoutedCell struct {
	Path
	Cell []byte
}

// SealUploads encrypts each of a block's cells for its exit and its middle, with fresh keys.
func SealUploads(network *roster.Network, headerHash header.Hash, cells []RoutedCell) []Upload {
	uploads := make([]Upload, len(cells))
	for index, routed := range cells {
		binding := encodeUploadBinding(exitUploadLabel, routed.Middle, headerHash)
		exitLayer, _ := Encapsulate(network, routed.Exit).sealLayer(binding, routed.Cell)
		plaintext := append(binary.BigEndian.AppendUint16(nil, uint16(routed.Exit)), exitLayer...)
		binding = encodeUploadBinding(middleUploadLabel, routed.Entry, headerHash)
		middleLayer, _ := Encapsulate(network, routed.Middle).sealLayer(binding, plaintext)
		uploads[index] = Upload{HeaderHash: headerHash, Layer: middleLayer}
	}
	return uploads
}

// ReceivedUpload is an upload and the index of the relay that sent it.
type ReceivedUpload struct {
	Upload
	PreviousHop int
}

// OpenedUpload is what a relay learns from its layer, unless Err is set.
type OpenedUpload struct {
	// ExitIndex is set at the middle only.
	ExitIndex int
	// Content is the exit's layer at the middle, and the unverified cell at the exit.
	Content []byte
	Err     error
}

// OpenMiddleUploads removes the middle's layer of each upload.
func OpenMiddleUploads(network *roster.Network, key *roster.PrivateKey, uploads []ReceivedUpload) []OpenedUpload {
	results := openUploads(middleUploadLabel, key, uploads)
	for index, opened := range results {
		reader := wire.NewReader(opened.Content)
		reader.Fail(opened.Err)
		exitIndex := int(reader.ReadUint16())
		if exitIndex >= len(network.Relays) {
			reader.Fail(fmt.Errorf("exitIndex %d out of range [0, %d)", exitIndex, len(network.Relays)))
		}
		results[index] = OpenedUpload{ExitIndex: exitIndex, Content: reader.ReadRemaining(), Err: reader.Err()}
	}
	return results
}

// OpenExitUploads removes the exit's layer of each upload.
func OpenExitUploads(key *roster.PrivateKey, uploads []ReceivedUpload) []OpenedUpload {
	return openUploads(exitUploadLabel, key, uploads)
}

func openUploads(label string, key *roster.PrivateKey, uploads []ReceivedUpload) []OpenedUpload {
	results, keys := make([]OpenedUpload, len(uploads)), &KeyCache{key: convertPrivateKey(key.Onion)}
	for index, upload := range uploads {
		binding := encodeUploadBinding(label, upload.PreviousHop, upload.HeaderHash)
		results[index].Content, _, results[index].Err = keys.openLayer(binding, upload.Layer)
	}
	return results
}

// encodeUploadBinding binds a layer to its link and its block. The header hash covers the network ID.
func encodeUploadBinding(label string, previousHop int, headerHash header.Hash) []byte {
	return binary.BigEndian.AppendUint16(slices.Concat([]byte(label), headerHash[:]), uint16(previousHop))
}
