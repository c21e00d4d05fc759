package schnorr

import (
	"math/rand/v2"
	"testing"

	"github.com/baltra/dasnet/internal/base/wire"
)

// BenchmarkVerify uses 133 random signers of 200.
func BenchmarkVerify(b *testing.B) {
	privateKeys, publicKeys := make([]*PrivateKey, 200), make([]*PublicKey, 200)
	for index := range privateKeys {
		privateKeys[index] = GenerateKey()
		publicKeys[index] = privateKeys[index].DerivePublicKey()
	}
	indices := rand.New(rand.NewPCG(1, 2)).Perm(200)[:133]
	secretNonces, nonces := make([]SecretNonce, len(indices)), make([]*Nonce, len(indices))
	for position := range indices {
		secretNonces[position], nonces[position] = GenerateNonce()
	}
	keys, signers := NewKeySet(publicKeys), wire.NewBitmap(200, indices)
	session := keys.NewSession(signers, SumNonces(nonces), nil)
	var shares []Share
	for position, index := range indices {
		share, err := session.Sign(privateKeys[index], secretNonces[position])
		if err != nil {
			b.Fatal(err)
		}
		shares = append(shares, share)
	}
	signature := session.CombineShares(shares)
	for b.Loop() {
		if !keys.Verify(signers, nil, signature) {
			b.Fatal("valid signature was refused")
		}
	}
}
