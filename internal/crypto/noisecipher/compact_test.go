package noisecipher

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/flynn/noise"
)

func TestCompactCipherMatchesReferenceAcrossCollections(t *testing.T) {
	key := [32]byte{1, 2, 3}
	plaintext := []byte("plaintext")
	associatedData := []byte("associated")
	compact := CompactAESGCM.Cipher(key).(*compactCipher)
	for nonce := range uint64(3) {
		expected := noise.CipherAESGCM.Cipher(key).Encrypt(nil, nonce, associatedData, plaintext)
		if actual := compact.Encrypt(nil, nonce, associatedData, plaintext); !bytes.Equal(actual, expected) {
			t.Errorf("nonce %d: ciphertext is %x, expected %x", nonce, actual, expected)
		}
		runtime.GC()
		if compact.expanded.Value() != nil {
			t.Error("the expanded key survived a garbage collection")
		}
		if actual, err := compact.Decrypt(nil, nonce, associatedData, expected); !bytes.Equal(actual, plaintext) {
			t.Errorf("nonce %d: plaintext is %q with error %v, expected %q", nonce, actual, err, plaintext)
		}
	}
}

func BenchmarkExpandKey(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		new(compactCipher).expandKey()
	}
}
