package relay_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

// The partition that cuts off the relays also delays the certificate, from which all deadlines count.
func TestSilentRelaysAreFoundWithoutACertificate(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		client := connectRawClient(t, c, 0)
		c.CertifyBlock(1)
		time.Sleep(2 * blockInterval)
		c.Hub.SetConditions(transporttest.Conditions{Paused: c.Relays[faultyThird[0]:]})
		c.StopNodes(c.Storage[3:]...)
		c.DisperseBlock(c.NewBlock(2, 0))
		time.Sleep(3 * time.Second)
		if head := client.pollStatus().Head; head != 1 {
			t.Fatalf("the head is %d, expected no certificate above 1", head)
		}
		requireDownRelays(t, client, faultyThird...)
	})
}

func TestRelayThatReturnsDuringABlockIsNotExcludedForItsPush(t *testing.T) {
	const returningIndex = 5
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		time.Sleep(2 * blockInterval)
		c.Hub.SetConditions(transporttest.Conditions{Paused: c.Relays[returningIndex:]})
		c.CertifyBlock(1)
		time.Sleep(2 * blockInterval)
		dropPushes(links, returningIndex)
		c.Hub.SetConditions(transporttest.Conditions{})
		time.Sleep(time.Second)
		c.CertifyBlock(2)
		time.Sleep(blockInterval)
		requireDownRelays(t, client)
	})
}

func TestOverAThirdOfTheRelaysShortenAProbeButFindNoRelayDownAlone(t *testing.T) {
	const silentIndex = 5
	for name, test := range map[string]struct {
		reporterCount int
		isSilent      bool
		reported      byte
		expectedDown  []int
	}{
		"over a third":                    {3, true, 1 << silentIndex, []int{silentIndex}},
		"a third":                         {2, true, 1 << silentIndex, nil},
		"false reports":                   {4, false, 1 << silentIndex, nil},
		"reports from beyond a partition": {4, true, 1<<silentIndex | 1, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
				client := connectRawClient(t, c, 0)
				time.Sleep(2 * blockInterval)
				links.dropFrames(func(f frame) bool { return test.isSilent && f.senderIndex == silentIndex })
				c.CertifyBlock(1)
				time.Sleep(800 * time.Millisecond)
				for index := range test.reporterCount {
					report := relayproto.Heartbeat{Incarnation: 1, SilentRelays: []byte{test.reported}}
					links.injectFrames(frame{index + 1, 0, relayproto.KindHeartbeat, relayproto.EncodeHeartbeat(report)})
				}
				time.Sleep(100 * time.Millisecond)
				client.sendMessages(&lightproto.Poll{})
				time.Sleep(time.Millisecond)
				if down := waitForMessage[*lightproto.Status](client).DownRelays; down.Count() != len(test.expectedDown) {
					t.Errorf("the down relays are %08b, expected %v", down, test.expectedDown)
				}
			})
		})
	}
}
