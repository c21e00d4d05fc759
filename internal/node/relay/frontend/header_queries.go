package frontend

import (
	"time"

	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/server/headersync"
)

const (
	// confirmationDelay covers the wait for the next confirmation of the new heights, and its requests.
	confirmationDelay = 2 * headersync.TipInterval
	// maxDeferredAnswerCount bounds the timers of one connection. A light node repeats an unanswered query with its keepalives.
	maxDeferredAnswerCount = 4
)

// answerHeaderQuery answers GetHeaders. A light node asks as soon as the head passes a gap, which
// is before the relay has confirmed that gap, so that part of the answer follows after confirmationDelay.
func (f *Frontend) answerHeaderQuery(c *client, heights onion.HeightRange) {
	known := f.getKnownHeights()
	c.queueAnswers(f.catalog.DescribeHeights(heights, known)...)
	unconfirmed := onion.HeightRange{First: max(heights.First, known.Last+1), Last: min(heights.Last, f.getHead())}
	if unconfirmed.First > unconfirmed.Last || c.deferredAnswerCount.Load() >= maxDeferredAnswerCount ||
		len(f.catalog.DescribeUnusedHeights(unconfirmed, unconfirmed)) == 0 {
		return
	}
	c.deferredAnswerCount.Add(1)
	time.AfterFunc(confirmationDelay, func() {
		if c.deferredAnswerCount.Add(-1); f.sessionContext.Err() == nil {
			c.queueMessages(f.catalog.DescribeUnusedHeights(unconfirmed, f.getKnownHeights())...)
			c.outbox.StartFlush()
		}
	})
}

// getKnownHeights returns the heights that the relay may call unused. A light node believes one honest relay, so they are confirmed ones.
func (f *Frontend) getKnownHeights() onion.HeightRange {
	first, last := f.replica.GetConfirmedHeights()
	first, last = max(first, f.oldestHeight.Load()), min(last, f.getHead())
	if !f.isReady.Load() || first > last {
		return onion.HeightRange{}
	}
	return onion.HeightRange{First: first, Last: last}
}
