package relay_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

func TestStandbyWritesOnlyOnceTheNamedEntryIsDown(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		affected, unaffected, cancelled, late := connectStandby(t, c, 0), connectStandby(t, c, 0), connectStandby(t, c, 0), connectStandby(t, c, 0)
		affected.sendMessages(&lightproto.Monitor{EntryIndex: 1})
		unaffected.sendMessages(&lightproto.Monitor{EntryIndex: 1}, &lightproto.Monitor{EntryIndex: 2})
		cancelled.sendMessages(&lightproto.Monitor{EntryIndex: 1}, &lightproto.Monitor{EntryIndex: lightproto.NoEntry})
		c.CertifyBlocks(1, 2)
		c.StopNodes(c.Relays[1])
		time.Sleep(time.Second)
		late.sendMessages(&lightproto.Monitor{EntryIndex: 1})
		time.Sleep(time.Second)
		for _, client := range []*rawClient{affected, late} {
			if reports := listReceived[*lightproto.EntryDown](client); len(reports) != 1 || reports[0].EntryIndex != 1 || !reports[0].DownRelays.Has(1) {
				t.Errorf("reports %+v, expected one for relay 1", reports)
			}
		}
		c.StopNodes(c.Relays[3])
		time.Sleep(answerDelay)
		for client, expected := range map[*rawClient]int64{affected: 2, unaffected: 1, cancelled: 1} {
			if actual := client.writeCount.Load(); actual != expected {
				t.Errorf("%d writes including the greeting, expected %d", actual, expected)
			}
		}
		late.sendMessages(&lightproto.Monitor{EntryIndex: len(c.Relays)})
		c.WaitUntil("a connection that names no relay is closed", late.isClosed.Load)
	})
}
