package onion

import (
	"crypto/hpke"
	"slices"
	"testing"

	"golang.org/x/crypto/chacha20poly1305"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestStandardLibraryOpensLayerAndExportsTheSameKey(t *testing.T) {
	f := newFixture(t)
	privateKey := requireValue(hpke.NewDHKEMPrivateKey(f.privateKeys[1]))
	recipient := requireValue(hpke.NewRecipient(f.layer[:encapsulatedKeySize:encapsulatedKeySize], privateKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(layerInfo)))
	secret := requireValue(recipient.Export(exporterContext, 2*keySize))
	binding := encodeBinding(middleLabel, f.network, testRequest.Entry, testRequest.Heights)
	_, err := requireValue(chacha20poly1305.New(secret[:keySize])).Open(nil, make([]byte, nonceSize), f.layer[encapsulatedKeySize:], binding)
	if key := MiddleKey(secret[keySize:]); err != nil || key != f.keys.Middle {
		t.Errorf("crypto/hpke returned %v and key %x, expected key %x", err, key, f.keys.Middle)
	}
}

// X25519 ignores bit 255, so only the key schedule can tell these two ephemeral keys apart.
func TestEquivalentEphemeralKeyIsRefused(t *testing.T) {
	f := newFixture(t)
	f.layer[encapsulatedKeySize-1] ^= 0x80
	if _, _, err := f.openMiddle(f.layer); err == nil {
		t.Error("layer with bit 255 of its ephemeral key set was opened")
	}
}

func TestMalformedLayersAreRefused(t *testing.T) {
	f := newFixture(t)
	lowOrder := f.layer
	clear(lowOrder[:encapsulatedKeySize])
	_, _, lowOrderError := f.openMiddle(lowOrder)
	_, _, truncationError := NewKeyCache(f.network, f.privateKeys[1], 3).openLayer(nil, f.layer[:20])

	request := testRequest
	request.Class = ClassCount
	layer, _ := request.Seal(f.network, Encapsulate(f.network, 1), Encapsulate(f.network, 2))
	forward, _, err := f.openMiddle(layer)
	if err != nil {
		t.Fatal(err)
	}
	_, _, classError := forward.Layer.Open(f.network, f.privateKeys[2], 1, request.Heights)

	request.Exit = len(f.network.Relays)
	layer, _ = request.Seal(f.network, Encapsulate(f.network, 1), Encapsulate(f.network, 2))
	_, _, exitError := f.openMiddle(layer)
	if errs := []error{lowOrderError, truncationError, classError, exitError}; slices.Contains(errs, nil) {
		t.Errorf("errors for a low-order key, a truncated layer, an invalid class and an invalid exit: %v", errs)
	}
}

func BenchmarkSealBothLayers(b *testing.B) {
	f := newFixture(b)
	for b.Loop() {
		testRequest.Seal(f.network, Encapsulate(f.network, 1), Encapsulate(f.network, 2))
	}
}

func BenchmarkOpenOneLayer(b *testing.B) {
	f := newFixture(b)
	keys := NewKeyCache(f.network, f.privateKeys[1], 0)
	for b.Loop() {
		if _, _, err := keys.OpenMiddleLayer(&f.layer, testRequest.Entry, testRequest.Heights); err != nil {
			b.Fatal(err)
		}
	}
}
