package noisecipher

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/flynn/noise"
)

func generateKey(t testing.TB, function noise.DHFunc) noise.DHKey {
	t.Helper()
	key, err := function.GenerateKeypair(rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	return key
}

func TestKeyExchangeAgreesWithReference(t *testing.T) {
	local, remote := generateKey(t, keyExchange{}), generateKey(t, noise.DH25519)
	actual, err := keyExchange{}.DH(local.Private, remote.Public)
	expected, _ := noise.DH25519.DH(remote.Private, local.Public)
	if err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("shared secret is %x with error %v, expected %x", actual, err, expected)
	}
}

func TestKeyExchangeRefusesInvalidPublicKeys(t *testing.T) {
	key := generateKey(t, keyExchange{})
	for _, publicKey := range [][]byte{nil, key.Public[1:], {31: 0}, {0: 1, 31: 0}} {
		if _, err := (keyExchange{}).DH(key.Private, publicKey); err == nil {
			t.Errorf("public key %x was accepted", publicKey)
		}
	}
}

func BenchmarkKeyExchange(b *testing.B) {
	for name, function := range map[string]noise.DHFunc{"reference": noise.DH25519, "selected": keyExchange{}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				key := generateKey(b, function)
				if _, err := function.DH(key.Private, key.Public); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
