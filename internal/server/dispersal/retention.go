package dispersal

import (
	"errors"
	"maps"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

const maxReceiptMargin = 10 * time.Second

var errRenewalRateLimit = errors.New("the rate limit of retention renewals is exhausted")

// getReceiptMargin returns how much longer than the network's retention a server keeps a block.
// A receipt within this time of the block's first dispersal therefore needs no renewal of its retention.
func getReceiptMargin(network *roster.Network) time.Duration {
	return min(maxReceiptMargin, network.Retention/20)
}

// isFileRetained reports whether the ledger keeps a shard file that was written more than retention ago.
func (r *Replica) isFileRetained(key shardstore.Key, retention time.Duration) bool {
	if record, found := r.ledger.Get(key.Hash); found {
		return r.ledger.IsRetained(record, retention+getReceiptMargin(r.runtime.Network))
	}
	// Until catch-up, the record may be one that the ledger has lost.
	return !r.IsCaughtUp() && !r.ledger.IsPruned(key.Height, key.Hash)
}

// renewRetention restarts the retention of a block that is about to get a receipt. The rate
// limit keeps a malicious producer from retaining every block indefinitely. An honest one repeats its request.
func (r *Replica) renewRetention(record ledger.Record) error {
	if record.Certificate == nil || r.ledger.GetAge(record) <= getReceiptMargin(r.runtime.Network) {
		return nil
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
func (r *Replica) readmitHeader(c candidate) {
	if c.fromProducer || c.record.Certificate != nil {
		r.ledger.RemoveTombstone(c.record.Header.Hash())
	}
}

func (s *Sender) recordFirstDispersalLocked(hash header.Hash) {
	margin := getReceiptMargin(s.runtime.Network)
	maps.DeleteFunc(s.firstDispersals, func(_ header.Hash, start time.Time) bool { return time.Since(start) > margin })
	s.firstDispersals[hash] = time.Now()
}

// needsRenewal reports whether a receipt given now could be followed by less than the network's retention.
func (s *Sender) needsRenewal(hash header.Hash) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.firstDispersals[hash]) > getReceiptMargin(s.runtime.Network)
}
