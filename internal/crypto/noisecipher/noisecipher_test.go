package noisecipher

import (
	"bytes"
	"testing"

	"github.com/flynn/noise"
)

var referenceCiphers = []struct {
	suite     noise.CipherSuite
	reference noise.CipherFunc
}{{AESGCM, noise.CipherAESGCM}, {ChaChaPoly, noise.CipherChaChaPoly}}

func TestSuitesMatchTheLibraryCiphers(t *testing.T) {
	const counter = 0x0102030405060708
	key, associatedData, plaintext := [32]byte{1, 2, 3}, []byte("associated"), []byte("plaintext")
	for _, test := range referenceCiphers {
		if expected := noise.NewCipherSuite(noise.DH25519, test.reference, noise.HashSHA256).Name(); !bytes.Equal(test.suite.Name(), expected) {
			t.Errorf("suite name is %s, expected %s", test.suite.Name(), expected)
		}
		cipher := test.suite.Cipher(key)
		expected := test.reference.Cipher(key).Encrypt(nil, counter, associatedData, plaintext)
		if actual := cipher.Encrypt(nil, counter, associatedData, plaintext); !bytes.Equal(actual, expected) {
			t.Errorf("%s: ciphertext is %x, expected %x", test.suite.Name(), actual, expected)
		}
		if actual, err := cipher.Decrypt(nil, counter, associatedData, expected); err != nil || !bytes.Equal(actual, plaintext) {
			t.Errorf("%s: plaintext is %q, error %v", test.suite.Name(), actual, err)
		}
	}
}

func BenchmarkDecrypt18KB(b *testing.B) {
	for _, test := range referenceCiphers {
		for variant, function := range map[string]noise.CipherFunc{"own": test.suite, "library": test.reference} {
			b.Run(function.CipherName()+"/"+variant, func(b *testing.B) {
				cipher, plaintext := function.Cipher([32]byte{}), make([]byte, 18_000)
				ciphertext := cipher.Encrypt(nil, 0, nil, plaintext)
				b.ReportAllocs()
				for b.Loop() {
					if _, err := cipher.Decrypt(plaintext[:0], 0, nil, ciphertext); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
