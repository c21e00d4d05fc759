package relay_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

func TestRelayThatTrailsOnConsecutiveBlocksDismissesItsSubscribers(t *testing.T) {
	const slowIndex, lateDelay = 5, time.Second // That delay misses no deadline.
	for name, test := range map[string]struct {
		// hasChurn restarts another relay first.
		hasChurn     bool
		pushDelays   []time.Duration
		expectedDown []int
	}{
		"consecutive blocks":  {pushDelays: []time.Duration{0, lateDelay, lateDelay}, expectedDown: []int{slowIndex}},
		"every second block":  {pushDelays: []time.Duration{0, lateDelay, 0, lateDelay, 0, lateDelay}},
		"distant relay":       {pushDelays: []time.Duration{lateDelay / 2, lateDelay / 2, lateDelay / 2}},
		"slow from the start": {pushDelays: []time.Duration{lateDelay, lateDelay}, expectedDown: []int{slowIndex}},
		"after churn":         {true, []time.Duration{0, lateDelay, lateDelay}, []int{slowIndex}},
	} {
		t.Run(name, func(t *testing.T) {
			runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
				client, subscriber := connectRawClient(t, c, 0), connectRawClient(t, c, slowIndex)
				if test.hasChurn {
					c.StopNodes(c.Relays[1])
					c.StartRelays(c.Relays[1])
				}
				time.Sleep(2 * blockInterval)
				for index, pushDelay := range test.pushDelays {
					dropPushes(links, slowIndex)
					c.CertifyBlock(uint64(index) + 1)
					time.Sleep(pushDelay)
					links.injectFrames(links.stopDropping()...)
					time.Sleep(blockInterval - pushDelay)
				}
				requireDownRelays(t, client, test.expectedDown...)
				if count := len(listReceived[*lightproto.Refusal](subscriber)); count != len(test.expectedDown) {
					t.Errorf("%d refusals, expected %d", count, len(test.expectedDown))
				}
				time.Sleep(time.Minute)
				requireDownRelays(t, client)
			})
		})
	}
}
