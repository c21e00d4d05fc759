package relay

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/transport/lightlink"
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

func newTestOutbox(totalSize *atomic.Int64) (*outbox, *blockingConn) {
	conn := &blockingConn{writes: make(chan string)}
	return &outbox{conn: conn, totalSize: totalSize, onOverflow: func() {}}, conn
}

func TestControlMessagesAndNewerBlocksOvertakeQueuedSamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var totalSize atomic.Int64
		o, conn := newTestOutbox(&totalSize)
		// Two messages fill one write.
		enqueueMessage := func(label string, sampleHeight uint64) {
			data := fmt.Appendf(nil, "%-*s", maxWriteSize/2, label)
			o.enqueue(queuedMessage{data: data, sampleHeight: sampleHeight})
		}
		for _, label := range []string{"5a", "5b", "5c", "5d"} {
			enqueueMessage(label, 5)
		}
		go func() {
			o.flush()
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
		if totalSize.Load() != 0 {
			t.Errorf("totalSize is %d after the last write, expected 0", totalSize.Load())
		}
	})
}

func TestBundleIsQueuedAsSamplesOfItsHeight(t *testing.T) {
	o, conn := newTestOutbox(new(atomic.Int64))
	e, s := &entry{middles: &hop[entryState]{}}, &subscriber{outbox: o}
	var expected []byte
	for height := range byte(3) {
		key := blockKey{hash: header.Hash{height}, height: 1 + uint64(height)}
		e.getBundle(s, key).isCertified, e.bundledHeight = true, key.height
		e.queueBundles(s, e.isComplete)
		expected = append(lightproto.Append(nil, &lightproto.Replies{HeaderHash: key.hash, ReplySize: key.getMiddleReplySize()}), expected...)
	}
	notice := encodeSharedMessage(&lightproto.FraudNotice{})
	o.enqueue(notice)
	o.startFlush()
	if actual := <-conn.writes; actual != string(notice.data)+string(expected) {
		t.Errorf("write %x, expected the notice and then %x", actual, expected)
	}
}

func TestOutboxClosesAConnectionThatDoesNotRead(t *testing.T) {
	for otherSize, limit := range map[int64]int{0: maxOutboxSize, maxTotalOutboxSize: pressuredOutboxSize} {
		var totalSize atomic.Int64
		totalSize.Store(otherSize)
		o, conn := newTestOutbox(&totalSize)
		message := queuedMessage{data: make([]byte, limit/4)}
		for range 4 {
			o.enqueue(message)
		}
		if conn.isClosed {
			t.Errorf("limit %d: closed within the limit", limit)
		}
		o.enqueue(message)
		o.enqueue(message)
		if !conn.isClosed || totalSize.Load() != otherSize {
			t.Errorf("limit %d: isClosed %t and totalSize %d, expected true and %d",
				limit, conn.isClosed, totalSize.Load(), otherSize)
		}
	}
}
