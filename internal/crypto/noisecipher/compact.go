package noisecipher

import "github.com/flynn/noise"

// minBulkSize is the size of the smallest message after which a cipher of CompactAESGCM keeps its expanded key.
const minBulkSize = 256

// CompactAESGCM is AESGCM for many sessions, most of which carry only keepalives. A cipher expands its
// key of 32 bytes to about 750 for each message, and keeps the result only from a larger message to the next one.
var CompactAESGCM = noise.NewCipherSuite(keyExchange{}, compactCipherFunc{}, noise.HashSHA256)

type compactCipherFunc struct{}

func (compactCipherFunc) CipherName() string { return noise.CipherAESGCM.CipherName() }

func (compactCipherFunc) Cipher(key [32]byte) noise.Cipher { return &compactCipher{key: key} }

// compactCipher, like the noise.CipherState that holds it, is not safe for concurrent use.
type compactCipher struct {
	key      [32]byte
	expanded noise.Cipher // nil unless the last message had at least minBulkSize bytes.
}

func (c *compactCipher) expandKey(messageSize int) noise.Cipher {
	expanded := c.expanded
	if expanded == nil {
		expanded = noise.CipherAESGCM.Cipher(c.key)
	}
	if c.expanded = expanded; messageSize < minBulkSize {
		c.expanded = nil
	}
	return expanded
}

func (c *compactCipher) Encrypt(output []byte, nonce uint64, associatedData, plaintext []byte) []byte {
	return c.expandKey(len(plaintext)).Encrypt(output, nonce, associatedData, plaintext)
}

func (c *compactCipher) Decrypt(output []byte, nonce uint64, associatedData, ciphertext []byte) ([]byte, error) {
	return c.expandKey(len(ciphertext)-TagSize).Decrypt(output, nonce, associatedData, ciphertext)
}
