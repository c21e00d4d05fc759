// Package hpkeschedule implements the HPKE key schedule on top of batched key agreements.
// journal/library-cryptography.md compares it with crypto/hpke.
package hpkeschedule

import (
	"crypto/cipher"
	"fmt"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/baltra/dasnet/experiments/owncrypto/keyagreement"
)

const (
	keySize         = chacha20poly1305.KeySize
	nonceSize       = chacha20poly1305.NonceSize
	tagSize         = chacha20poly1305.Overhead
	exporterContext = "dasnet/1 circuit key"
)

func newChaChaPoly(key *[keySize]byte) cipher.AEAD {
	aead, _ := chacha20poly1305.New(key[:]) // The type fixes the key size.
	return aead
}

// layerOverhead covers the encapsulated key and the authentication tag.
const layerOverhead = keyagreement.Size + tagSize

// layer is one HPKE message.
type layer struct {
	recipient *keyagreement.PublicKey
	info      []byte
	plaintext []byte
	// enclosesPrevious makes sealLayers append the preceding layer of the batch to plaintext.
	enclosesPrevious bool
	// sealed is the encapsulated key and the ciphertext: layerOverhead bytes more than plaintext.
	sealed     []byte
	circuitKey [keySize]byte
	err        error
}

// sealLayers sets sealed and circuitKey of each layer from its recipient, info and plaintext.
func sealLayers(layers []layer) {
	recipients := make([]*keyagreement.PublicKey, len(layers))
	for index := range layers {
		recipients[index] = layers[index].recipient
	}
	for index, agreement := range keyagreement.InitiateAgreements(recipients) {
		l := &layers[index]
		if l.enclosesPrevious {
			l.plaintext = slices.Concat(l.plaintext, layers[index-1].sealed)
		}
		keys := deriveLayerKeys(&agreement, l.recipient, l.info)
		l.sealed = append(make([]byte, 0, layerOverhead+len(l.plaintext)), agreement.EphemeralKey[:]...)
		l.sealed, l.circuitKey = newChaChaPoly(&keys.key).Seal(l.sealed, keys.nonce[:], l.plaintext, nil), keys.circuitKey
	}
}

// openLayers sets plaintext and circuitKey, or err, of each layer from its info and sealed.
func openLayers(key *keyagreement.PrivateKey, layers []layer) {
	agreements := make([]keyagreement.Agreement, len(layers))
	for index := range layers {
		copy(agreements[index].EphemeralKey[:], layers[index].sealed)
	}
	for index, err := range key.CompleteAgreements(agreements) {
		l := &layers[index]
		if len(l.sealed) < layerOverhead {
			err = fmt.Errorf("layer of %d bytes is shorter than its overhead", len(l.sealed))
		}
		if l.err = err; err == nil {
			keys := deriveLayerKeys(&agreements[index], key.PublicKey(), l.info)
			l.circuitKey = keys.circuitKey
			l.plaintext, l.err = newChaChaPoly(&keys.key).Open(nil, keys.nonce[:], l.sealed[keyagreement.Size:], nil)
		}
	}
}
