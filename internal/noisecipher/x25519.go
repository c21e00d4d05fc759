package noisecipher

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"

	"github.com/cloudflare/circl/dh/x25519" //nolint:staticcheck // Deprecated for not being post-quantum; the Noise suites specify X25519.
	"github.com/flynn/noise"
)

// keyExchange is equivalent to noise.DH25519, which derives an unused public
// key in each operation.
type keyExchange struct{}

func (keyExchange) DHName() string { return "25519" }

func (keyExchange) DHLen() int { return x25519.Size }

func (keyExchange) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	var privateKey, publicKey x25519.Key
	if _, err := io.ReadFull(cmp.Or(random, rand.Reader), privateKey[:]); err != nil {
		return noise.DHKey{}, err
	}
	x25519.KeyGen(&publicKey, &privateKey)
	return noise.DHKey{Private: privateKey[:], Public: publicKey[:]}, nil
}

func (keyExchange) DH(privateKey, publicKey []byte) ([]byte, error) {
	if len(publicKey) != x25519.Size {
		return nil, fmt.Errorf("X25519 public key has %d bytes, expected %d", len(publicKey), x25519.Size)
	}
	var secret x25519.Key
	if !x25519.Shared(&secret, (*x25519.Key)(privateKey), (*x25519.Key)(publicKey)) {
		return nil, errors.New("X25519 public key is a point of low order")
	}
	return secret[:], nil
}
