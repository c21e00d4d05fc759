package onion

import (
	"bytes"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

var testBlocks = CalledBlocks{{header.Hash{0xbb}, 9, 4}, {header.Hash{0xcc}, 8, 6}, {header.Hash{0xdd}, 7, 4}}

func (f fixture) sealUpload() Upload {
	return SealUpload(f.network, testRequest.Path, testBlocks, [][]byte{[]byte("cell"), nil, []byte("cell")})
}

func (f fixture) openMiddleUpload(upload Upload, entryIndex int) (int, Upload, error) {
	return NewKeyCache(f.network, f.privateKeys[1], 0).OpenMiddleUpload(upload, entryIndex)
}

// openExitUpload returns the cells, separated by commas.
func (f fixture) openExitUpload(blocks CalledBlocks, layer []byte, middleIndex int) string {
	cells := requireValue(NewKeyCache(f.network, f.privateKeys[2], 0).OpenExitUpload(Upload{blocks, bytes.Clone(layer)}, middleIndex))
	return string(bytes.Join(cells, []byte(",")))
}

func TestUploadOpensOnlyOnItsPathAndForItsBlocks(t *testing.T) {
	f := newFixture(t)
	upload, otherBlocks := f.sealUpload(), slices.Clone(testBlocks)
	otherBlocks[0].HeaderHash[31] = 1
	exitIndex, inner, err := f.openMiddleUpload(upload, 0)
	if err != nil || exitIndex != 2 {
		t.Fatalf("middle opened exit %d and %v, expected exit 2", exitIndex, err)
	}
	actual := []string{f.openExitUpload(testBlocks, inner.Layer, 1), f.openExitUpload(testBlocks, inner.Layer, 0), f.openExitUpload(otherBlocks, inner.Layer, 1)}
	if expected := []string{"cell,,cell", ",,", ",,cell"}; !slices.Equal(actual, expected) {
		t.Errorf("exit opened %q as sealed, from another middle and for another first block, expected %q", actual, expected)
	}
	_, _, entryError := f.openMiddleUpload(upload, 2)
	_, _, blockError := f.openMiddleUpload(Upload{otherBlocks, upload.Layer}, 0)
	if entryError == nil || blockError == nil {
		t.Errorf("errors for another entry and for another block: %v and %v", entryError, blockError)
	}
}

func TestMiddleCanEraseSlotsButNotReadThem(t *testing.T) {
	f := newFixture(t)
	_, inner, err := f.openMiddleUpload(f.sealUpload(), 0)
	if err != nil {
		t.Fatal(err)
	}
	if slots := inner.listSlots(); bytes.Equal(slots[0][:4], slots[2][:4]) || bytes.HasPrefix(slots[1], make([]byte, 6)) {
		t.Errorf("slots %x show that two cells are equal or that one is absent", slots)
	}
	inner.EraseSlots(func(block CalledBlock) bool { return block.Height == 9 })
	if cells := f.openExitUpload(testBlocks, inner.Layer, 1); cells != ",,cell" {
		t.Errorf("exit opened %q, expected only the last cell", cells)
	}
}

func TestCalledBlocksBeyondTheLimitsAreRefused(t *testing.T) {
	for _, blocks := range []CalledBlocks{nil, make(CalledBlocks, MaxCalledBlockCount+1), {{CellSize: square.MaxProvenCellSize + 1}}} {
		reader := wire.NewReader(blocks.Append(nil))
		if ReadCalledBlocks(reader); reader.Err() == nil {
			t.Errorf("blocks %v were accepted", blocks)
		}
	}
}

// Anyone can seal a layer, so the middle must validate the plaintext too.
func FuzzOpenUpload(f *testing.F) {
	keys, blocks := newFixture(f), testBlocks[:1]
	for _, prefix := range [][]byte{{}, {0, 2}, {0, 3}, {0, 2, 1}} {
		f.Add(append(prefix, make([]byte, blocks.exitLayerSize())...))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		sealed, _ := Encapsulate(keys.network, 1).sealLayer(encodeUploadBinding(blocks, 0), data)
		isValid := len(data) == 2+blocks.exitLayerSize() && data[0] == 0 && data[1] < 3
		if _, _, err := keys.openMiddleUpload(Upload{blocks, sealed}, 0); (err == nil) != isValid {
			t.Errorf("plaintext %x gave %v", data, err)
		}
		cells, err := NewKeyCache(keys.network, keys.privateKeys[2], 0).OpenExitUpload(Upload{blocks, bytes.Clone(data)}, 1)
		if err == nil && cells[0] != nil {
			t.Errorf("unsealed layer %x was opened", data)
		}
	})
}

// BenchmarkUpload measures one upload of the reference load through both layers.
func BenchmarkUpload(b *testing.B) {
	f := newFixture(b)
	middle, exit := NewKeyCache(f.network, f.privateKeys[1], 0), NewKeyCache(f.network, f.privateKeys[2], 0)
	for name, blockCount := range map[string]int{"1 block": 1, "8 blocks": 8, "32 blocks": 32} {
		blocks, cells := slices.Repeat(CalledBlocks{{CellSize: 708}}, blockCount), slices.Repeat([][]byte{{1}}, blockCount)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, inner, err := middle.OpenMiddleUpload(SealUpload(f.network, testRequest.Path, blocks, cells), 0)
				requireValue(exit.OpenExitUpload(requireValue(inner, err), 1))
			}
		})
	}
}
