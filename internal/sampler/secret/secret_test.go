package secret

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

// requireUniform applies a chi-squared test with a tolerance of five standard deviations on each side.
func requireUniform(t *testing.T, name string, binCount int, drawBin func(trial uint64) int) {
	t.Helper()
	const expected = 10
	counts := make([]float64, binCount)
	for trial := range uint64(expected * binCount) {
		counts[drawBin(trial)]++
	}
	statistic, degrees := 0.0, float64(binCount-1)
	for _, count := range counts {
		statistic += (count - expected) * (count - expected) / expected
	}
	if math.Abs(statistic-degrees) > 5*math.Sqrt(2*degrees) {
		t.Errorf("%s: chi-squared is %.0f with %.0f degrees of freedom", name, statistic, degrees)
	}
}

func TestChoicesAreUniformAndIndependent(t *testing.T) {
	sampled := header.Header{Height: 9, Commitment: square.Commitment{BlockLength: 8 << 20}}
	cellCount := sampled.Commitment.Geometry().CellsPerShard()
	newSecret := func(trial uint64) (secret Secret) {
		binary.BigEndian.PutUint64(secret[:], trial)
		return secret
	}
	requireUniform(t, "cells over nodes", cellCount, func(trial uint64) int { return newSecret(trial).DeriveCellIndex(sampled, 5) })
	requireUniform(t, "cells over headers", cellCount, func(trial uint64) int {
		varied := sampled
		varied.Commitment.RowRoot = newSecret(trial)
		return Secret{}.DeriveCellIndex(varied, 5)
	})
	requireUniform(t, "pairs of shards", 64*64, func(trial uint64) int {
		return newSecret(trial).DeriveCellIndex(sampled, 5)%64*64 + newSecret(trial).DeriveCellIndex(sampled, 6)%64
	})
	requireUniform(t, "pairs within a class", 64*64, func(trial uint64) int {
		return newSecret(trial).DeriveCellIndex(sampled, 5)%64*64 + newSecret(trial).DeriveCellIndex(sampled, 13)%64
	})
	requireUniform(t, "retained shards", square.ShardCount, func(trial uint64) int { return newSecret(trial).DeriveRetentionOrder(header.Hash{})[6] })
	relays := newRelays(64)
	requireUniform(t, "relay ranks", len(relays), func(trial uint64) int { return newSecret(trial).DeriveRelayRanks(relays)[5] })
}

func newRelays(count int) []roster.Member {
	relays := make([]roster.Member, count)
	for index := range relays {
		relays[index].IdentityKey = []byte{byte(index)}
	}
	return relays
}

func TestRemovedRelayChangesNoOtherOrder(t *testing.T) {
	relays := newRelays(64)
	before, after := Secret{1}.DeriveRelayRanks(relays), Secret{1}.DeriveRelayRanks(relays[1:])
	for index, rank := range after {
		expected := before[index+1]
		if expected > before[0] {
			expected--
		}
		if rank != expected {
			t.Errorf("relay %d has rank %d, expected %d", index+1, rank, expected)
		}
	}
}

func TestSubscriptionRevealsOnlyTheSeedsOfItsGroups(t *testing.T) {
	subscription := onion.NewSubscription(3, onion.HeightRange{First: 10, Last: 19}, Secret{}.DeriveSeed)
	for height := uint64(1); height < 100; height++ {
		for class := range onion.Class(onion.ClassCount) {
			isRevealed := slices.Contains(subscription.Seeds[:], Secret{}.DeriveSeed(class, height))
			if isRevealed != (class == 3 && 8 <= height && height <= 19) {
				t.Fatalf("seed of class %d at height %d is revealed: %t", class, height, isRevealed)
			}
		}
	}
}
