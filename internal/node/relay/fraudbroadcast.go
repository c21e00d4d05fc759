package relay

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

const (
	// fraudPushRate, in bytes per second, spreads the copies of a proof so that they leave room on the relay's uplink.
	fraudPushRate = 100 << 20
	// maxFraudPushDuration bounds that spread, so that the notices which follow it leave time for P3.
	maxFraudPushDuration = 3 * time.Second
	// fraudNoticeDelay lets other entries finish their pushes, so that few nodes request a second copy.
	fraudNoticeDelay    = time.Second
	fraudNoticeDuration = time.Second
	fraudWriteInterval  = 50 * time.Millisecond
)

func newFraudNotice(rejected header.Header) *lightproto.FraudNotice {
	return &lightproto.FraudNotice{Height: rejected.Height, HeaderHash: rejected.Hash()}
}

// broadcastFraud pushes proof to the subscribers, and then sends every other connection a notice.
// The schedule depends on neither the relay's load nor other proofs.
func (e *entry) broadcastFraud(rejected header.Header, proof []byte) {
	message := encodeSharedMessage(&lightproto.Fraud{Header: rejected, Proof: proof})
	notice := encodeSharedMessage(newFraudNotice(rejected))
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var subscribed, standby []*outbox
	for c := range e.clients {
		if c.subscriber != nil && !e.isAnnouncedOnRequest(rejected.Height) {
			subscribed = append(subscribed, &c.outbox)
		} else {
			standby = append(standby, &c.outbox)
		}
	}
	pushDuration := time.Duration(float64(len(subscribed)) * float64(len(proof)) / fraudPushRate * float64(time.Second))
	go func() {
		e.spreadWrites(subscribed, min(pushDuration, maxFraudPushDuration), func(o *outbox) {
			// A node that is several proofs behind would otherwise overflow its outbox and lose this relay.
			if o.getSize() > maxOutboxSize/4 {
				o.enqueue(notice)
			} else {
				o.enqueue(message)
			}
		})
		timing.Sleep(e.sessionContext, fraudNoticeDelay)
		e.spreadWrites(standby, fraudNoticeDuration, func(o *outbox) { o.enqueue(notice) })
	}()
}

// spreadWrites fills and flushes all outboxes at an even rate. A late step does not delay the later ones.
func (e *entry) spreadWrites(outboxes []*outbox, duration time.Duration, enqueue func(*outbox)) {
	stepAt, stepCount := time.Now(), 1+int(duration/fraudWriteInterval)
	for group := range slices.Chunk(outboxes, 1+len(outboxes)/stepCount) {
		if delay := time.Until(stepAt); delay > 0 && !timing.Sleep(e.sessionContext, delay) {
			return
		}
		for _, o := range group {
			enqueue(o)
			o.startFlush()
		}
		stepAt = stepAt.Add(fraudWriteInterval)
	}
}
