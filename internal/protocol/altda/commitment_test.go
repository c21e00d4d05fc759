package altda_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/square"
)

// The fuzzer cannot sign, so every change of a valid commitment must be invalid.
func FuzzVerify(f *testing.F) {
	network, keys := rostertest.NewNetwork(f, 6, 6)
	expected := header.Header{NetworkID: network.ID, Epoch: 1, Height: 7, Commitment: square.Commitment{BlockLength: 1}}
	valid := altda.Encode(expected, headertest.CertifyJoint(f, network, keys, expected.Hash()))
	f.Add(make([]byte, len(valid)))
	f.Add(make([]byte, len(valid)+1))
	for offset := range valid {
		mask := make([]byte, len(valid))
		mask[offset] = 1 << (offset % 8)
		f.Add(mask)
		f.Add(mask[:offset])
	}
	f.Fuzz(func(t *testing.T, mask []byte) {
		commitment := bytes.Clone(mask)
		for offset := range min(len(mask), len(valid)) {
			commitment[offset] ^= valid[offset]
		}
		actual, err := altda.Verify(epoch.NewTracker(network).Get(), commitment)
		if isValid := bytes.Equal(commitment, valid); isValid && actual != expected || isValid == errors.Is(err, altda.ErrInvalid) {
			t.Errorf("Verify(%x) returned height %d and error %v, expected validity %t", commitment, actual.Height, err, isValid)
		}
	})
}
