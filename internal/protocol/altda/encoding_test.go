package altda_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

// The expected layout is that of docs/formats/settlement.md. Package header tests the bytes of a header.
func TestCommitmentEncoding(t *testing.T) {
	h := header.Header{Epoch: 1, Height: 7, Commitment: square.Commitment{BlockLength: 1}}
	certificate := header.Certificate{4, 0xab}
	expected := slices.Concat([]byte{0x01, 0x64, 0x02}, h.Append(nil)[:172], []byte(certificate))
	if actual := altda.Encode(h, certificate); !bytes.Equal(actual, expected) {
		t.Errorf("commitment is %x, expected %x", actual, expected)
	}
}

func TestRangeCommitmentEncoding(t *testing.T) {
	h := header.Header{Epoch: 1, Height: 7, Commitment: square.Commitment{BlockLength: 0x0105}}
	certificate := header.Certificate{4, 0xab}
	expected := slices.Concat([]byte{0x01, 0x64, 0x03, 0, 0, 1, 2, 0, 0, 0, 3}, h.Append(nil)[:172], []byte(certificate))
	if actual := altda.EncodeRange(h, certificate, 0x0102, 3); !bytes.Equal(actual, expected) {
		t.Errorf("commitment is %x, expected %x", actual, expected)
	}
	if decoded, err := altda.Decode(expected); err != nil || decoded.Header != h || decoded.Offset != 0x0102 || decoded.Length != 3 {
		t.Errorf("decoded commitment is %+v with error %v", decoded, err)
	}
}
