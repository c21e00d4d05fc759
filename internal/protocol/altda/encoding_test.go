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
