package onion

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
)

// A middle can repeat a request, and an exit seals zeros for a sample that it cannot load.
func TestTwoRepliesForOneHeaderShareNoKeyStream(t *testing.T) {
	key, hash, samples := ExitKey{1}, header.Hash{2}, []byte("the samples of one class")
	loaded, failed := key.SealReply(nil, &hash, samples), key.SealReply(nil, &hash, make([]byte, len(samples)))
	subtle.XORBytes(loaded, loaded, failed)
	if bytes.Contains(loaded, samples) {
		t.Error("the XOR of two replies contains the plaintext")
	}
}

func TestReplyOpensOnlyIntactAndNamesTheInvalidLayer(t *testing.T) {
	keys, hash := Keys{MiddleKey{1}, ExitKey{2}}, header.Hash{1}
	sealed := keys.Exit.SealReply(nil, &hash, []byte("sample"))
	wrapped := keys.Middle.WrapReply(nil, 3, sealed)
	if sample, err := keys.OpenReply(&hash, bytes.Clone(wrapped)); err != nil || string(sample) != "sample" {
		t.Errorf("OpenReply = %q, %v", sample, err)
	}
	if bytes.Equal(wrapped[counterSize:], keys.Middle.WrapReply(nil, 4, sealed)[counterSize:]) {
		t.Error("a repeated reply has the same ciphertext after the middle")
	}
	for name, test := range map[string]struct {
		reply    []byte
		expected error
	}{
		"another header":   {keys.Middle.WrapReply(nil, 3, keys.Exit.SealReply(nil, &header.Hash{1, 31: 1}, nil)), ErrExitLayer},
		"a middle's dummy": {keys.Middle.WrapReply(nil, 3, make([]byte, len(sealed))), ErrExitLayer},
		"an entry's dummy": {make([]byte, len(wrapped)), ErrMiddleLayer},
		"truncated":        {wrapped[:5], ErrMiddleLayer},
		"unwrapped":        {sealed, ErrMiddleLayer},
	} {
		if _, err := keys.OpenReply(&hash, test.reply); !errors.Is(err, test.expected) {
			t.Errorf("%s: error %v, expected %v", name, err, test.expected)
		}
	}
}

func BenchmarkReplyThroughAllLayers(b *testing.B) {
	var keys Keys
	var hash header.Hash
	samples, sealed, wrapped := make([]byte, 4*544), make([]byte, 0, 4096), make([]byte, 0, 4096)
	for b.Loop() {
		if _, err := keys.OpenReply(&hash, keys.Middle.WrapReply(wrapped, 0, keys.Exit.SealReply(sealed, &hash, samples))); err != nil {
			b.Fatal(err)
		}
	}
}
