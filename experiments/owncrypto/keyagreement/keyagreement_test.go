package keyagreement

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/crypto/curve25519"
)

// lowOrderKeys lists all encodings below 2^255 of the points of low order on the curve and its twist.
var lowOrderKeys = []string{
	"00", "01",
	"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
	"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
	"ec" + strings.Repeat("ff", 30) + "7f", "ed" + strings.Repeat("ff", 30) + "7f", "ee" + strings.Repeat("ff", 30) + "7f",
}

// decodeHex pads text with zero bytes.
func decodeHex(t testing.TB, text string) (value [Size]byte) {
	if _, err := hex.Decode(value[:], []byte(text)); err != nil {
		t.Fatal(err)
	}
	return value
}

// runWithEachKernel runs test with each kernel that the processor supports, and without one.
func runWithEachKernel[T interface{ Run(string, func(T)) bool }](runner T, test func(T)) {
	defer func(original vectorKernels) { kernels = original }(kernels)
	for _, kernels = range append(listVectorKernels(), vectorKernels{laneCount: 1}) {
		runner.Run(fmt.Sprintf("lanes=%d", kernels.laneCount), test)
	}
}

// compareWithReference checks one batch, and the table of each valid point, against x/crypto.
func compareWithReference(t *testing.T, scalar [Size]byte, points ...[Size]byte) {
	t.Helper()
	agreements := make([]Agreement, len(points))
	for index, u := range points {
		agreements[index].EphemeralKey = u
	}
	errs := NewPrivateKey(scalar).CompleteAgreements(agreements)
	for index, u := range points {
		expected, expectedErr := curve25519.X25519(scalar[:], u[:])
		if secret := agreements[index].Secret; (errs[index] == nil) != (expectedErr == nil) || expectedErr == nil && !bytes.Equal(secret[:], expected) {
			t.Fatalf("X25519(%x, %x) at index %d = %x, %v; expected %x, %v", scalar, u, index, secret, errs[index], expected, expectedErr)
		}
		if base, err := decodePoint(u); err == nil {
			withTable := multiplication{scalar: clampScalar(scalar), table: newCombTable(base)}
			if product := computeProducts([]multiplication{withTable, withTable})[1].encode(); !bytes.Equal(product[:], expected) {
				t.Fatalf("table product of %x and %x = %x, expected %x", scalar, u, product[:], expected)
			}
		}
	}
}

func TestIteratedVectorOfRFC7748(t *testing.T) {
	runWithEachKernel(t, func(t *testing.T) {
		scalar, u := [Size]byte{9}, [Size]byte{9}
		for range 1000 {
			agreements := []Agreement{{EphemeralKey: u}, {}}
			NewPrivateKey(scalar).CompleteAgreements(agreements)
			scalar, u = agreements[0].Secret, scalar
		}
		if expected := decodeHex(t, "684cf59ba83309552800ef566f2f4d3c1c3887c49360e3875f2eb94d99532c51"); scalar != expected {
			t.Errorf("result after 1,000 iterations is %x, expected %x", scalar, expected)
		}
	})
}

func TestRandomBatchesMatchReference(t *testing.T) {
	runWithEachKernel(t, func(t *testing.T) {
		random := rand.NewChaCha8([32]byte{})
		for batchSize := range 2*maxLaneCount + 3 {
			values := make([][Size]byte, 1+batchSize)
			for index := range values {
				_, _ = random.Read(values[index][:])
			}
			compareWithReference(t, values[0], values[1:]...)
		}
	})
}

func TestLowOrderKeyFailsWithoutAffectingItsBatch(t *testing.T) {
	var points [][Size]byte
	for index, text := range lowOrderKeys {
		withHighBit := decodeHex(t, text)
		withHighBit[Size-1] |= 0x80
		points = append(points, decodeHex(t, text), [Size]byte{9, byte(index)}, withHighBit)
	}
	runWithEachKernel(t, func(t *testing.T) { compareWithReference(t, [Size]byte{1, 2, 3}, points...) })
}

