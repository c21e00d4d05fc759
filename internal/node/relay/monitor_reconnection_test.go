package relay_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
)

func TestExclusionOutlivesAReconnectionAndASecondRestart(t *testing.T) {
	for name, isRestart := range map[string]bool{"reconnection": false, "second restart": true} {
		t.Run(name, func(t *testing.T) {
			runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
				const faultyIndex = 5
				client, height := connectRawClient(t, c, 0), uint64(0)
				failAndReconnect := func() {
					dropPushes(links, faultyIndex)
					for range 5 {
						height++
						c.CertifyBlock(height)
						time.Sleep(blockInterval)
					}
					links.stopDropping()
					requireDownRelays(t, client, faultyIndex)
					if isRestart {
						c.StopNodes(c.Relays[faultyIndex])
						c.StartRelays(c.Relays[faultyIndex])
					} else {
						c.Hub.Partition(c.Relays[faultyIndex:])
						c.Hub.Heal()
					}
					time.Sleep(2 * answerDelay)
				}
				if isRestart {
					failAndReconnect()
					requireDownRelays(t, client)
				}
				failAndReconnect()
				requireDownRelays(t, client, faultyIndex)
				time.Sleep(time.Minute)
				requireDownRelays(t, client)
			})
		})
	}
}
