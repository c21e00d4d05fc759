package transport_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/netem"
)

func TestCreditsPassBetweenLargeHighPriorityFrames(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		// The low-priority messages need several windows. The high-priority ones take over 20 s.
		const messageSize, lowCount, highCount = 1 << 20, 20, 30
		var nodes [2]*testNode
		var handledCounts [2]atomic.Int64
		for index := range nodes {
			nodes[index] = c.newNode(index)
			nodes[index].Handle(kindCustom, messageSize, func(roster.NodeID, []byte) error {
				time.Sleep(10 * time.Millisecond)
				handledCounts[index].Add(1)
				return nil
			})
			nodes[index].Start()
		}
		time.Sleep(time.Second)
		nodes[0].setLink(netem.Link{Send: netem.Direction{BitsPerSecond: 10_000_000}})
		payload := make([]byte, messageSize)
		for range highCount {
			nodes[0].Send(getStorageID(1), kindCustom, transport.PriorityHigh, payload)
		}
		time.Sleep(100 * time.Millisecond)
		for range lowCount {
			nodes[1].Send(getStorageID(0), kindCustom, transport.PriorityLow, payload)
		}
		time.Sleep(15 * time.Second)
		requireEqual(t, "low-priority messages while the others are sent", handledCounts[0].Load(), lowCount)
		time.Sleep(time.Minute)
		requireEqual(t, "high-priority messages", handledCounts[1].Load(), highCount)
	})
}
