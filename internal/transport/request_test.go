package transport_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

func TestConcurrentRequestsReceiveTheirOwnReplies(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		server := c.startNode(0)
		var callers sync.WaitGroup
		for _, requester := range []transport.Requester{c.startNode(1), c.newReader()} {
			for index := range 40 {
				callers.Go(func() {
					payload := generateBytes(index * 5003)
					reply, err := requester.Request(t.Context(), server.Self(), kindEcho, payload, len(payload))
					if err != nil || !bytes.Equal(reply, payload) {
						t.Errorf("request of %d bytes: reply of %d bytes, error %v", len(payload), len(reply), err)
					}
				})
			}
		}
		callers.Wait()
		requireEqual(t, "anonymous links", server.GetStatistics().AnonymousLinkCount, 1)
	})
}

func TestRequestFailuresReachTheCallerAndKeepTheLink(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		server, member, reader := c.startNode(0), c.startNode(1), c.newReader()
		server.HandleRequest(kindCustom, transport.RequestOptions{MaxSize: 2}, func(_ context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
			if len(payload) == 0 {
				return nil, fmt.Errorf("disk queue: %w", transport.ErrBusy)
			}
			return nil, fmt.Errorf("refused %v", from)
		})
		for _, test := range []struct {
			requester transport.Requester
			kind      transport.Kind
			expected  string
		}{
			{member, kindCustom, "refused storage-1"},
			{member, 200, "unknown request kind 200"},
			{member, kindEcho, "reply: payload of 2 bytes exceeds the limit of 1 for kind 1"},
			{reader, kindCustom, "request kind 2 is restricted to roster members"},
		} {
			_, err := test.requester.Request(t.Context(), server.Self(), test.kind, []byte{1, 2}, 1)
			requireEqual(t, "error", fmt.Sprint(err), test.expected)
		}
		_, err := member.Request(t.Context(), server.Self(), kindCustom, nil, 0)
		requireError(t, err, transport.ErrBusy)
		_, err = member.Request(t.Context(), getStorageID(5), kindEcho, nil, 0)
		requireError(t, err, transport.ErrNotConnected)
		requireEqual(t, "refused requests", server.getDropCount("request_refused"), 1)
		requireEqual(t, "link events", server.getEventCount(member.Self()), 1)
	})
}

func TestAnonymousOverloadIsRefusedAndCancellationFreesHandlers(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		server, member, reader := c.startNode(0), c.startNode(1), c.newReader()
		var runningCount, busyCount atomic.Int64
		server.HandleRequest(kindCustom, transport.RequestOptions{Public: true}, func(ctx context.Context, _ roster.NodeID, _ []byte) ([]byte, error) {
			runningCount.Add(1)
			defer runningCount.Add(-1)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range 100 {
			go func() {
				if _, err := reader.Request(ctx, server.Self(), kindCustom, nil, 0); errors.Is(err, transport.ErrBusy) {
					busyCount.Add(1)
				}
			}()
		}
		synctest.Wait()
		requireEqual(t, "running handlers", runningCount.Load(), 4)
		requireEqual(t, "refused requests", busyCount.Load(), 100-64)
		requireEcho(t, member, server)
		cancel()
		synctest.Wait()
		requireEqual(t, "running handlers after cancellation", runningCount.Load(), 0)
		requireEcho(t, reader, server)
	})
}

// serveLargeReplies makes server answer kindCustom with size bytes.
func serveLargeReplies(server *testNode, size int) {
	reply := make([]byte, size)
	server.HandleRequest(kindCustom, transport.RequestOptions{Public: true},
		func(context.Context, roster.NodeID, []byte) ([]byte, error) { return reply, nil })
}

func TestAnonymousReadersThatStopReadingAreEvicted(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		server, reader := c.startNode(0), c.newReader()
		serveLargeReplies(server, 32<<20)
		for range 2 {
			requireNoError(t, c.dialRawSession(server).WriteRecord(encodeRequestHeader(kindCustom, 1, 0)))
		}
		synctest.Wait()
		_, err := reader.Request(t.Context(), server.Self(), kindEcho, []byte{1}, 1)
		requireError(t, err, transport.ErrBusy)
		time.Sleep(3 * time.Second)
		requireEcho(t, reader, server)
		requireEqual(t, "evictions", server.getDropCount("slow_reader"), 2)
	})
}

func TestPausedMembersDoNotExhaustTheReplyQuota(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		server := c.startNode(0)
		serveLargeReplies(server, 48<<20)
		for index := 1; index <= 2; index++ {
			paused := c.startNode(index)
			paused.Handle(kindCustom, 0, func(roster.NodeID, []byte) error {
				<-t.Context().Done()
				return t.Context().Err()
			})
			server.Send(paused.Self(), kindCustom, transport.PriorityHigh)
			go func() { _, _ = paused.Request(t.Context(), server.Self(), kindCustom, nil, 0) }()
		}
		requireEcho(t, c.startNode(3), server)
		requireEqual(t, "queued MiB", server.GetStatistics().QueuedBytes>>20, 96)
	})
}

func TestReaderReconnectsAfterItsIdleLinkIsEvicted(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		server, reader := c.startNode(0), c.newReader()
		requireEcho(t, reader, server)
		time.Sleep(time.Millisecond)
		for range 256 {
			c.dialRawSession(server)
		}
		requireEcho(t, reader, server)
		requireEqual(t, "evictions", server.getDropCount("anonymous_link_quota"), 2)
		requireEqual(t, "anonymous links", server.GetStatistics().AnonymousLinkCount, 256)
		reader.Close()
		_, err := reader.Request(t.Context(), server.Self(), kindEcho, nil, 0)
		requireError(t, err, transport.ErrNotConnected)
	})
}

func TestErrorCodeReachesTheCaller(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		server, member := c.startNode(0), c.startNode(1)
		server.HandleRequest(kindCustom, transport.RequestOptions{}, func(context.Context, roster.NodeID, []byte) ([]byte, error) {
			return nil, fmt.Errorf("height 1: %w", transport.WithCode(7, errors.New("pruned")))
		})
		_, err := member.Request(t.Context(), server.Self(), kindCustom, nil, 0)
		if !transport.HasCode(err, 7) || transport.HasCode(err, 8) || err.Error() != "height 1: pruned" {
			t.Errorf("error is %#v, expected code 7 and the handler's text", err)
		}
	})
}

func TestSilentCancelLetsTheHandlerFinish(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		server, member, results := c.startNode(0), c.startNode(1), make(chan error, 1)
		server.HandleRequest(kindCustom, transport.RequestOptions{}, func(ctx context.Context, _ roster.NodeID, _ []byte) ([]byte, error) {
			time.Sleep(2 * time.Second)
			results <- ctx.Err()
			return nil, nil
		})
		ctx, cancel := context.WithTimeout(transport.WithSilentCancel(t.Context()), time.Second)
		defer cancel()
		_, err := member.Request(ctx, server.Self(), kindCustom, nil, 0)
		requireEqual(t, "caller's error", err, context.DeadlineExceeded)
		requireEqual(t, "handler's error", <-results, nil)
	})
}
