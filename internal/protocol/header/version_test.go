package header_test

import (
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

func (f *fixture) signChangedHeader(isVersion1 bool, changeHeader func(*header.Header)) header.Header {
	changed := header.Header{Height: 7, Commitment: square.Commitment{BlockLength: square.MaxBlockLength, IsVersion1: isVersion1}}
	changeHeader(&changed)
	return changed.Sign(f.network, f.keys[roster.NodeID{Role: roster.RoleProducer}])
}

func TestVersionSelectsSizeAndGeometry(t *testing.T) {
	f := newFixture(t)
	version1 := f.signChangedHeader(true, func(*header.Header) {})
	version2 := f.signChangedHeader(false, func(h *header.Header) {
		h.Term, h.PayloadFormat, h.KeyDigest = 1<<64-1, 0xab, header.HashKey("key")
	})
	for signed, expected := range map[header.Header]struct{ size, k int }{version1: {177, 512}, version2: {236, 256}} {
		encoded := signed.Append(nil)
		decoded, err := header.Decode(encoded)
		requireSuccess(t, err)
		requireSuccess(t, decoded.Verify(f.network))
		if k := decoded.Commitment.Geometry().K; decoded != signed || len(encoded) != expected.size || signed.Size() != expected.size || k != expected.k {
			t.Errorf("header of %d bytes decoded to %+v with K %d, expected %+v and %+v", len(encoded), decoded, k, signed, expected)
		}
		for length := range encoded {
			if _, err := header.Decode(encoded[:length]); err == nil {
				t.Errorf("the first %d bytes of a header of version %d were accepted", length, signed.Version())
			}
		}
	}
}

func TestFieldsOfVersion2AreChecked(t *testing.T) {
	f := newFixture(t)
	for _, isVersion1 := range []bool{false, true} {
		linked := f.signChangedHeader(isVersion1, func(*header.Header) {})
		linked.LinkHash[31] = 1
		expectErrorText(t, linked.Verify(f.network), "link hash")
		unlisted := f.signChangedHeader(isVersion1, func(*header.Header) {})
		unlisted.ProducerIndex = 1
		expectErrorText(t, unlisted.Verify(f.network), "producer index 1")
	}
	for _, changeHeader := range []func(*header.Header){
		func(h *header.Header) { h.Term = 1 },
		func(h *header.Header) { h.PayloadFormat = header.PayloadBlobs },
		func(h *header.Header) { h.KeyDigest[0] = 1 },
	} {
		expectErrorText(t, f.signChangedHeader(true, changeHeader).Verify(f.network), "does not cover")
	}
}
