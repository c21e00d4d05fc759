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
		pushDelays   []time.Duration
		expectedDown []int
	}{
		"consecutive blocks": {[]time.Duration{lateDelay, lateDelay}, []int{slowIndex}},
		"every second block": {[]time.Duration{lateDelay, 0, lateDelay, 0, lateDelay}, nil},
		"distant relay":      {[]time.Duration{lateDelay / 2, lateDelay / 2, lateDelay / 2}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
				client, subscriber := connectRawClient(t, c, 0), connectRawClient(t, c, slowIndex)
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
