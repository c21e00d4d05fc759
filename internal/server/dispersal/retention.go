package dispersal

import (
	"errors"
	"fmt"
	"time"

	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/witness"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
	"github.com/baltra/dasnet/internal/transport"
)

var errRenewalRateLimit = transport.WithCode(witness.CodeRateLimit, errors.New("the rate limit of retention renewals is exhausted"))

// isFileRetained reports whether the ledger keeps a shard file that was written more than retention ago.
func (r *Replica) isFileRetained(key shardstore.Key, retention time.Duration) bool {
	if record, found := r.ledger.Get(key.Hash); found {
		return r.ledger.IsRetained(record, retention+witness.GetReceiptMargin(r.runtime.Network))
	}
	// Until catch-up, the record may be one that the ledger has lost.
	return key.Height <= r.GetUnsyncedHeight() && !r.ledger.IsPruned(key.Height, key.Hash)
}

// renewRetention restarts the retention of a block that is about to get a receipt. The rate
// limit keeps a malicious producer from retaining every block indefinitely. An honest one repeats its request.
func (r *Replica) renewRetention(record ledger.Record) error {
	if record.Certificate == nil || r.ledger.GetAge(record) <= witness.GetReceiptMargin(r.runtime.Network) {
		return nil
	}
	if r.runtime.Epoch.IsClosedFor(service.GetRenewalPeriod(r.runtime.Network)) {
		return transport.WithCode(witness.CodePruned, fmt.Errorf("epoch %d has ended and renews no retention", r.runtime.Network.Epoch))
	}
	if !r.renewalTokens.Allow() {
		r.runtime.CountDrop("renewal_rate_limit")
		return errRenewalRateLimit
	}
	r.ledger.RenewRetention(record.Header.Hash())
	return nil
}

// readmitHeader lets a header that expired without a certificate pass admission again if the producer
// still disperses it or if it is now certified. Its tombstone only keeps servers from passing it on forever.
func (r *Replica) readmitHeader(c admission.Candidate) {
	if c.FromProducer || c.Record.Certificate != nil {
		r.ledger.RemoveTombstone(c.Record.Header.Hash())
	}
}
