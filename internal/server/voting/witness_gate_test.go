package voting_test

import (
	"errors"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/witness"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

// disperseWithoutWitnesses leaves a block of term 1 with 4 storage nodes and 3 relays.
// They suffice for a joint certificate, and a later start quorum could miss all of them.
func (c *relayCluster) disperseWithoutWitnesses() storagetest.Block {
	c.StopNodes(c.Storage[4:]...)
	block := c.NewBlock(1, 0)
	block.Header.Term = 1
	block.Header = block.Header.Sign(c.Network, c.Keys[c.Producer])
	block.Hash = block.Header.Hash()
	c.DisperseBlock(block)
	time.Sleep(20 * time.Second)
	if c.IsCertified(block) {
		c.t.Fatal("an honest aggregator has published the certificate without a witness quorum")
	}
	return block
}

func (c *relayCluster) publishAsMaliciousAggregator(block storagetest.Block) {
	record := ledger.Record{Header: block.Header, Certificate: headertest.Certify(c.t, c.Network, c.Keys, block.Hash)}
	c.sendToRelays(c.Storage[0], dispersalproto.KindRecord, dispersalproto.EncodeRecord(record))
}

func TestRestartedSignersPublishNoCertificateWithoutAWitnessQuorum(t *testing.T) {
	runRelayTest(t, 3, func(t *testing.T, c *relayCluster) {
		block := c.disperseWithoutWitnesses()
		c.StopNodes(c.Storage[:4]...)
		c.StartNodes(c.Storage[:4]...)
		if time.Sleep(time.Minute); c.IsCertified(block) {
			t.Error("the certificate is published, expected none before a witness quorum has the header")
		}
		c.startRelays(c.Relays[3])
		time.Sleep(time.Minute)
		c.expectJointHeights(c.Relays[:4], 1)
	})
}

// The disks are also those after a malicious aggregator skipped the certificate logs.
func TestSignersWithoutAStartQuorumPublishTheirCertificateBesideTwoThirdsOfTheRelays(t *testing.T) {
	runRelayTest(t, 3, func(_ *testing.T, c *relayCluster) {
		block := c.disperseWithoutWitnesses()
		c.StopNodes(c.ListNodes()...)
		c.StartNodes(c.Storage[:4]...)
		c.startRelays(c.Relays[:4]...)
		c.WaitForCertificate(block)
	})
}

func TestJointCertificateWaitsForAWitnessQuorum(t *testing.T) {
	runRelayTest(t, 3, func(_ *testing.T, c *relayCluster) {
		block := c.disperseWithoutWitnesses()
		c.publishAsMaliciousAggregator(block)
		c.WaitForCertificate(block)
		c.sendToRelays(c.Storage[0], witness.KindWitnessed, block.Hash[:])
		time.Sleep(time.Minute)
		c.expectJointHeights(c.Relays[:3])

		c.startRelays(c.Relays[3])
		time.Sleep(time.Minute)
		c.expectJointHeights(c.Relays[:4], 1)
	})
}

func TestMaliciousServersCertifyNoBlockWithoutAWitnessQuorum(t *testing.T) {
	runRelayTest(t, 3, func(t *testing.T, c *relayCluster) {
		block := c.disperseWithoutWitnesses()
		c.publishAsMaliciousAggregator(block)
		time.Sleep(time.Minute)
		// Every relay receives the votes of all three, so a malicious one can make this certificate.
		joint := headertest.CertifyJoint(t, c.Network, c.Keys, block.Hash)
		var violation error
		if c.IsCertified(block) || joint.VerifyJoint(c.Network, block.Hash) == nil {
			violation = errors.New("readers or light nodes accept a certificate of 4 storage nodes and 3 relays, which are no witness quorum")
		}
		knownissuetest.ExpectFailure(t, violation)
	})
}

func TestRelaysTakeTheProducersAnnouncementOfTheWitnesses(t *testing.T) {
	runRelayTest(t, 3, func(_ *testing.T, c *relayCluster) {
		block := c.disperseWithoutWitnesses()
		c.publishAsMaliciousAggregator(block)
		time.Sleep(deliveryTime)
		for _, relay := range c.Relays[:3] {
			c.GetRuntime(c.Producer).Mesh.Send(relay, witness.KindWitnessed, transport.PriorityHigh, block.Hash[:])
		}
		time.Sleep(deliveryTime)
		c.expectJointHeights(c.Relays[:3], 1)
	})
}
