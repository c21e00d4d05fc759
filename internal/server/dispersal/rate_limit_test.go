package dispersal

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// A queued block whose rows were evicted is not decoded when its tokens are due, so light nodes must not learn of it.
func TestQueuedBlockStaysOverTheRateLimitUntilItIsDecoded(t *testing.T) {
	const blockLength = 10_000
	lowerLimit := func(network *roster.Network) { network.MaxBytesPerSecond, network.BurstSize = 1000, 1000 }
	runConfiguredCluster(t, 6, lowerLimit, func(t *testing.T, c *cluster) {
		node, queued := c.nodes[0], c.newBlock(2, 1).header
		limiter := node.admission.Blocks
		if !limiter.AdmitBlock(c.newBlock(1, blockLength).header, blockLength) || limiter.AdmitBlock(queued, 1) {
			t.Fatal("expected the first block to be admitted and the second to be queued")
		}
		time.Sleep(time.Minute)
		if !node.IsOverRateLimit(queued.Hash()) {
			t.Error("a block that was never decoded may be announced")
		}
		if !limiter.AdmitBlock(queued, 1) || node.IsOverRateLimit(queued.Hash()) {
			t.Error("a block whose tokens are due was refused, or is over the rate limit after its admission")
		}
	})
}
