package transport_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

func TestWaitingRequestsOccupyNoHandlerAndOneRemainsPerLink(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const readerCount, requestsPerReader = 8, 3
		server := c.startNode(0)
		options := transport.RequestOptions{Public: true, Wait: func(ctx context.Context, _ []byte) { <-ctx.Done() }}
		server.HandleRequest(kindCustom, options, func(context.Context, roster.NodeID, []byte) ([]byte, error) { return nil, nil })
		var replyCount atomic.Int64
		for range readerCount {
			reader := c.newReader()
			for range requestsPerReader {
				go func() {
					if _, err := reader.Request(t.Context(), server.Self(), kindCustom, nil, 0); err == nil {
						replyCount.Add(1)
					}
				}()
			}
		}
		time.Sleep(time.Second)
		requireEqual(t, "reply count", replyCount.Load(), readerCount*(requestsPerReader-1))
		requireEcho(t, c.newReader(), server)
	})
}
