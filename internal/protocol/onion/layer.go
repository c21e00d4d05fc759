package onion

import (
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	encapsulatedKeySize = 32
	// layerOverhead covers the encapsulated key and the authentication tag.
	layerOverhead = encapsulatedKeySize + tagSize

	layerInfo       = "dasnet/2 layer"
	exporterContext = "dasnet/1 circuit key"
)

// Encapsulation is the public-key half of one layer: an HPKE context in base mode with
// DHKEM(X25519), HKDF-SHA256 and ChaCha20-Poly1305. It depends only on the relay, so it can be
// computed before the path is known. It must seal at most one layer.
type Encapsulation struct {
	RelayIndex      int
	encapsulatedKey []byte
	sender          *hpke.Sender
}

// Encapsulate agrees on a new key with the relay at relayIndex.
func Encapsulate(network *roster.Network, relayIndex int) Encapsulation {
	recipient, err := hpke.NewDHKEMPublicKey(network.Relays[relayIndex].OnionKey)
	requireSealed(err)
	encapsulatedKey, sender, err := hpke.NewSender(recipient, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(layerInfo))
	requireSealed(err)
	return Encapsulation{RelayIndex: relayIndex, encapsulatedKey: encapsulatedKey, sender: sender}
}

// sealLayer returns the encapsulated key followed by the ciphertext, and the key for the circuit's replies.
func (e Encapsulation) sealLayer(associatedData, plaintext []byte) (sealed []byte, circuitKey [keySize]byte) {
	ciphertext, err := e.sender.Seal(associatedData, plaintext)
	requireSealed(err)
	exported, err := e.sender.Export(exporterContext, keySize)
	requireSealed(err)
	return slices.Concat(e.encapsulatedKey, ciphertext), [keySize]byte(exported)
}

// requireSealed panics on an error. Only a recipient key of low order causes one, and package roster refuses those.
func requireSealed(err error) {
	if err != nil {
		panic("onion: seal layer: " + err.Error())
	}
}

func decapsulate(key *ecdh.PrivateKey, encapsulatedKey EncapsulatedKey) (*hpke.Recipient, error) {
	privateKey, err := hpke.NewDHKEMPrivateKey(key)
	if err != nil {
		return nil, err
	}
	return hpke.NewRecipient(encapsulatedKey[:], privateKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(layerInfo))
}

func (c *KeyCache) openLayer(associatedData, sealed []byte) (plaintext []byte, circuitKey [keySize]byte, err error) {
	if len(sealed) < layerOverhead {
		return nil, circuitKey, fmt.Errorf("layer of %d bytes is shorter than its overhead", len(sealed))
	}
	recipient, err := c.takeRecipient(EncapsulatedKey(sealed))
	if err != nil {
		return nil, circuitKey, err
	}
	plaintext, err = recipient.Open(associatedData, sealed[encapsulatedKeySize:])
	if err != nil {
		return nil, circuitKey, err
	}
	exported, err := recipient.Export(exporterContext, keySize)
	copy(circuitKey[:], exported)
	return plaintext, circuitKey, err
}
