package noisecipher

import (
	"bytes"
	"testing"

	"github.com/flynn/noise"
)

func TestCompactCipherMatchesReferenceAndKeepsItsKeyOnlyAfterALargeMessage(t *testing.T) {
	key := [32]byte{1, 2, 3}
	associatedData := []byte("associated")
	compact := CompactAESGCM.Cipher(key).(*compactCipher)
	for index, size := range []int{9, minBulkSize - 1, minBulkSize, 9} {
		nonce, plaintext := uint64(index), bytes.Repeat([]byte{7}, size)
		expected := noise.CipherAESGCM.Cipher(key).Encrypt(nil, nonce, associatedData, plaintext)
		if actual := compact.Encrypt(nil, nonce, associatedData, plaintext); !bytes.Equal(actual, expected) {
			t.Errorf("nonce %d: ciphertext is %x, expected %x", nonce, actual, expected)
		}
		if isKept := compact.expanded != nil; isKept != (index == 2) {
			t.Errorf("nonce %d: isKept is %v after a message of %d bytes", nonce, isKept, size)
		}
		if actual, err := compact.Decrypt(nil, nonce, associatedData, expected); !bytes.Equal(actual, plaintext) {
			t.Errorf("nonce %d: plaintext is %q with error %v, expected %q", nonce, actual, err, plaintext)
		}
	}
}

func BenchmarkExpandKey(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		new(compactCipher).expandKey(0)
	}
}
