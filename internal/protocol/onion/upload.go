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
	// MaxCalledBlockCount is the largest number of blocks in one recovery call, and so in one Upload.
	MaxCalledBlockCount = 32
	// MinUploadSize and MaxUploadSize bound an encoded Upload on every hop.
	MinUploadSize = 4 + calledBlockSize + 4
	MaxUploadSize = 4 + MaxCalledBlockCount*calledBlockSize + 4 + maxUploadLayerSize

	calledBlockSize = len(header.Hash{}) + 8 + 2
	// middleUploadOverhead is what the middle's layer adds to the exit's.
	middleUploadOverhead = layerOverhead + 2
	maxUploadLayerSize   = middleUploadOverhead + encapsulatedKeySize + MaxCalledBlockCount*(square.MaxProvenCellSize+tagSize)

	middleUploadLabel = "dasnet/2 middle upload"
)

// CalledBlock is a block whose retained cells light nodes are asked for.
type CalledBlock struct {
	HeaderHash header.Hash
	Height     uint64
	// CellSize is the length of an encoded proven cell.
	CellSize int
}

// NewCalledBlock describes the block of called.
func NewCalledBlock(called header.Header) CalledBlock {
	return CalledBlock{HeaderHash: called.Hash(), Height: called.Height, CellSize: called.Commitment.Geometry().ProvenCellSize()}
}

// CalledBlocks lists 1 to MaxCalledBlockCount blocks. An Upload has one slot for each.
type CalledBlocks []CalledBlock

// Append appends the encoded list to dst.
func (b CalledBlocks) Append(dst []byte) []byte {
	return wire.AppendList(dst, b, func(block CalledBlock, dst []byte) []byte {
		dst = binary.BigEndian.AppendUint64(append(dst, block.HeaderHash[:]...), block.Height)
		return binary.BigEndian.AppendUint16(dst, uint16(block.CellSize))
	})
}

// ReadCalledBlocks reads and validates the output of CalledBlocks.Append.
func ReadCalledBlocks(reader *wire.Reader) CalledBlocks {
	count := reader.ReadCount(calledBlockSize)
	if count < 1 || count > MaxCalledBlockCount {
		reader.Fail(fmt.Errorf("%d called blocks, expected 1 to %d", count, MaxCalledBlockCount))
		return nil
	}
	blocks := make(CalledBlocks, count)
	for index := range blocks {
		blocks[index] = CalledBlock{HeaderHash: reader.ReadHash(), Height: reader.ReadUint64(), CellSize: int(reader.ReadUint16())}
		if size := blocks[index].CellSize; size > square.MaxProvenCellSize {
			reader.Fail(fmt.Errorf("cell size %d exceeds %d", size, square.MaxProvenCellSize))
		}
	}
	return blocks
}

// MiddleLayerSize returns the length of Upload.Layer from the light node to the middle.
func (b CalledBlocks) MiddleLayerSize() int { return middleUploadOverhead + b.exitLayerSize() }

func (b CalledBlocks) exitLayerSize() int {
	size := encapsulatedKeySize
	for _, block := range b {
		size += block.CellSize + tagSize
	}
	return size
}

// Upload is a one-shot onion with at most one retained cell of each called block. It needs no circuit.
// docs/formats/uploads.md specifies the format.
type Upload struct {
	Blocks CalledBlocks
	// Layer is sealed to the next relay that removes a layer. Its length depends only on Blocks.
	Layer []byte
}

// Append appends the encoding of u to dst.
func (u Upload) Append(dst []byte) []byte { return wire.AppendVariable(u.Blocks.Append(dst), u.Layer) }

// Size returns the length of the encoding of u.
func (u Upload) Size() int { return MinUploadSize + (len(u.Blocks)-1)*calledBlockSize + len(u.Layer) }

// ReadUpload reads the output of Append. Layer aliases the input.
func ReadUpload(reader *wire.Reader) Upload {
	return Upload{Blocks: ReadCalledBlocks(reader), Layer: reader.ReadVariable(maxUploadLayerSize)}
}

