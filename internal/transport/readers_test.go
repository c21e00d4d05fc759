package transport_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

const bulkReplySize = 1 << 20

func serveBulkReplies(server *testNode, size int, handlerDuration time.Duration) {
	reply := make([]byte, size)
	server.HandleRequest(kindCustom, transport.RequestOptions{Public: true, IsBulk: true}, func(context.Context, roster.NodeID, []byte) ([]byte, error) {
		time.Sleep(handlerDuration)
		return reply, nil
	})
}

// countReplies keeps concurrency bulk requests open for a second.
func countReplies(t *testing.T, requester transport.Requester, server *testNode, concurrency int) int {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var count atomic.Int64
	var requests sync.WaitGroup
	for range concurrency {
		requests.Go(func() {
			for ctx.Err() == nil && count.Load() < 200 {
				if _, err := requester.Request(ctx, server.Self(), kindCustom, nil, bulkReplySize); err == nil {
					count.Add(1)
				}
			}
		})
	}
	requests.Wait()
	return int(count.Load())
}

func requireBetween(t *testing.T, name string, actual, minimum, maximum int) {
	t.Helper()
	if actual < minimum || actual > maximum {
		t.Errorf("%s is %d, expected [%d, %d]", name, actual, minimum, maximum)
	}
}

func TestReadersShareABoundedRateEquallyAndDelayNoOtherRequest(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const burstCount, rateCount = budget.ReaderBurstSize / bulkReplySize, budget.MaxReaderRate / bulkReplySize
		server, member, greedyReader := c.startNode(0), c.startNode(1), c.newReader()
		serveBulkReplies(server, bulkReplySize, 0)
		var greedyCount int
		var others sync.WaitGroup
		others.Go(func() { greedyCount = countReplies(t, greedyReader, server, 32) })
		others.Go(func() {
			time.Sleep(time.Second / 2)
			start := time.Now()
			requireEcho(t, greedyReader, server)
			if _, err := member.Request(t.Context(), server.Self(), kindCustom, nil, bulkReplySize); err != nil || time.Since(start) > 0 {
				t.Errorf("a lookup and a member's read took %v, with error %v", time.Since(start), err)
			}
		})
		modestCount := countReplies(t, c.newReader(), server, 1)
		others.Wait()
		requireBetween(t, "the count of all replies", greedyCount+modestCount, rateCount, rateCount+burstCount+3)
		requireBetween(t, "the modest reader's count", modestCount, rateCount/3, rateCount)
	})
}

func TestReadersYieldToTrafficBetweenMembers(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const burstCount, rateCount = budget.ReaderBurstSize / bulkReplySize, budget.MinReaderRate / bulkReplySize
		server, member, rows := c.startNode(0), c.startNode(1), make([]byte, budget.MaxReaderRate/200)
		serveBulkReplies(server, bulkReplySize, 0)
		go func() {
			for timing.Sleep(t.Context(), 4*time.Millisecond) {
				server.Send(member.Self(), kindData, transport.PriorityLow, rows)
				select {
				case <-member.messages:
				case <-t.Context().Done():
				}
			}
		}()
		requireBetween(t, "the count of replies", countReplies(t, c.newReader(), server, 8), rateCount, 2*rateCount+burstCount)
	})
}

func TestSmallRepliesOfSlowHandlersTakeHalfACore(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		server := c.startNode(0)
		serveBulkReplies(server, 1, 10*time.Millisecond)
		requireBetween(t, "the count of replies", countReplies(t, c.newReader(), server, 8), 45, 60)
	})
}

func TestReadersBeyondTheLinkQuotaRedialRarely(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const readerCount, roundCount = 300, 20
		server := c.startNode(0)
		var readers []*transport.Reader
		for range readerCount {
			readers = append(readers, c.newReader())
		}
		replyCount := 0
		for range roundCount {
			for _, reader := range readers {
				if _, err := reader.Request(t.Context(), server.Self(), kindEcho, nil, 0); err == nil {
					replyCount++
				}
				time.Sleep(time.Millisecond)
			}
		}
		requireBetween(t, "the count of evictions", server.getDropCount("anonymous_link_quota"), 1, 4*readerCount)
		requireBetween(t, "the count of replies", replyCount, 256*roundCount, readerCount*roundCount)
		time.Sleep(10 * time.Second)
		requireEcho(t, readers[0], server)
	})
}

func TestReaderRedialsARestartedServerAtOnce(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		reader := c.newReader()
		for range 10 {
			server := c.startNode(0)
			requireEcho(t, reader, server)
			server.Close()
		}
	})
}
