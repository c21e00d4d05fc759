package dispersal

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/admission"
)

func TestHeightLimitOfACertifiedOfferSurvivesARestartOfAllServers(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		c.commitBlock(1, smallBlockLength)
		lost := c.signHeader(50_000_000, 0)
		requireNoError(t, c.offerWithCertificate(c.nodes[6], lost))
		requireNoError(t, c.offerWithCertificate(c.nodes[6], c.signHeader(500, 0)))
		c.waitForCertifiedOffer(lost.Hash())
		synctest.Wait()
		stopped, ids := c.excludeNodes(len(c.nodes))
		for _, n := range stopped {
			n.stop()
		}
		invalid := admission.CertifiedOffer{Header: c.signHeader(2*lost.Height, 0), Certificate: c.certifyHeader(lost).Certificate}
		requireNoError(t, os.WriteFile(stopped[0].getOfferPath(), encodeCertifiedOffers(invalid), 0o600))
		for index, n := range stopped {
			c.startNode(ids[index], n.runtime.DataDirectory)
		}
		c.waitForNodes("restored the height limit", time.Minute, func(n *testNode) bool {
			return !n.IsAboveHeightLimit(lost.Height+1) && n.IsAboveHeightLimit(lost.Height+header.HeightWindow+1)
		})
	})
}