// SealUpload encrypts cells for the exit and the middle of path, with fresh keys.
// cells[i] is an encoded proven cell of blocks[i], or nil, which only the exit can tell from a cell.
func SealUpload(network *roster.Network, path Path, blocks CalledBlocks, cells [][]byte) Upload {
	exit := Encapsulate(network, path.Exit)
	slotCipher := newChaChaPoly(&exit.keys.message)
	plaintext := binary.BigEndian.AppendUint16(make([]byte, 0, blocks.MiddleLayerSize()), uint16(path.Exit))
	plaintext = append(plaintext, exit.encapsulatedKey[:]...)
	for index, block := range blocks {
		slot := plaintext[len(plaintext):][:block.CellSize]
		copy(slot, cells[index])
		plaintext = slotCipher.Seal(plaintext, encodeNonce(uint16(index)), slot, encodeSlotBinding(block, path.Middle))
	}
	layer, _ := Encapsulate(network, path.Middle).sealLayer(encodeUploadBinding(blocks, path.Entry), plaintext)
	return Upload{Blocks: blocks, Layer: layer}
}

// OpenMiddleUpload removes the middle's layer. It fails unless the light node sealed it for entryIndex and upload.Blocks.
func (c *KeyCache) OpenMiddleUpload(upload Upload, entryIndex int) (exitIndex int, inner Upload, err error) {
	if expected := upload.Blocks.MiddleLayerSize(); len(upload.Layer) != expected {
		return 0, Upload{}, fmt.Errorf("middle's layer has %d bytes, expected %d", len(upload.Layer), expected)
	}
	plaintext, _, err := c.openLayer(encodeUploadBinding(upload.Blocks, entryIndex), upload.Layer)
	if err != nil {
		return 0, Upload{}, fmt.Errorf("open upload from entry %d: %w", entryIndex, err)
	}
	if exitIndex = int(binary.BigEndian.Uint16(plaintext)); exitIndex >= len(c.network.Relays) {
		return 0, Upload{}, fmt.Errorf("exitIndex %d out of range [0, %d)", exitIndex, len(c.network.Relays))
	}
	return exitIndex, Upload{Blocks: upload.Blocks, Layer: plaintext[2:]}, nil
}

// EraseSlots overwrites, in a result of OpenMiddleUpload, the slots of the blocks for which shouldErase returns true.
func (u Upload) EraseSlots(shouldErase func(CalledBlock) bool) {
	for index, slot := range u.listSlots() {
		if shouldErase(u.Blocks[index]) {
			clear(slot)
		}
	}
}

// OpenExitUpload decrypts the exit's layer in place, and returns the unverified cell
// of each block. That is nil if the slot is empty, erased or not sealed for middleIndex.
func (c *KeyCache) OpenExitUpload(upload Upload, middleIndex int) ([][]byte, error) {
	if expected := upload.Blocks.exitLayerSize(); len(upload.Layer) != expected {
		return nil, fmt.Errorf("exit's layer has %d bytes, expected %d", len(upload.Layer), expected)
	}
	keys, err := decapsulate(c.key, EncapsulatedKey(upload.Layer))
	if err != nil {
		return nil, fmt.Errorf("open upload from middle %d: %w", middleIndex, err)
	}
	slotCipher, cells := newChaChaPoly(&keys.message), make([][]byte, len(upload.Blocks))
	for index, slot := range upload.listSlots() {
		cell, err := slotCipher.Open(slot[:0], encodeNonce(uint16(index)), slot, encodeSlotBinding(upload.Blocks[index], middleIndex))
		if err == nil && slices.ContainsFunc(cell, func(value byte) bool { return value != 0 }) {
			cells[index] = cell
		}
	}
	return cells, nil
}

// listSlots splits an exit's layer of the right size.
func (u Upload) listSlots() [][]byte {
	slots, reader := make([][]byte, len(u.Blocks)), wire.NewReader(u.Layer[encapsulatedKeySize:])
	for index, block := range u.Blocks {
		slots[index] = reader.ReadBytes(block.CellSize + tagSize)
	}
	return slots
}

// encodeUploadBinding binds the middle's layer to its link and its blocks. A header hash covers the network ID.
func encodeUploadBinding(blocks CalledBlocks, entryIndex int) []byte {
	return binary.BigEndian.AppendUint16(blocks.Append([]byte(middleUploadLabel)), uint16(entryIndex))
}

func encodeSlotBinding(block CalledBlock, middleIndex int) []byte {
	return binary.BigEndian.AppendUint16(block.HeaderHash[:], uint16(middleIndex))
}
