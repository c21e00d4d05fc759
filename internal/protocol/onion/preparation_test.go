package onion

import (
	"bytes"
	"testing"
)

func TestLayersOpenWithCachedAndWithForgottenKeys(t *testing.T) {
	f := newFixture(t)
	// Each cache holds one key per peer.
	middleCache, exitCache := NewKeyCache(f.network, f.privateKeys[1], 3), NewKeyCache(f.network, f.privateKeys[2], 3)
	var layers []MiddleLayer
	var expectedKeys []Keys
	for range 2 {
		middle, exit := Encapsulate(f.network, 1), Encapsulate(f.network, 2)
		preparation := SealPreparation(middle, exit)
		exitIndex, exitKey, err := middleCache.AddPreparation(0, &preparation)
		if err != nil || exitIndex != 2 || exitCache.AddKey(1, exitKey) != nil || bytes.Contains(preparation[:], exitKey[:]) {
			t.Fatalf("preparation %x gave exit %d, key %x and %v", preparation, exitIndex, exitKey, err)
		}
		if _, _, err := middleCache.AddPreparation(0, &preparation); err == nil {
			t.Error("a repeated preparation was accepted")
		}
		layer, keys := testRequest.Seal(f.network, middle, exit)
		layers, expectedKeys = append(layers, layer), append(expectedKeys, keys)
	}
	for index, expectedCount := range []int{2, 0} {
		forward, middleKey, middleError := middleCache.OpenMiddleLayer(&layers[index], 0, testRequest.Heights)
		_, exitKey, exitError := exitCache.OpenExitLayer(&forward.Layer, 1, testRequest.Heights)
		if middleError != nil || exitError != nil || expectedKeys[index] != (Keys{middleKey, exitKey}) {
			t.Errorf("layer %d: errors %v and %v, or other keys", index, middleError, exitError)
		}
		if count := middleCache.Len() + exitCache.Len(); count != expectedCount {
			t.Errorf("%d cached keys after layer %d, expected %d", count, index, expectedCount)
		}
	}
}

func TestAlteredPreparationIsRefused(t *testing.T) {
	f := newFixture(t)
	cache, preparation := NewKeyCache(f.network, f.privateKeys[1], 3), SealPreparation(Encapsulate(f.network, 1), Encapsulate(f.network, 2))
	for index := range preparation {
		altered := preparation
		altered[index] ^= 1
		if _, _, err := cache.AddPreparation(0, &altered); err == nil || cache.Len() > 0 {
			t.Fatalf("preparation with byte %d altered was accepted", index)
		}
	}
}

func TestPreparationAndLayerOfOneKeyUseDifferentKeystreams(t *testing.T) {
	f := newFixture(t)
	middle := Encapsulate(f.network, 1)
	preparation := SealPreparation(middle, Encapsulation{})
	layer, _ := middle.sealLayer(nil, make([]byte, PreparationSize-layerOverhead))
	if bytes.Equal(preparation[:], layer) {
		t.Errorf("a preparation and a layer of zeros are both %x", layer)
	}
}
