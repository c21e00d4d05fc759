package bls

import (
	"math"
	"testing"
	"time"
)

// The minimum of interleaved runs is insensitive to the machine's load.
func TestDurationDoesNotDependOnTheSecret(t *testing.T) {
	shortKey, err := DecodePrivateKey(append(make([]byte, PrivateKeySize-1), 1))
	if err != nil {
		t.Fatal(err)
	}
	keys, durations := []*PrivateKey{shortKey, GenerateKey()}, []time.Duration{math.MaxInt64, math.MaxInt64}
	for round := range 500 {
		for index, key := range keys {
			start := time.Now()
			key.DerivePublicKey()
			durations[index] = min(durations[index], time.Since(start))
		}
		if round >= 30 && durations[0] > durations[1]*9/10 {
			return
		}
	}
	t.Errorf("DerivePublicKey takes %v for the secret 1 and %v for a random one", durations[0], durations[1])
}
