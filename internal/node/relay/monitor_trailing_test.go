package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

// requireZeroWeights checks the last hints of client.
func requireZeroWeights(t *testing.T, client *rawClient, expected ...int) {
	t.Helper()
	client.pollStatus()
	var actual []int
	for relayIndex, weight := range waitForMessage[*lightproto.Hints](client).Weights {
		if weight == 0 {
			actual = append(actual, relayIndex)
		}
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the relays %v have the weight 0, expected %v", actual, expected)
	}
}

func TestRelayThatTrailsLosesItsWeightAndDismissesItsSubscribers(t *testing.T) {
	const slowIndex, lateDelay = 5, time.Second // That delay misses no deadline.
	isFromSlowRelay := func(f frame) bool { return f.senderIndex == slowIndex }
	for name, test := range map[string]struct {
		// hasChurn restarts another relay first.
		hasChurn     bool
		isDelayed    func(frame) bool
		pushDelay    time.Duration
		expectedZero []int
	}{
		"late at all relays":    {false, isFromSlowRelay, lateDelay, []int{slowIndex}},
		"after churn":           {true, isFromSlowRelay, lateDelay, []int{slowIndex}},
		"slightly late":         {false, isFromSlowRelay, 50 * time.Millisecond, nil},
		"late on one link":      {false, func(f frame) bool { return isFromSlowRelay(f) && f.receiverIndex == 0 }, lateDelay, nil},
		"late with another one": {false, func(f frame) bool { return f.senderIndex >= slowIndex-1 }, lateDelay, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
				client, subscriber := connectRawClient(t, c, 0), connectRawClient(t, c, slowIndex)
				go keepConnected(t, []*rawClient{client})
				if test.hasChurn {
					c.StopNodes(c.Relays[1])
					c.StartRelays(c.Relays[1])
				}
				time.Sleep(2 * blockInterval)
				links.dropFrames(func(f frame) bool { return f.kind == relayproto.KindMiddleReplies && test.isDelayed(f) })
				c.CertifyBlock(1)
				time.Sleep(test.pushDelay)
				links.injectFrames(links.stopDropping()...)
				time.Sleep(2 * blockInterval)
				requireDownRelays(t, client)
				requireZeroWeights(t, client, test.expectedZero...)
				if count := len(listReceived[*lightproto.Refusal](subscriber)); count != len(test.expectedZero) {
					t.Errorf("%d refusals, expected %d", count, len(test.expectedZero))
				}
				time.Sleep(5 * time.Minute)
				if weights := waitForMessage[*lightproto.Hints](client).Weights; len(weights) != 0 {
					t.Errorf("the weights are %v after 5 minutes, expected full ones", weights)
				}
			})
		})
	}
}

func TestDistantRelayKeepsItsWeightAndItsSubscribers(t *testing.T) {
	const distantIndex = 5
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		c.StopNodes(c.Relays...)
		c.Hub.SetConditions(transporttest.Conditions{Slow: c.Relays[distantIndex:], SlowDelay: 150 * time.Millisecond})
		c.StartRelays(c.Relays...)
		c.WaitUntilReady(c.Relays...)
		client, subscriber := connectRawClient(t, c, 0), connectRawClient(t, c, distantIndex)
		time.Sleep(3 * blockInterval)
		certifyFiveBlocks(c)
		requireDownRelays(t, client)
		requireZeroWeights(t, client)
		if count := len(listReceived[*lightproto.Refusal](subscriber)); count != 0 {
			t.Errorf("%d refusals, expected none", count)
		}
	})
}
