// Package noisecipher provides the Noise cipher suites of both link types. They
// are wire compatible with those of flynn/noise, whose ciphers allocate a nonce
// per message.
package noisecipher

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"github.com/flynn/noise"
	"golang.org/x/crypto/chacha20poly1305"
)

const (
	// TagSize is the number of bytes that encryption adds to a message.
	TagSize = 16
	// MaxPlaintextSize is the largest payload of one Noise message.
	MaxPlaintextSize = noise.MaxMsgLen - TagSize
)

var (
	// AESGCM is 25519_AESGCM_SHA256.
	AESGCM = newSuite(cipherFunction{name: "AESGCM", newAEAD: newGCM, nonceOrder: binary.BigEndian})
	// ChaChaPoly is 25519_ChaChaPoly_SHA256, for platforms without AES instructions.
	ChaChaPoly = newSuite(cipherFunction{name: "ChaChaPoly", newAEAD: chacha20poly1305.New, nonceOrder: binary.LittleEndian})
)

func newSuite(function cipherFunction) noise.CipherSuite {
	return noise.NewCipherSuite(keyExchange{}, function, noise.HashSHA256)
}

func newGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

type cipherFunction struct {
	name       string
	newAEAD    func(key []byte) (cipher.AEAD, error)
	nonceOrder binary.ByteOrder
}

func (f cipherFunction) CipherName() string { return f.name }

func (f cipherFunction) Cipher(key [32]byte) noise.Cipher {
	aead, err := f.newAEAD(key[:])
	if err != nil {
		panic("noisecipher: " + f.name + " refused a 32-byte key: " + err.Error())
	}
	return &keyedCipher{aead: aead, nonceOrder: f.nonceOrder}
}

// keyedCipher is not safe for concurrent use, like its noise.CipherState.
type keyedCipher struct {
	aead       cipher.AEAD
	nonceOrder binary.ByteOrder
	nonce      [12]byte
}

func (c *keyedCipher) encodeNonce(counter uint64) []byte {
	c.nonceOrder.PutUint64(c.nonce[4:], counter)
	return c.nonce[:]
}

func (c *keyedCipher) Encrypt(dst []byte, counter uint64, associatedData, plaintext []byte) []byte {
	return c.aead.Seal(dst, c.encodeNonce(counter), plaintext, associatedData)
}

func (c *keyedCipher) Decrypt(dst []byte, counter uint64, associatedData, ciphertext []byte) ([]byte, error) {
	return c.aead.Open(dst, c.encodeNonce(counter), ciphertext, associatedData)
}
