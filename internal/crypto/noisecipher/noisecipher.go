// Package noisecipher names the Noise cipher suites of both link types.
package noisecipher

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"

	"github.com/cloudflare/circl/dh/x25519" //nolint:staticcheck // Deprecated only for not being post-quantum.
	"github.com/flynn/noise"
)

const (
	// TagSize is the number of bytes that encryption adds to a message.
	TagSize = 16
	// MaxPlaintextSize is the largest payload of one Noise message.
	MaxPlaintextSize = noise.MaxMsgLen - TagSize
)

var (
	// AESGCM is 25519_AESGCM_SHA256.
	AESGCM = noise.NewCipherSuite(keyExchange{}, noise.CipherAESGCM, noise.HashSHA256)
	// ChaChaPoly is 25519_ChaChaPoly_SHA256, for platforms without AES instructions.
	ChaChaPoly = noise.NewCipherSuite(keyExchange{}, noise.CipherChaChaPoly, noise.HashSHA256)
)

// keyExchange adapts circl's X25519 to noise.DHFunc. It is equivalent to noise.DH25519,
// whose DH method spends a second scalar multiplication on a public key that it discards.
type keyExchange struct{}

func (keyExchange) DHName() string { return noise.DH25519.DHName() }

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
