package dispersal

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/store/ledger"
)

func (c *cluster) offerWithCertificate(relay *testNode, blockHeader header.Header) error {
	return relay.OfferCertifiedHeader(blockHeader, headertest.CertifyJoint(c.t, c.network, c.keys, blockHeader.Hash()))
}

func (c *cluster) waitForCertifiedOffer(hash header.Hash) {
	c.t.Helper()
	c.waitForNodes("has the offer", time.Minute, func(n *testNode) bool {
		_, found := n.ledger.Get(hash)
		return found && n.WasCertified(hash)
	})
}

func TestReturnedCertificateReachesARestartedServerButNoLedger(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		stopped, ids := c.excludeNodes(1)
		stopped[0].stop()
		lost := c.signHeader(500, 0)
		requireNoError(t, c.offerWithCertificate(c.nodes[6], lost))
		time.Sleep(10 * time.Second)
		c.startNode(ids[0], t.TempDir())
		c.waitForCertifiedOffer(lost.Hash())
		for _, n := range c.nodes {
			if record, _ := n.ledger.Get(lost.Hash()); record.Flags() != ledger.FlagHeader || n.ledger.Head() != 0 {
				t.Errorf("%v has flags %#x and head %d, expected only the header", n.runtime.Self, record.Flags(), n.ledger.Head())
			}
		}
		time.Sleep(2 * c.network.Retention)
		c.waitForNodes("forgot the pruned offer", 0, func(n *testNode) bool { return !n.WasCertified(lost.Hash()) })
	})
}

func TestForgedCertificatesAreRefusedAndTheirVerificationsAreBounded(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		relay, lost := c.nodes[6], c.signHeader(500, 0)
		forgeries := []header.Certificate{
			nil, c.certifyHeader(lost).Certificate, headertest.CertifyJoint(t, c.network, c.keys, header.Hash{}),
			headertest.CertifyWithRelays(t, c.network, c.keys, lost.Hash(), c.network.RelayQuorum()-1),
		}
		for _, forged := range forgeries {
			if relay.handleCertifiedOffers(producerID, encodeCertifiedOffers(admission.CertifiedOffer{Header: lost, Certificate: forged})) == nil {
				t.Errorf("certificate %x of a peer was accepted", forged)
			}
		}
		verifiedCount := 0
		for index := range 4 * forgedOfferBurst {
			if relay.OfferCertifiedHeader(lost, forgeries[index%len(forgeries)]) != nil {
				verifiedCount++
			}
		}
		if verifiedCount != forgedOfferBurst || relay.WasCertified(lost.Hash()) {
			t.Errorf("%d verifications, expected %d that all fail", verifiedCount, forgedOfferBurst)
		}
		if _, found := relay.ledger.Get(lost.Hash()); !found {
			t.Error("a header whose certificate was ignored did not count as an offer without one")
		}
		time.Sleep(time.Second)
		requireNoError(t, c.offerWithCertificate(relay, lost))
		c.waitForCertifiedOffer(lost.Hash())
	})
}
