package dispersal

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
)

func TestServersWithAStaleHeadAcceptAJointCertificateAtAnyHeight(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		c.commitBlock(1, smallBlockLength) // Every server has just learned this head.
		const actualHead = 10_000
		record := c.certifyHeader(c.signHeader(actualHead, 0))
		record.JointCertificate = headertest.CertifyJoint(t, c.network, c.keys, record.Header.Hash())
		c.sendFromProducer(c.nodes[0], dispersalproto.KindRecord, dispersalproto.EncodeRecord(record))
		c.waitForNodes("actual head", 10*time.Second, func(n *testNode) bool { return n.ledger.Head() == actualHead })
	})
}
