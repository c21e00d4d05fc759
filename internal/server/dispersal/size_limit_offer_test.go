package dispersal

import (
	"testing"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// Servers that were restored from a backup have a head below the lost blocks.
func TestLostBlockAboveTheHeadAndALoweredMaxBlockSizeIsAdmitted(t *testing.T) {
	lowerLimit := func(network *roster.Network) { network.MaxBlockSize = smallBlockLength }
	runConfiguredCluster(t, 6, lowerLimit, func(t *testing.T, c *cluster) {
		c.commitBlock(1, smallBlockLength)
		relay := c.nodes[6]
		requireNoError(t, relay.OfferHeader(c.newBlock(2, smallBlockLength).header))
		knownissuetest.ExpectFailure(t, relay.OfferHeader(c.newBlock(3, smallBlockLength+1).header))
	})
}
