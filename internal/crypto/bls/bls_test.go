package bls

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/baltra/dasnet/internal/base/wire"
)

type fixture struct {
	privateKeys []*PrivateKey
	publicKeys  []*PublicKey
	set         *KeySet
}

func newFixture(t testing.TB, keyCount int, extraKeys ...*PrivateKey) *fixture {
	f := &fixture{privateKeys: extraKeys}
	for range keyCount {
		f.privateKeys = append(f.privateKeys, GenerateKey())
	}
	for _, key := range f.privateKeys {
		f.publicKeys = append(f.publicKeys, key.DerivePublicKey())
	}
	var err error
	if f.set, err = NewKeySet(f.publicKeys); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *fixture) signMessage(indices []int, message []byte) (wire.Bitmap, Signature) {
	var signatures []Signature
	for _, index := range indices {
		signatures = append(signatures, f.privateKeys[index].Sign(message))
	}
	return wire.NewBitmap(len(f.privateKeys), indices), AggregateSignatures(signatures)
}

func (f *fixture) sumKeys(signers wire.Bitmap) (key curve.G2Affine) {
	var sum curve.G2Jac
	for index, key := range f.publicKeys {
		if signers.Has(index) {
			sum.AddMixed(&key.point)
		}
	}
	return *key.FromJacobian(&sum)
}

// verifyWithLibrary is the standard equation, using only the library's functions.
func (f *fixture) verifyWithLibrary(signers wire.Bitmap, message []byte, signature Signature) bool {
	hash, hashErr := curve.HashToG1(message, []byte(signatureDomain))
	_, _, _, generator := curve.Generators()
	valid, err := curve.PairingCheck([]curve.G1Affine{hash, signature.point},
		[]curve.G2Affine{f.sumKeys(signers), *generator.Neg(&generator)})
	return valid && hashErr == nil && err == nil
}

func (f *fixture) expectResult(t *testing.T, expected bool, signers wire.Bitmap, message []byte, signature Signature) {
	t.Helper()
	if isValid := f.set.SumKeys(signers).Verify(message, signature); isValid != expected {
		t.Errorf("signers %x: Verify = %t, expected %t", signers, isValid, expected)
	}
}

func TestVerificationAgreesWithLibraryPairing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, keyCount := range []int{2, 6, 7, 8, 9, 23} {
		f := newFixture(t, keyCount)
		for trial := range 4 {
			message := []byte{byte(keyCount), byte(trial)}
			indices := random.Perm(keyCount)[:2+random.IntN(keyCount-1)]
			signers, signature := f.signMessage(indices, message)
			fewerSigners, otherSignature := f.signMessage(indices[1:], message)
			if !f.verifyWithLibrary(signers, message, signature) || f.verifyWithLibrary(signers, message, otherSignature) {
				t.Fatal("library pairing disagrees with Sign")
			}
			f.expectResult(t, true, signers, message, signature)
			f.expectResult(t, false, signers, []byte("other"), signature)
			f.expectResult(t, false, fewerSigners, message, signature)
			f.expectResult(t, false, signers, message, otherSignature)
		}
	}
}

func TestVerificationRefusesDegeneratePoints(t *testing.T) {
	key, negatedKey := GenerateKey(), new(PrivateKey)
	negatedKey.scalar.Neg(&key.scalar)
	f, message := newFixture(t, 0, key, negatedKey), []byte("message")
	signers, signature := f.signMessage([]int{0}, message)
	for _, indices := range [][]int{nil, {0, 1}} {
		cancellingSigners, identity := f.signMessage(indices, message)
		f.expectResult(t, false, cancellingSigners, message, identity)
		f.expectResult(t, false, cancellingSigners, message, signature)
		f.expectResult(t, false, signers, message, identity)
	}
	f.expectResult(t, false, nil, message, signature)

	// (0, 2) has order 3, so the pairing alone would not notice it.
	signature.point.Add(&signature.point, &curve.G1Affine{Y: fp.NewElement(2)})
	if !f.verifyWithLibrary(signers, message, signature) {
		t.Fatal("a point of order 3 changed the pairing")
	}
	if f.set.SumKeys(signers).Verify(message, signature) {
		t.Error("Verify accepted a signature outside G1")
	}
}

