package relay_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/light"
)

func TestRejectedHeadersDoNotFillAHeight(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		const rejectedCount = 25 // More than all slots of a height, on servers and on light nodes.
		node := c.StartLightNode(light.Config{})
		var last storagetest.Block
		for variant := range rejectedCount {
			last = disperseHiddenRoot(c, 1, 1000+variant)
			requireRejection(t, node, last, light.EvidenceFraudProof, time.Second)
		}
		requireRejection(t, c.StartLightNode(light.Config{}), last, light.EvidenceFraudProof, time.Second)
		requireRejection(t, node, disperseHiddenRoot(c, 1, unprovableBlockLength), light.EvidenceCertificate, time.Second)
		valid := c.CertifyBlock(2)
		c.WaitForStatus(node, light.StatusAvailable, valid)

		c.StopNodes(c.Relays[0])
		c.StartRelays(c.Relays[0])
		standby := connectStandby(t, c, 0)
		standby.exchangeMessages(&lightproto.GetRecord{HeaderHash: last.Hash})
		if notices := listReceived[*lightproto.FraudNotice](standby); len(notices) == 0 || notices[len(notices)-1].HeaderHash != last.Hash {
			t.Errorf("a restarted relay sent the notices %v, expected the last for header %s", notices, last.Hash)
		}
	})
}
