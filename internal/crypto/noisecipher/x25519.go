package noisecipher

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"io"

	"github.com/flynn/noise"

	"github.com/baltra/dasnet/internal/crypto/keyagreement"
)

// keyExchange is equivalent to noise.DH25519, which derives an unused public
// key in each operation.
type keyExchange struct{}

func (keyExchange) DHName() string { return "25519" }

func (keyExchange) DHLen() int { return keyagreement.Size }

func (keyExchange) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	var privateKey [keyagreement.Size]byte
	if _, err := io.ReadFull(cmp.Or(random, rand.Reader), privateKey[:]); err != nil {
		return noise.DHKey{}, err
	}
	publicKey := keyagreement.DerivePublicKey(&privateKey)
	return noise.DHKey{Private: privateKey[:], Public: publicKey[:]}, nil
}

func (keyExchange) DH(privateKey, publicKey []byte) ([]byte, error) {
	if len(publicKey) != keyagreement.Size {
		return nil, fmt.Errorf("X25519 public key has %d bytes, expected %d", len(publicKey), keyagreement.Size)
	}
	secret, err := keyagreement.ComputeSecret((*[keyagreement.Size]byte)(privateKey), (*[keyagreement.Size]byte)(publicKey))
	if err != nil {
		return nil, err
	}
	return secret[:], nil
}
