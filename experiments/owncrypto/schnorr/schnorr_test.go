package schnorr

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"

	"github.com/baltra/dasnet/internal/base/wire"
)

const keyCount = 10

var message = []byte("message")

// fixture is a session after its first round. Nonces are in the order of signerIndices.
type fixture struct {
	privateKeys   []*PrivateKey
	keys          *KeySet
	signerIndices []int
	signers       wire.Bitmap
	secretNonces  []SecretNonce
	nonces        []*Nonce
}

func newFixture(signerIndices ...int) *fixture {
	f := &fixture{signerIndices: signerIndices, signers: wire.NewBitmap(keyCount, signerIndices)}
	var publicKeys []*PublicKey
	for index := range keyCount {
		f.privateKeys = append(f.privateKeys, GenerateKey())
		publicKeys = append(publicKeys, f.privateKeys[index].DerivePublicKey())
	}
	f.keys = NewKeySet(publicKeys)
	for range signerIndices {
		secret, public := GenerateNonce()
		f.secretNonces, f.nonces = append(f.secretNonces, secret), append(f.nonces, public)
	}
	return f
}

func (f *fixture) newSession() *Session {
	return f.keys.NewSession(f.signers, SumNonces(f.nonces), message)
}

// signMessage runs the second round, and also returns the signers whose shares are invalid.
func (f *fixture) signMessage(t *testing.T) (signature []byte, invalidSigners []int) {
	t.Helper()
	session := f.newSession()
	var shares []Share
	for position, keyIndex := range f.signerIndices {
		share, err := session.Sign(f.privateKeys[keyIndex], f.secretNonces[position])
		if err != nil {
			t.Fatal(err)
		}
		if shares = append(shares, share); !session.VerifyShare(keyIndex, f.nonces[position], share) {
			invalidSigners = append(invalidSigners, keyIndex)
		}
	}
	return session.CombineShares(shares), invalidSigners
}

// newTorsionPoint returns the point with y = 0, which has order 4.
func newTorsionPoint() *edwards25519.Point {
	point, _ := new(edwards25519.Point).SetBytes(make([]byte, pointSize))
	return point
}

func TestSignatureIsEd25519UnderSumOfSignerKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for signerCount := 1; signerCount <= keyCount; signerCount++ {
		f := newFixture(random.Perm(keyCount)[:signerCount]...)
		sum := edwards25519.NewIdentityPoint()
		for _, keyIndex := range f.signerIndices {
			sum.Add(sum, f.privateKeys[keyIndex].DerivePublicKey().point)
		}
		signature, invalidSigners := f.signMessage(t)
		if !ed25519.Verify(sum.Bytes(), message, signature) || !f.keys.Verify(f.signers, message, signature) || invalidSigners != nil {
			t.Errorf("signers %v: signature was refused, invalid shares of %v", f.signerIndices, invalidSigners)
		}
	}
}

func TestEmptySignerSetIsRefused(t *testing.T) {
	f := newFixture()
	if signature, _ := f.signMessage(t); f.keys.Verify(f.signers, message, signature) {
		t.Error("a signature without signers was accepted")
	}
}

func TestFaultySignerIsIdentified(t *testing.T) {
	for name, corruptSigner := range map[string]func(*fixture){
		"other key":          func(f *fixture) { f.privateKeys[1] = GenerateKey() },
		"other nonce":        func(f *fixture) { f.secretNonces[1], _ = GenerateNonce() },
		"nonce with torsion": func(f *fixture) { f.nonces[1].points[0].Add(&f.nonces[1].points[0], newTorsionPoint()) },
	} {
		f := newFixture(0, 1, 2)
		corruptSigner(f)
		if signature, invalidSigners := f.signMessage(t); f.keys.Verify(f.signers, message, signature) || !slices.Equal(invalidSigners, []int{1}) {
			t.Errorf("%s: invalid shares of %v, expected [1] and an invalid signature", name, invalidSigners)
		}
	}
}

func TestCopyOfUsedNonceIsErasedAndRefused(t *testing.T) {
	f := newFixture(0)
	copied := f.secretNonces[0]
	f.signMessage(t)
	if _, err := f.newSession().Sign(f.privateKeys[0], copied); err == nil || *copied.scalars != [2]edwards25519.Scalar{} {
		t.Errorf("second Sign returned error %v, expected an error and zero scalars", err)
	}
}

func TestBindingFactorCoversEveryInput(t *testing.T) {
	f := newFixture(0, 1)
	first, second := f.nonces[0].points, f.nonces[1].points
	original := f.keys.NewSession(f.signers, f.nonces[0], message)
	for name, session := range map[string]*Session{
		"signers":      f.keys.NewSession(wire.NewBitmap(keyCount, []int{0, 2}), f.nonces[0], message),
		"first point":  f.keys.NewSession(f.signers, &Nonce{[2]edwards25519.Point{second[0], first[1]}}, message),
		"second point": f.keys.NewSession(f.signers, &Nonce{[2]edwards25519.Point{first[0], second[1]}}, message),
		"message":      f.keys.NewSession(f.signers, f.nonces[0], []byte("other")),
	} {
		if session.binding.Equal(original.binding) == 1 {
			t.Errorf("the binding factor does not depend on the %s", name)
		}
	}
}

func TestDecodePublicKeyRefusesUnsafeKeys(t *testing.T) {
	honest, attacker := GenerateKey().DerivePublicKey(), GenerateKey().DerivePublicKey()
	if _, err := DecodePublicKey(honest.Bytes(), honest.ProofBytes()); err != nil {
		t.Fatal(err)
	}
	// The sum of rogueKey and the honest key is the attacker's, who could then sign for both.
	rogueKey := new(edwards25519.Point).Subtract(attacker.point, honest.point).Bytes()
	identity := edwards25519.NewIdentityPoint().Bytes()
	identityProof := slices.Concat(identity, make([]byte, ShareSize)) // ed25519.Verify accepts it.
	for _, test := range []struct {
		key, proof []byte
		expected   string
	}{
		{rogueKey, attacker.ProofBytes(), "invalid proof of possession"},
		{rogueKey, honest.ProofBytes(), "invalid proof of possession"},
		{identity, identityProof, "small order"},
		{newTorsionPoint().Bytes(), identityProof, "small order"},
		{append([]byte{2}, identity[1:]...), identityProof, "invalid point encoding"},
		{identity[1:], identityProof, "31 and 64 bytes"},
	} {
		if _, err := DecodePublicKey(test.key, test.proof); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("key %x: error %v, expected it to contain %q", test.key, err, test.expected)
		}
	}
}

func FuzzProofVerifiesOnlyForItsKey(f *testing.F) {
	valid := NewPrivateKey([PrivateKeySize]byte{}).DerivePublicKey()
	f.Add(valid.Bytes())
	f.Fuzz(func(t *testing.T, key []byte) {
		if _, err := DecodePublicKey(key, valid.ProofBytes()); (err == nil) != bytes.Equal(key, valid.Bytes()) {
			t.Errorf("key %x: error %v", key, err)
		}
	})
}
