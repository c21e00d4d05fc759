package blob

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/base/wire/wiretest"
	"github.com/baltra/dasnet/internal/protocol/header"
)

func buildExampleBlock() (Index, []byte) {
	index := Index{
		{Namespace: "a", Length: 5, Key: ScopeKey("a", header.HashKey("key")), Content: HashContent([]byte("first"))},
		{Namespace: "a", Length: 6, Content: HashContent([]byte("second"))},
		{Namespace: "b-2", Length: 5, Content: HashContent([]byte("third"))},
	}
	return index, append(EncodeIndex(index), "firstsecondthird"...)
}

// listMalformedBlocks returns variants of the example by their defect.
func listMalformedBlocks() map[string][]byte {
	const firstName, firstCount, firstLength, secondName = 6, 7, 9, 9 + 2*EntrySize + 1
	index, block := buildExampleBlock()
	replaceBytes := func(offset int, replacement ...byte) []byte {
		return slices.Concat(block[:offset], replacement, block[offset+len(replacement):])
	}
	encodeLength := func(length int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(length)) }
	group := slices.Concat([]byte{1, 'a', 0, 1}, encodeLength(1), make([]byte, EntrySize-4))
	return map[string][]byte{
		"shorter than the preamble":   block[:4],
		"unknown version":             replaceBytes(0, 2),
		"no namespace":                {1, 0, 0, 0, 5},
		"index beyond the block":      block[:index[0].Offset-1],
		"index above the limit":       replaceBytes(1, 0xff, 0xff, 0xff, 0xff),
		"index ends within an entry":  replaceBytes(1, encodeLength(index[0].Offset-1)...),
		"index ends after a name":     replaceBytes(1, encodeLength(secondName+3)...),
		"uppercase namespace":         replaceBytes(firstName, 'A'),
		"empty namespace":             replaceBytes(firstName-1, 0),
		"unsorted namespaces":         replaceBytes(firstName, 'c'),
		"repeated namespace":          slices.Concat([]byte{1}, encodeLength(PreambleSize+2*len(group)), group, group, []byte("xy")),
		"namespace without blobs":     replaceBytes(firstCount, 0, 0),
		"count beyond the index":      replaceBytes(firstCount, 0xff, 0xff),
		"empty blob":                  replaceBytes(firstLength, encodeLength(0)...),
		"blob overlaps its successor": replaceBytes(firstLength, encodeLength(6)...),
		"blob length overflows":       replaceBytes(firstLength, 0xff, 0xff, 0xff, 0xff),
		"truncated last blob":         block[:len(block)-1],
		"bytes after the last blob":   append(slices.Clone(block), 0),
	}
}

func TestVectors(t *testing.T) {
	index, block := buildExampleBlock()
	var blobs []map[string]any
	for _, entry := range index {
		blobs = append(blobs, map[string]any{"namespace": entry.Namespace, "offset": entry.Offset, "text": string(block[entry.Offset:][:entry.Length])})
	}
	malformed := map[string]string{}
	for defect, block := range listMalformedBlocks() {
		malformed[defect] = hex.EncodeToString(block)
	}
	wiretest.CheckVectors(t, map[string]any{"block": hex.EncodeToString(block), "blobs": blobs, "malformed_blocks": malformed})
}

func TestSelectReturnsTheRangeOfOneNamespace(t *testing.T) {
	expected, block := buildExampleBlock()
	index, err := DecodeIndex(block, len(block))
	if err != nil || !slices.Equal(index, expected) {
		t.Fatalf("index is %v with error %v, expected %v", index, err, expected)
	}
	for namespace, expected := range map[string]string{"a": "firstsecond", "b-2": "third", "0": "", "b": "", "z": ""} {
		if offset, length := index.Select(namespace).GetRange(); string(block[offset:][:length]) != expected {
			t.Errorf("namespace %q has the bytes %q, expected %q", namespace, block[offset:][:length], expected)
		}
	}
}

func TestMalformedIndexHasNoEntries(t *testing.T) {
	for defect, block := range listMalformedBlocks() {
		if index, err := DecodeIndex(block, len(block)); index != nil || !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: index is %v with error %v, expected ErrMalformed", defect, index, err)
		}
	}
}

func TestMaxCountIsTheLimit(t *testing.T) {
	for count, isValid := range map[int]bool{MaxCount: true, MaxCount + 1: false} {
		encoded := EncodeIndex(slices.Repeat(Index{{Namespace: "a", Length: 1}}, count))
		if _, err := DecodeIndex(encoded, len(encoded)+count); (err == nil) != isValid {
			t.Errorf("%d blobs: error is %v", count, err)
		}
	}
}

func TestCheckNamespace(t *testing.T) {
	for namespace, isValid := range map[string]bool{
		"a": true, "-": true, "rollup-09z": true, strings.Repeat("a", 32): true,
		"": false, strings.Repeat("a", 33): false, "A": false, "a_b": false, "a/b": false, "é": false, "a\n": false, "\xff": false,
	} {
		if err := CheckNamespace(namespace); (err == nil) != isValid {
			t.Errorf("namespace %q: error is %v", namespace, err)
		}
	}
}

// FuzzDecodeIndex checks that every prefix gives the whole block's answer or none, and that a valid index has one encoding.
func FuzzDecodeIndex(f *testing.F) {
	_, example := buildExampleBlock()
	for prefixLength := range len(example) {
		f.Add(example, uint16(prefixLength))
	}
	for _, block := range listMalformedBlocks() {
		f.Add(block, uint16(PreambleSize))
	}
	f.Fuzz(func(t *testing.T, block []byte, prefixLength uint16) {
		index, err := DecodeIndex(block, len(block))
		if err != nil && !errors.Is(err, ErrMalformed) {
			t.Fatalf("a whole block is undecided: %v", err)
		}
		prefix := block[:min(int(prefixLength), len(block))]
		prefixIndex, prefixErr := DecodeIndex(prefix, len(block))
		isDecided := prefixErr == nil || errors.Is(prefixErr, ErrMalformed)
		if isDecided != (len(prefix) >= GetRequiredLength(block, len(block))) || isDecided && !slices.Equal(prefixIndex, index) {
			t.Fatalf("%d bytes give %v and %v, and all give %v and %v", len(prefix), prefixIndex, prefixErr, index, err)
		}
		if err != nil {
			return
		}
		encoded := EncodeIndex(slices.Clone(index))
		if offset, length := index.GetRange(); !bytes.HasPrefix(block, encoded) || offset != len(encoded) || offset+length != len(block) {
			t.Fatalf("index %v does not partition the block %x", index, block)
		}
	})
}

func BenchmarkDecodeIndex(b *testing.B) {
	var index Index
	for position := range 2300 {
		index = append(index, Entry{Namespace: fmt.Sprintf("rollup-%02d", position/150), Length: 1})
	}
	encoded := EncodeIndex(index)
	for b.Loop() {
		if _, err := DecodeIndex(encoded, len(encoded)+len(index)); err != nil {
			b.Fatal(err)
		}
	}
}

// FuzzDecodeList checks that a list has one encoding.
func FuzzDecodeList(f *testing.F) {
	valid := List{Height: 7, Namespace: "a", Proof: []byte("proof"), Blobs: []Blob{{40, 5, []byte("first")}, {45, 1, []byte("2")}}}.Encode()
	for length := range len(valid) + 1 {
		f.Add(valid[:length])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		list, err := DecodeList(encoded)
		if err == nil && !bytes.Equal(list.Encode(), encoded) || err != nil && bytes.Equal(encoded, valid) {
			t.Fatalf("%x decodes to %+v with error %v", encoded, list, err)
		}
	})
}
