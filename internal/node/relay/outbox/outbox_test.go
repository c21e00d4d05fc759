package outbox

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/transport/lightlink"
	"github.com/baltra/dasnet/internal/transport/pacing"
)

// blockingConn completes a Write only when the test receives its data.
type blockingConn struct {
	lightlink.Conn
	writes   chan string
	isClosed bool
}

func (c *blockingConn) Write(data []byte) error {
	c.writes <- string(data)
	return nil
}

func (c *blockingConn) Close() error {
	c.isClosed = true
	return nil
}

func newTestLimit() *Limit { return NewLimit(budget.NewAccount(budget.OutboxSize), func() {}) }

func newTestOutbox(limit *Limit) (*Outbox, *blockingConn) {
	conn := &blockingConn{writes: make(chan string)}
	return &Outbox{conn: conn, limit: limit}, conn
}

// newBlockedOutbox returns an outbox whose first write has not finished.
func newBlockedOutbox(limit *Limit) (*Outbox, *blockingConn) {
	o, conn := newTestOutbox(limit)
	o.Enqueue(Message{Data: []byte{0}})
	o.takeBatch()
	return o, conn
}

func TestControlMessagesAndNewerBlocksOvertakeQueuedSamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newTestLimit()
		o, conn := newTestOutbox(limit)
		// Two messages fill one write.
		enqueueMessage := func(label string, sampleHeight uint64) {
			data := fmt.Appendf(nil, "%-*s", maxWriteSize/2, label)
			o.Enqueue(Message{Data: data, SampleHeight: sampleHeight})
		}
		for _, label := range []string{"5a", "5b", "5c", "5d"} {
			enqueueMessage(label, 5)
		}
		go func() {
			o.Flush()
			close(conn.writes)
		}()
		synctest.Wait()
		enqueueMessage("4", 4)
		enqueueMessage("announcement", 0)
		enqueueMessage("6", 6)
		enqueueMessage("fraud", 0)

		var actual []string
		for data := range conn.writes {
			actual = append(actual, strings.Join(strings.Fields(data), " "))
		}
		if expected := []string{"5a 5b", "announcement fraud", "6 5c", "5d 4"}; !slices.Equal(actual, expected) {
			t.Errorf("writes %q, expected %q", actual, expected)
		}
		if limit.account.GetUsedSize() != 0 {
			t.Errorf("totalSize is %d after the last write, expected 0", limit.account.GetUsedSize())
		}
	})
}

func TestOutboxClosesAConnectionThatDoesNotRead(t *testing.T) {
	limit := newTestLimit()
	o, conn := newBlockedOutbox(limit)
	message := Message{Data: make([]byte, maxOutboxSize/4)}
	for range 4 {
		o.Enqueue(message)
	}
	if conn.isClosed {
		t.Error("closed within the limit")
	}
	o.Enqueue(message)
	o.Enqueue(message)
	if !conn.isClosed || limit.account.GetUsedSize() != 0 {
		t.Errorf("isClosed %t and totalSize %d, expected true and 0", conn.isClosed, limit.account.GetUsedSize())
	}
}

func TestOutboxesOfAnyNumberOfStalledConnectionsShareOneLimit(t *testing.T) {
	const connectionCount, bundleSize = 30_000, 18 << 10
	limit, bundle := newTestLimit(), Message{Data: make([]byte, bundleSize)}
	reader, readerConn := newBlockedOutbox(limit)
	reader.Enqueue(bundle)
	outboxes := []*Outbox{reader}
	for index := range connectionCount {
		stalled, _ := newBlockedOutbox(limit)
		outboxes = append(outboxes, stalled)
		for range 6 {
			stalled.Enqueue(bundle)
		}
		if totalSize := limit.account.GetUsedSize(); totalSize > budget.OutboxSize {
			t.Fatalf("%d stalled connections own %d bytes, expected at most %d", index+1, totalSize, budget.OutboxSize)
		}
		select {
		case <-limit.isExceeded:
			limit.evictLargest(outboxes)
			outboxes = slices.DeleteFunc(outboxes, func(o *Outbox) bool { return o.isClosed })
		default:
		}
	}
	if reader.Enqueue(bundle); readerConn.isClosed {
		t.Error("the connection with the smallest queue was closed")
	}
}

func TestMessagesInOneTurnReserveAllTheirBytesWithTheFirstWrite(t *testing.T) {
	const partSize = maxWriteSize * 2 / 3
	for _, test := range []struct{ sizes, expected []int }{
		{[]int{100, partSize, partSize, partSize}, []int{100 + 3*partSize, 0, 0}},
		{[]int{100}, []int{pacing.MaxUnpacedSize + 1}},
	} {
		var messages []Message
		for _, size := range test.sizes {
			messages = append(messages, Message{Data: make([]byte, size), IsShared: true})
		}
		o := New(nil, newTestLimit())
		o.EnqueueInOneTurn(messages)
		var pacedSizes []int
		for batch := o.takeBatch(); batch.Data != nil; batch = o.takeBatch() {
			if batch.beginsTurn != (len(pacedSizes) == 0) {
				t.Errorf("beginsTurn is %t for write %d, expected it only for the first", batch.beginsTurn, len(pacedSizes))
			}
			pacedSizes = append(pacedSizes, len(batch.Data)+batch.extraPacedSize)
		}
		if !slices.Equal(pacedSizes, test.expected) {
			t.Errorf("messages of %v bytes reserve %v, expected %v", test.sizes, pacedSizes, test.expected)
		}
	}
}

func TestSharedMessageReplacesOnlyAQueuedPredecessor(t *testing.T) {
	o, _ := newTestOutbox(newTestLimit())
	newShared := func(text string) Message { return Message{Data: []byte(text), IsShared: true} }
	first, second, third := newShared("1"), newShared("22"), newShared("333")
	o.Enqueue(first)
	o.Enqueue(newShared("other"))
	o.ReplaceShared(first, second)
	firstWrite := string(o.takeBatch().Data)
	o.ReplaceShared(second, third)
	if secondWrite := string(o.takeBatch().Data); firstWrite != "22other" || secondWrite != "333" || o.size != 0 {
		t.Errorf("writes %q and %q with %d bytes left, expected \"22other\" and \"333\" with 0", firstWrite, secondWrite, o.size)
	}
}
