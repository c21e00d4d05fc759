package relay

import "github.com/baltra/dasnet/internal/protocol/lightproto"

// BroadcastNotice sends notice without a proof in the ledger.
func (r *Relay) BroadcastNotice(notice *lightproto.FraudNotice) { r.entry.broadcastNotice(notice) }
