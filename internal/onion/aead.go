package onion

import "golang.org/x/crypto/chacha20poly1305"

const (
	nonceSize = chacha20poly1305.NonceSize
	tagSize   = chacha20poly1305.Overhead
)

// sealAEAD appends the ChaCha20-Poly1305 ciphertext to dst.
func sealAEAD(dst []byte, key *[keySize]byte, nonce *[nonceSize]byte, plaintext []byte) []byte {
	aead, _ := chacha20poly1305.New(key[:]) // The type fixes the key size.
	return aead.Seal(dst, nonce[:], plaintext, nil)
}

// openAEAD is the inverse of sealAEAD.
func openAEAD(dst []byte, key *[keySize]byte, nonce *[nonceSize]byte, ciphertext []byte) ([]byte, error) {
	aead, _ := chacha20poly1305.New(key[:]) // The type fixes the key size.
	return aead.Open(dst, nonce[:], ciphertext, nil)
}
