package blocklog

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

func FuzzDecodeHeight(f *testing.F) {
	f.Add(encodeHeight(7))
	f.Add(append(encodeHeight(7)[:9], 0, 0, 0, 0))
	f.Fuzz(func(t *testing.T, content []byte) {
		if height, err := decodeHeight(content); err == nil && !bytes.Equal(encodeHeight(height), content) {
			t.Fatalf("%x was accepted as height %d", content, height)
		}
	})
}

func FuzzParseBlockName(f *testing.F) {
	var directory files
	for _, block := range []*Block{{}, {key: header.KeyDigest{2}}, {Term: 3}, {Term: 3, Epoch: 2}, {Term: 3, key: header.KeyDigest{2}}} {
		block.ID = ID{7, header.Hash{1}}
		f.Add(directory.getBlockPath(block))
	}
	f.Fuzz(func(t *testing.T, name string) {
		if block := directory.parseBlockName(name); block != nil {
			if repeated := directory.parseBlockName(directory.getBlockPath(block)); repeated == nil || repeated.ID != block.ID || repeated.key != block.key || repeated.Term != block.Term {
				t.Fatalf("the name of %q parses as %+v", name, repeated)
			}
		}
	})
}

func newReceipt(t testing.TB) receipt {
	return receipt{header: retrievaltest.NewCluster(t, 6).AddBlock(1, []byte("block")), certifiedAt: time.UnixMilli(5), keys: []header.KeyDigest{{1}}}
}

func FuzzDecodeReceipt(f *testing.F) {
	seed := newReceipt(f)
	for format, sentOffsets := range map[header.PayloadFormat][]int{header.PayloadRaw: {0}, header.PayloadBlobs: {42, 50}} {
		seed.header.PayloadFormat, seed.sentOffsets = format, sentOffsets
		encoded := seed.encode()
		f.Add(encoded[:len(encoded)-wire.ChecksumSize])
	}
	f.Fuzz(func(t *testing.T, fields []byte) {
		content := wire.AppendChecksum(fields)
		if decoded, err := decodeReceipt(content); err == nil && content[0] == receiptVersion && !bytes.Equal(decoded.encode(), content) {
			t.Fatalf("%x encodes to %x", content, decoded.encode())
		}
	})
}

func TestReceiptWithFailedDeliveriesIsReadAsUnsent(t *testing.T) {
	expected := newReceipt(t).encode()
	fields := slices.Concat([]byte{failedDeliveryVersion}, expected[1:len(expected)-wire.ChecksumSize], []byte{0, 0, 0, 1}, make([]byte, 8))
	if decoded, err := decodeReceipt(wire.AppendChecksum(fields)); err != nil || !bytes.Equal(decoded.encode(), expected) {
		t.Errorf("receipt is %+v with error %v", decoded, err)
	}
}
