package transport_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/netem"
)

func TestMessagesArriveIntactAndInOrderWithinEachPriority(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		receiver, sender := c.startNode(0), c.startNode(1)
		random, source := rand.New(rand.NewPCG(1, 2)), generateBytes(1<<20)
		sizes := []int{0, 0, 1, 65507, 65508, 65509, 65510, 65519, 131026, 131027, 1 << 20}
		for range 300 {
			sizes = append(sizes, random.IntN(1<<random.IntN(20)))
		}
		var expected [2][][]byte
		for _, size := range sizes {
			priority, split := byte(random.IntN(2)), random.IntN(size+1)
			body := source[random.IntN(len(source)-size+1):][:size]
			expected[priority] = append(expected[priority], body)
			requireEqual(t, "Send", sender.Send(receiver.Self(), kindData, transport.Priority(priority), []byte{priority}, body[:split], nil, body[split:]), true)
		}
		for range sizes {
			message := <-receiver.messages
			queue := &expected[message[0]]
			requireEqual(t, "payload match", bytes.Equal(message[1:], (*queue)[0]), true)
			*queue = (*queue)[1:]
		}
		sender.Send(receiver.Self(), kindData, transport.PriorityHigh)
		requireEqual(t, "empty message length", len(<-receiver.messages), 0)
		requireEqual(t, "received bytes", receiver.GetStatistics().ReceivedBytes, sender.GetStatistics().SentBytes)
		requireEqual(t, "queued bytes", sender.GetStatistics().QueuedBytes, 0)
	})
}

func TestHighPriorityMessagePreemptsLargeLowPriorityMessage(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		receiver, sender := c.startNode(0), c.startNode(1)
		sender.setLink(netem.Link{Send: netem.Direction{BitsPerSecond: 100e6}})
		sender.Send(receiver.Self(), kindData, transport.PriorityLow, make([]byte, 40<<20))
		time.Sleep(time.Second)
		start := time.Now()
		sender.Send(receiver.Self(), kindData, transport.PriorityHigh, []byte("high"))
		requireEqual(t, "first message length", len(<-receiver.messages), 4)
		// 60 ms of simulated time is 750 KB: one batch and the emulated socket buffer.
		if delay := time.Since(start); delay > 60*time.Millisecond {
			t.Errorf("high priority message took %v", delay)
		}
		requireEqual(t, "second message length", len(<-receiver.messages), 40<<20)
	})
}

func TestPausedPeerFillsOnlyItsOwnQueue(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		paused, healthy, sender := c.startNode(0), c.startNode(1), c.startNode(2)
		paused.Handle(kindCustom, 1<<20, func(roster.NodeID, []byte) error {
			<-t.Context().Done()
			return t.Context().Err()
		})
		payload, acceptedCount := make([]byte, 1<<20), 0
		for range 100 {
			if sender.Send(paused.Self(), kindCustom, transport.PriorityHigh, payload) {
				acceptedCount++
			}
			synctest.Wait()
		}
		requireEqual(t, "accepted MiB", acceptedCount, 64)
		requireEqual(t, "queue_full drops", sender.getDropCount("queue_full"), 36)
		requireEcho(t, sender, healthy)
		time.Sleep(20*time.Second + time.Millisecond)
		requireEqual(t, "connected after the timeout", sender.IsConnected(paused.Self()), false)
		requireEqual(t, "Send after the timeout", sender.Send(paused.Self(), kindCustom, transport.PriorityHigh), false)
	})
}

func TestLinkSurvivesAStalledPeerWithAFullQueue(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		stalled, sender := c.startNode(0), c.startNode(1)
		stall, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		stalled.Handle(kindCustom, 1<<20, func(roster.NodeID, []byte) error {
			<-stall.Done()
			return nil
		})
		for _, payload := range [][]byte{make([]byte, 1<<20), nil} {
			for sender.Send(stalled.Self(), kindCustom, transport.PriorityHigh, payload) {
				synctest.Wait()
			}
		}
		_, err := stalled.Request(stall, sender.Self(), kindCustom, nil, 0)
		requireError(t, err, context.DeadlineExceeded)
		requireEcho(t, stalled, sender)
		requireEqual(t, "link events", sender.getEventCount(stalled.Self()), 1)
	})
}

func TestUnknownKindIsCountedAndSkipped(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		receiver, sender := c.startNode(0), c.startNode(1)
		sender.Send(receiver.Self(), 200, transport.PriorityHigh, generateBytes(200_000))
		sender.Send(receiver.Self(), kindData, transport.PriorityHigh, []byte("next"))
		requireEqual(t, "message", string(<-receiver.messages), "next")
		requireEqual(t, "unknown_kind drops", receiver.getDropCount("unknown_kind"), 1)
	})
}

func TestInvalidMessageClosesOnlyItsLink(t *testing.T) {
	for name, size := range map[string]int{"handler error": 8, "oversized": 9} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *cluster) {
				receiver, sender, other := c.startNode(0), c.startNode(1), c.startNode(2)
				receiver.Handle(kindCustom, 8, func(_ roster.NodeID, payload []byte) error {
					if len(payload) > 8 {
						t.Errorf("handler received %d bytes", len(payload))
					}
					return errors.New("invalid")
				})
				sender.Send(receiver.Self(), kindCustom, transport.PriorityHigh, make([]byte, size))
				requireEqual(t, "violations", receiver.getDropCount("protocol_violation"), 1)
				requireEqual(t, "sender connected", receiver.IsConnected(sender.Self()), false)
				requireEqual(t, "other link's events", receiver.getEventCount(other.Self()), 1)
				time.Sleep(time.Second)
				requireEcho(t, sender, receiver)
			})
		})
	}
}

// encodeRequestHeader returns a high priority request header without payload.
func encodeRequestHeader(kind transport.Kind, requestID, size byte) []byte {
	return []byte{4, byte(kind), 0, 0, 0, requestID, 0, 0, 0, size}
}

func TestMalformedRecordClosesOnlyItsLink(t *testing.T) {
	cases := map[string][][]byte{
		"unknown frame type":    {{0xff}},
		"truncated header":      {{4, 1, 0}},
		"stray continuation":    {{0, 1}},
		"frame inside a frame":  {encodeRequestHeader(kindEcho, 1, 5), encodeRequestHeader(kindEcho, 2, 0)},
		"4 GiB frame":           {{4, 200, 0, 0, 0, 1, 0xff, 0xff, 0xff, 0xff}},
		"request above MaxSize": {{4, byte(kindEcho), 0, 0, 0, 1, 0, 0x10, 0, 1}},
		"anonymous message":     {{2, byte(kindData), 0, 0, 0, 0, 0, 0, 0, 0}},
		"invalid ciphertext":    nil,
	}
	runCluster(t, func(t *testing.T, c *cluster) {
		server, member := c.startNode(0), c.startNode(1)
		for name, records := range cases {
			session := c.dialRawSession(server)
			for _, record := range records {
				requireNoError(t, session.WriteRecord(record))
			}
			if records == nil {
				_, err := session.Write(append([]byte{0, 16}, make([]byte, 16)...))
				requireNoError(t, err)
			}
			_, err := session.Read(make([]byte, 1))
			requireEqual(t, name+": read error", err, io.EOF)
		}
		requireEqual(t, "violations", server.getDropCount("protocol_violation"), len(cases))
		requireEqual(t, "member link events", server.getEventCount(member.Self()), 1)
	})
}
