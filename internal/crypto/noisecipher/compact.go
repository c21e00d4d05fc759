package noisecipher

import (
	"weak"

	"github.com/flynn/noise"
)

// CompactAESGCM is AESGCM for sessions that are mostly idle. The garbage collector may free a
// cipher's expanded key between messages, and the next message expands it again.
var CompactAESGCM = noise.NewCipherSuite(keyExchange{}, compactCipherFunc{}, noise.HashSHA256)

type compactCipherFunc struct{}

func (compactCipherFunc) CipherName() string { return noise.CipherAESGCM.CipherName() }

func (compactCipherFunc) Cipher(key [32]byte) noise.Cipher { return &compactCipher{key: key} }

// compactCipher, like the noise.CipherState that holds it, is not safe for concurrent use.
type compactCipher struct {
	key      [32]byte
	expanded weak.Pointer[noise.Cipher]
}

func (c *compactCipher) expandKey() noise.Cipher {
	expanded := c.expanded.Value()
	if expanded == nil {
		expanded = new(noise.CipherAESGCM.Cipher(c.key))
		c.expanded = weak.Make(expanded)
	}
	return *expanded
}

func (c *compactCipher) Encrypt(output []byte, nonce uint64, associatedData, plaintext []byte) []byte {
	return c.expandKey().Encrypt(output, nonce, associatedData, plaintext)
}

func (c *compactCipher) Decrypt(output []byte, nonce uint64, associatedData, ciphertext []byte) ([]byte, error) {
	return c.expandKey().Decrypt(output, nonce, associatedData, ciphertext)
}
