package relay

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// BroadcastNotice sends notice without a proof in the ledger.
func (r *Relay) BroadcastNotice(notice *lightproto.FraudNotice) { r.evidence.BroadcastNotice(notice) }

// FillStandbyOutboxes makes the outbox of each standby own size more bytes.
func (r *Relay) FillStandbyOutboxes(size int) {
	const messageSize = 60 << 10
	messages := slices.Repeat([]outbox.Message{{Data: make([]byte, messageSize)}}, size/messageSize)
	r.frontend.SendSelected(func(subscribedAt time.Time) []outbox.Message {
		if subscribedAt.IsZero() {
			return messages
		}
		return nil
	})
}
