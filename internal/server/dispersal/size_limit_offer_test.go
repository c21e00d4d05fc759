package dispersal

import (
	"errors"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/admission"
)

// Servers that were restored from a backup have a head below the lost blocks.
func TestLostBlockAboveTheHeadAndALoweredMaxBlockSizeIsAdmitted(t *testing.T) {
	lowerLimit := func(network *roster.Network) { network.MaxBlockSize = smallBlockLength }
	runConfiguredCluster(t, 6, lowerLimit, func(t *testing.T, c *cluster) {
		c.commitBlock(1, smallBlockLength)
		relay, lost := c.nodes[6], c.newBlock(3, smallBlockLength+1)
		requireNoError(t, relay.OfferHeader(c.newBlock(2, smallBlockLength).header))
		if err := relay.OfferHeader(lost.header); !errors.As(err, new(*admission.RefusalError)) {
			t.Errorf("the header that no light node offered returned %v, expected a refusal", err)
		}
		requireNoError(t, c.offerWithCertificate(relay, lost.header))
		c.waitForCertifiedOffer(lost.hash)
		c.nodes[0].PublishBlock(lost.header, lost.extended)
		c.waitForNodes("verified", 5*time.Second, lost.isVerifiedBy)
	})
}

func TestOfferWithoutACertificateIsAdmittedAboveALoweredMaxBlockSize(t *testing.T) {
	lowerLimit := func(network *roster.Network) { network.MaxBlockSize = smallBlockLength }
	runConfiguredCluster(t, 6, lowerLimit, func(t *testing.T, c *cluster) {
		c.commitBlock(1, smallBlockLength)
		requireNoError(t, c.nodes[6].OfferLostHeader(c.newBlock(2, smallBlockLength).header))
		requireNoError(t, c.nodes[6].OfferLostHeader(c.newBlock(3, smallBlockLength+1).header))
	})
}
