package onion

import (
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"
	"slices"
)

const (
	encapsulatedKeySize = 32
	// layerOverhead covers the encapsulated key and the authentication tag.
	layerOverhead = encapsulatedKeySize + tagSize
)

// layer is one HPKE message: base mode, DHKEM(X25519), HKDF-SHA256 and ChaCha20-Poly1305.
type layer struct {
	recipient *ecdh.PublicKey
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
	for index := range layers {
		l := &layers[index]
		if l.enclosesPrevious {
			l.plaintext = slices.Concat(l.plaintext, layers[index-1].sealed)
		}
		if err := l.seal(); err != nil {
			// Only a recipient key of low order causes an error, and package roster refuses such keys.
			panic("onion: seal layer: " + err.Error())
		}
	}
}

func (l *layer) seal() error {
	recipient, err := hpke.NewDHKEMPublicKey(l.recipient)
	if err != nil {
		return err
	}
	encapsulatedKey, sender, err := hpke.NewSender(recipient, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), l.info)
	if err != nil {
		return err
	}
	ciphertext, err := sender.Seal(nil, l.plaintext)
	if err != nil {
		return err
	}
	l.sealed = slices.Concat(encapsulatedKey, ciphertext)
	circuitKey, err := sender.Export(exporterContext, keySize)
	copy(l.circuitKey[:], circuitKey)
	return err
}

// openLayers sets plaintext and circuitKey, or err, of each layer from its info and sealed.
func openLayers(key *ecdh.PrivateKey, layers []layer) {
	for index := range layers {
		layers[index].err = layers[index].open(key)
	}
}

func (l *layer) open(key *ecdh.PrivateKey) error {
	if len(l.sealed) < layerOverhead {
		return fmt.Errorf("layer of %d bytes is shorter than its overhead", len(l.sealed))
	}
	privateKey, err := hpke.NewDHKEMPrivateKey(key)
	if err != nil {
		return err
	}
	// NewRecipient appends to its first argument, which would overwrite the ciphertext without Clip.
	encapsulatedKey := slices.Clip(l.sealed[:encapsulatedKeySize])
	recipient, err := hpke.NewRecipient(encapsulatedKey, privateKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), l.info)
	if err != nil {
		return err
	}
	l.plaintext, err = recipient.Open(nil, l.sealed[encapsulatedKeySize:])
	if err != nil {
		return err
	}
	circuitKey, err := recipient.Export(exporterContext, keySize)
	copy(l.circuitKey[:], circuitKey)
	return err
}
