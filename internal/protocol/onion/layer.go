package onion

import (
	"crypto/ecdh"
	"crypto/rand"
	"fmt"

	"github.com/cloudflare/circl/hpke"
	"github.com/cloudflare/circl/kem"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	encapsulatedKeySize = 32
	// layerOverhead covers the encapsulated key and the authentication tag.
	layerOverhead = encapsulatedKeySize + tagSize

	layerInfo       = "dasnet/2 layer"
	exporterContext = "dasnet/3 layer keys"

	// These are the nonces of a message key.
	layerNonce, preparationNonce = 0, 1

	layerKEM = hpke.KEM_X25519_HKDF_SHA256 //nolint:staticcheck // Deprecated only for not being post-quantum.
)

var layerSuite = hpke.NewSuite(layerKEM, hpke.KDF_HKDF_SHA256, hpke.AEAD_ChaCha20Poly1305)

// layerKeys is the secret export of an HPKE context. Light nodes and relays hold many spare ones,
// and a context would take several times the memory, in a dozen objects.
type layerKeys struct {
	// message seals what the light node sends, and circuit the relay's replies.
	message, circuit [keySize]byte
}

func exportKeys(context hpke.Context) layerKeys {
	secret := context.Export([]byte(exporterContext), 2*keySize)
	return layerKeys{message: [keySize]byte(secret), circuit: [keySize]byte(secret[keySize:])}
}

// Encapsulation is the public-key half of one layer: the keys of an HPKE context in base mode with
// DHKEM(X25519), HKDF-SHA256 and ChaCha20-Poly1305. It depends only on the relay, so it can be
// computed before the path is known. It must seal at most one layer and one Preparation.
type Encapsulation struct {
	RelayIndex      int
	encapsulatedKey EncapsulatedKey
	keys            layerKeys
}

// Encapsulate agrees on a new key with the relay at relayIndex.
func Encapsulate(network *roster.Network, relayIndex int) Encapsulation {
	recipient, err := layerKEM.Scheme().UnmarshalBinaryPublicKey(network.Relays[relayIndex].OnionKey.Bytes())
	requireSealed(err)
	setup, err := layerSuite.NewSender(recipient, []byte(layerInfo))
	requireSealed(err)
	encapsulatedKey, sender, err := setup.Setup(rand.Reader)
	requireSealed(err)
	return Encapsulation{RelayIndex: relayIndex, encapsulatedKey: EncapsulatedKey(encapsulatedKey), keys: exportKeys(sender)}
}

// sealLayer returns the encapsulated key followed by the ciphertext, and the key for the circuit's replies.
func (e Encapsulation) sealLayer(associatedData, plaintext []byte) (sealed []byte, circuitKey [keySize]byte) {
	sealed = append(make([]byte, 0, layerOverhead+len(plaintext)), e.encapsulatedKey[:]...)
	return newChaChaPoly(&e.keys.message).Seal(sealed, encodeNonce(layerNonce), plaintext, associatedData), e.keys.circuit
}

// requireSealed panics on an error. Only a recipient key of low order causes one, and package roster refuses those.
func requireSealed(err error) {
	if err != nil {
		panic("onion: seal layer: " + err.Error())
	}
}

// convertPrivateKey returns the X25519 key in a form that is safe for concurrent use.
func convertPrivateKey(key *ecdh.PrivateKey) kem.PrivateKey {
	converted, err := layerKEM.Scheme().UnmarshalBinaryPrivateKey(key.Bytes())
	if err != nil {
		panic("onion: private key is not an X25519 key: " + err.Error())
	}
	converted.Public() // The first call caches the public key without synchronization.
	return converted
}

func decapsulate(key kem.PrivateKey, encapsulatedKey EncapsulatedKey) (layerKeys, error) {
	setup, err := layerSuite.NewReceiver(key, []byte(layerInfo))
	if err != nil {
		return layerKeys{}, err
	}
	recipient, err := setup.Setup(encapsulatedKey[:])
	if err != nil {
		return layerKeys{}, err
	}
	return exportKeys(recipient), nil
}

func (c *KeyCache) openLayer(associatedData, sealed []byte) (plaintext []byte, circuitKey [keySize]byte, err error) {
	if len(sealed) < layerOverhead {
		return nil, circuitKey, fmt.Errorf("layer of %d bytes is shorter than its overhead", len(sealed))
	}
	keys, err := c.takeKeys(EncapsulatedKey(sealed))
	if err != nil {
		return nil, circuitKey, err
	}
	plaintext, err = newChaChaPoly(&keys.message).Open(nil, encodeNonce(layerNonce), sealed[encapsulatedKeySize:], associatedData)
	if err != nil {
		return nil, circuitKey, err
	}
	return plaintext, keys.circuit, nil
}
