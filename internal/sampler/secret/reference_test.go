package secret

import (
	"crypto/hmac"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

// A stored secret must keep its orders, whatever a pooled generator derived before.
func TestRetentionOrderEqualsReferenceImplementation(t *testing.T) {
	for seed := range byte(200) {
		secret, hash := Secret{seed}, header.Hash{31: seed}
		mac := hmac.New(sha256.New, secret[:])
		mac.Write(append([]byte("dasnet/1 retention\x00"), hash[:]...))
		expected := rand.New(rand.NewChaCha8([32]byte(mac.Sum(nil)))).Perm(square.ShardCount)
		firstGroup := expected[0] / retentionGroupSize
		slices.SortStableFunc(expected, func(left, right int) int {
			return (left/retentionGroupSize ^ firstGroup) - (right/retentionGroupSize ^ firstGroup)
		})
		if order := secret.DeriveRetentionOrder(hash); !slices.Equal(order[:], expected) {
			t.Fatalf("seed %d: order is %v, expected %v", seed, order, expected)
		}
	}
}
