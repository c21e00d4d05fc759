package transport_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/pacing"
)

// startPacing shows the node's pacer a link that delivers rate bytes per second and loses every packet once.
func (n *testNode) startPacing(t *testing.T, rate float64) {
	pacer, start := n.GetStatistics().Pacer, time.Now()
	remove := pacer.AddSocket(pacing.Socket{Role: roster.RoleStorage, RoleSize: 1, ReadCounters: func() pacing.Counters {
		packetCount := uint32(time.Since(start).Milliseconds())
		return pacing.Counters{AckedBytes: 1 + uint64(rate*time.Since(start).Seconds()), SentPackets: 2 * packetCount, LostPackets: packetCount}
	}})
	defer remove()
	pacer.Reserve(1 << 20)
	if time.Sleep(time.Second); pacer.GetRate() < 0.99*rate || pacer.GetRate() > 1.01*rate {
		t.Fatalf("the pacer's rate is %.0f, expected %.0f", pacer.GetRate(), rate)
	}
}

func TestLinksShareThePacerAndControlFramesBypassIt(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const rate, messageSize, messageCount = 16 << 20, 128 << 10, 32
		receivers, sender := []*testNode{c.startNode(0), c.startNode(1), c.startNode(2), c.startNode(3)}, c.startNode(4)
		sender.startPacing(t, rate)
		for _, receiver := range receivers {
			for range messageCount {
				sender.Send(receiver.Self(), kindData, transport.PriorityLow, make([]byte, messageSize))
			}
		}
		time.Sleep(time.Second / 2)
		synctest.Wait()
		for _, receiver := range receivers {
			if count := len(receiver.messages); count < messageCount/2-1 || count > messageCount/2+3 {
				t.Errorf("%v has %d messages after half of the time, expected about %d", receiver.Self(), count, messageCount/2)
			}
		}

		start := time.Now()
		requireEcho(t, receivers[0], sender)
		requireEcho(t, sender, receivers[1])
		requireEqual(t, "time of two requests and their replies", time.Since(start), 0)

		time.Sleep(time.Second / 2)
		for _, receiver := range receivers {
			requireEqual(t, "messages after 16 MiB could pass", len(receiver.messages), messageCount)
		}
	})
}

func TestReplyLargerThanAReservationArrivesAtThePacersRate(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const rate, replySize = 10 << 20, 1 << 20
		caller, server := c.startNode(0), c.startNode(1)
		server.startPacing(t, rate)
		start := time.Now()
		reply, err := caller.Request(t.Context(), server.Self(), kindEcho, make([]byte, replySize), replySize)
		if elapsed := time.Since(start); err != nil || len(reply) != replySize || elapsed < 50*time.Millisecond || elapsed > 100*time.Millisecond {
			t.Errorf("%d bytes arrived after %v with error %v, expected %d after 50 to 100 ms", len(reply), elapsed, err, replySize)
		}
	})
}
