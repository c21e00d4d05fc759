package relay_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/light"
)

func TestHiddenRootIsRejectedAfterRestartsBeforeItsCertificate(t *testing.T) {
	for name, test := range map[string]struct{ isHeightFull, restartsStorage, erasesRelays bool }{
		"relays":                         {},
		"erased relays":                  {erasesRelays: true},
		"relays at a full height":        {isHeightFull: true},
		"erased relays at a full height": {isHeightFull: true, erasesRelays: true},
		"all servers":                    {restartsStorage: true},
	} {
		t.Run(name, func(t *testing.T) {
			relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
				for variant := byte(0); test.isHeightFull && variant < 6; variant++ {
					sendRows(c, c.NewBlock(1, variant), 1)
				}
				time.Sleep(time.Second)
				deadline := time.Now().Add(rejectionDeadline)
				hidden := disperseHiddenRoot(c, 1, unprovableBlockLength)
				time.Sleep(100 * time.Millisecond)
				c.StopNodes(c.Relays...)
				if test.erasesRelays {
					c.RemovePath("", c.Relays...)
				}
				if test.restartsStorage {
					c.RestartWithout("unused", c.Storage...)
				}
				c.StartRelays(c.Relays...)
				node := c.StartLightNode(light.Config{})
				requireRejection(t, node, hidden, light.EvidenceCertificate, time.Until(deadline))
			})
		})
	}
}