func FuzzMultiplication(f *testing.F) {
	for _, scalarByte := range []byte{0, 0x55, 0xff} {
		for _, lowByte := range []byte{0, 0xeb, 0xff} {
			f.Add(bytes.Repeat([]byte{scalarByte}, Size), append([]byte{lowByte}, bytes.Repeat([]byte{0xff}, Size-1)...))
		}
	}
	f.Fuzz(func(t *testing.T, scalarBytes, pointBytes []byte) {
		var scalar, u [Size]byte
		copy(scalar[:], scalarBytes)
		copy(u[:], pointBytes)
		runWithEachKernel(t, func(t *testing.T) { compareWithReference(t, scalar, u, scalar) })
	})
}

func TestConcurrentInitiatorsAgreeWithRecipientsOnFreshKeys(t *testing.T) {
	runWithEachKernel(t, func(t *testing.T) {
		var privateKeys []*PrivateKey
		var recipients []*PublicKey
		for index := range byte(11) {
			key := NewPrivateKey([Size]byte{1: index})
			recipient, err := NewPublicKey(key.PublicKey().Bytes())
			if err != nil {
				t.Fatal(err)
			}
			privateKeys, recipients = append(privateKeys, key), append(recipients, recipient)
		}
		var group sync.WaitGroup
		var ephemeralKeys sync.Map
		for batchIndex := range 3 * len(recipients) { // The first keys pass tableThreshold, and the last do not.
			group.Go(func() {
				batchSize := batchIndex%len(recipients) + 1
				for index, agreement := range InitiateAgreements(recipients[:batchSize]) {
					expected, err := curve25519.X25519(privateKeys[index].Bytes(), agreement.EphemeralKey[:])
					if _, isRepeated := ephemeralKeys.LoadOrStore(agreement.EphemeralKey, true); isRepeated || !bytes.Equal(agreement.Secret[:], expected) {
						t.Errorf("agreement %d of %d is %x (repeated: %t), expected secret %x, %v", index, batchSize, agreement, isRepeated, expected, err)
					}
				}
			})
		}
		group.Wait()
	})
}

func TestNewPublicKeyRefusesInvalidKeys(t *testing.T) {
	onTwist, notReduced, withHighBit := "02", "f6"+strings.Repeat("ff", 30)+"7f", "09"+strings.Repeat("00", 30)+"80"
	for _, text := range append([]string{onTwist, notReduced, withHighBit}, lowOrderKeys...) {
		encoded := decodeHex(t, text)
		if _, err := NewPublicKey(encoded[:]); err == nil {
			t.Errorf("key %x was accepted", encoded)
		}
	}
	if _, err := NewPublicKey([]byte{9}); err == nil {
		t.Error("key of 1 byte was accepted")
	}
}

func BenchmarkInitiate32Agreements(b *testing.B) {
	recipients := slices.Repeat([]*PublicKey{GenerateKey().PublicKey()}, 32)
	runWithEachKernel(b, func(b *testing.B) {
		for b.Loop() {
			InitiateAgreements(recipients)
		}
	})
}

func BenchmarkComplete32Agreements(b *testing.B) {
	key := GenerateKey()
	agreements := InitiateAgreements(slices.Repeat([]*PublicKey{key.PublicKey()}, 32))
	runWithEachKernel(b, func(b *testing.B) {
		for b.Loop() {
			key.CompleteAgreements(agreements)
		}
	})
}

// BenchmarkInitiate64AgreementsWithNewKeys is the cold start of a light node.
func BenchmarkInitiate64AgreementsWithNewKeys(b *testing.B) {
	recipients := make([]*PublicKey, 64)
	runWithEachKernel(b, func(b *testing.B) {
		for b.Loop() {
			generator = &PublicKey{encoded: generator.encoded}
			for index := range recipients {
				recipients[index], _ = NewPublicKey(generator.Bytes())
			}
			InitiateAgreements(recipients)
		}
	})
}

func BenchmarkBuildTable(b *testing.B) {
	for b.Loop() {
		base, _ := decodePoint(generator.encoded)
		newCombTable(base)
	}
}