func TestNewKeySetIdentifiesInvalidProofOfPossession(t *testing.T) {
	f := newFixture(t, 7)
	expectInvalidIndex := func(keys []*PublicKey, expected int) {
		t.Helper()
		_, err := NewKeySet(keys)
		if invalid, ok := errors.AsType[*PossessionError](err); !ok || invalid.Index != expected {
			t.Errorf("error %v, expected an invalid proof at index %d", err, expected)
		}
	}
	for index, key := range f.publicKeys {
		// The identity, another key's proof, and a signature from the other domain.
		for _, proof := range []curve.G1Affine{{}, f.publicKeys[(index+1)%7].proof, f.privateKeys[index].Sign(key.Bytes()).point} {
			keys := slices.Clone(f.publicKeys)
			keys[index] = &PublicKey{point: key.point, proof: proof}
			expectInvalidIndex(keys, index)
		}
	}
	// Exchanged proofs have the correct sum, which an unweighted batch would accept.
	f.publicKeys[2].proof, f.publicKeys[5].proof = f.publicKeys[5].proof, f.publicKeys[2].proof
	expectInvalidIndex(f.publicKeys, 2)
}

func TestDecodersRefuseInvalidKeys(t *testing.T) {
	valid := GenerateKey().DerivePublicKey()
	outsideG2 := curve.GeneratePointNotInG2(curve.E2{A0: fp.NewElement(5)})
	for name, key := range map[string]PublicKey{
		"identity":         {},
		"key outside G2":   {point: *new(curve.G2Affine).FromJacobian(&outsideG2), proof: valid.proof},
		"proof outside G1": {point: valid.point, proof: curve.G1Affine{Y: fp.NewElement(2)}},
	} {
		if _, err := DecodePublicKey(key.Bytes(), key.ProofBytes()); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	for _, data := range [][]byte{nil, {1}, make([]byte, PrivateKeySize), fr.Modulus().Bytes()} {
		if _, err := DecodePrivateKey(data); err == nil {
			t.Errorf("private key %x: accepted", data)
		}
	}
}

func FuzzDecodersAreCanonical(f *testing.F) {
	key := &PrivateKey{fr.NewElement(7)}
	public, signature := key.DerivePublicKey(), key.Sign(nil).Bytes()
	for _, seed := range [][]byte{key.Bytes(), public.Bytes(), signature[:], bytes.Repeat([]byte{0xff}, SignatureSize)} {
		f.Add(seed, public.ProofBytes())
	}
	f.Fuzz(func(t *testing.T, data, proof []byte) {
		if key, err := DecodePrivateKey(data); err == nil && !bytes.Equal(key.Bytes(), data) {
			t.Error("private key has two encodings")
		}
		if key, err := DecodePublicKey(data, proof); err == nil && (!bytes.Equal(key.Bytes(), data) || !bytes.Equal(key.ProofBytes(), proof)) {
			t.Error("public key has two encodings")
		}
		padded := slices.Concat(data, make([]byte, SignatureSize))
		if signature, err := DecodeSignature([SignatureSize]byte(padded)); err == nil && signature.Bytes() != [SignatureSize]byte(padded) {
			t.Error("signature has two encodings")
		}
	})
}

func TestNewKeySetChecksEveryTaskOfLargeSet(t *testing.T) {
	f := newFixture(t, 51)
	for _, index := range []int{50, 25, 24} {
		f.publicKeys[index].proof = f.publicKeys[0].proof
		_, err := NewKeySet(f.publicKeys)
		if invalid, ok := errors.AsType[*PossessionError](err); !ok || invalid.Index != index {
			t.Errorf("error %v, expected an invalid proof at index %d", err, index)
		}
	}
}
