package transport_test

import (
	"sync"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/budget"
)

func TestStorageNodesReadAtABoundedRateThatReadersCannotTake(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const burstCount, maxCount, minCount = budget.ReaderBurstSize / bulkReplySize, budget.MaxReaderRate / bulkReplySize, budget.MinReaderRate / bulkReplySize
		server, member := c.startNode(0), c.startNode(1)
		serveBulkReplies(server, bulkReplySize, 0)
		requireBetween(t, "the count of replies", countReplies(t, member, server, 24), maxCount, maxCount+burstCount+3)
		var readers sync.WaitGroup
		defer readers.Wait()
		for range 32 {
			reader := c.newReader()
			readers.Go(func() { countReplies(t, reader, server, 1) })
		}
		requireBetween(t, "the count of replies beside 32 readers", countReplies(t, member, server, 24), minCount-2, maxCount)
	})
}
