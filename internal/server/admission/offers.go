package admission

import (
	"math"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/blocklimit"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// offerLimits bounds the headers that only light nodes know. After a loss of every ledger, those of
// blocklimit.LightRetention arrive at once. It is guarded by Controller.mutex.
type offerLimits struct {
	tokens *rate.Limiter
	// distantCount more headers may exceed the height limit. Only a restart replenishes it, and a loss of every ledger implies one.
	distantCount int
	// startHead and startHeightLimit are the head and the height limit at the start of this run, or 0 without a head.
	// Blocks that a restored disk lacks are below startHeightLimit, so it holds for the whole run, even if the head advances.
	startHead, startHeightLimit uint64
}

func newOfferLimits(network *roster.Network, records *ledger.Ledger) offerLimits {
	blockCount := blocklimit.CountRetainedBlocks(network)
	limits := offerLimits{tokens: rate.NewLimiter(rate.Every(network.MinBlockInterval), blockCount), distantCount: blockCount}
	if head := records.Head(); head > 0 {
		limits.startHead, limits.startHeightLimit = head, header.GetHeightLimit(network, head, records.HeadAge())
	}
	return limits
}

// isOffer reports whether c is a header without other facts that a light node offered, to this server or to a peer.
// A header of version 2 is offered only with its certificate, so a peer's bare one is not an offer.
func (c Candidate) isOffer() bool {
	isFromPeer := c.Record.Header.Version() == 1 && !c.FromProducer && (c.Origin == OriginGossip || c.Origin == OriginSync)
	return c.Record.Flags() == ledger.FlagHeader && (c.FromLightNode || isFromPeer)
}

// exceedsHeightLimit exempts offers, because the head of restored or erased servers may be far below the lost blocks.
func (a *Controller) exceedsHeightLimit(c Candidate) bool {
	return c.Record.Header.Height > a.getHeightLimit(c) && (!c.isOffer() || a.offers.distantCount == 0)
}

// chargeDistantOffer is called for each new header, before it is stored.
func (a *Controller) chargeDistantOffer(c Candidate) {
	if c.isOffer() && a.offers.distantCount > 0 && c.Record.Header.Height > a.getHeightLimit(c) {
		a.offers.distantCount--
	}
}

func (a *Controller) readHeightLimit(source Origin) uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.getHeightLimit(Candidate{Origin: source})
}

// IsAboveHeightLimit reports whether only an offer can have height. A storage node must not vote there yet.
func (a *Controller) IsAboveHeightLimit(height uint64) bool {
	return height > a.readHeightLimit(OriginData)
}

// readReportedOfferLimit returns the highest offered height whose successor the other servers accept too. Their limits
// resemble startHeightLimit only if they stopped with this server, and not if the head has since moved far from startHead.
func (a *Controller) readReportedOfferLimit() uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	limit := a.getHeightLimit(Candidate{Origin: OriginLocal})
	if a.offers.startHead > 0 && a.ledger.Head() <= a.offers.startHead+header.HeightWindow {
		return max(limit, a.offers.startHeightLimit-1)
	}
	return limit
}

// ListReportedRecords lists the records from firstHeight on, except for offered headers that are so high that
// servers would refuse their successor. The producer continues above the highest header that servers report. hasSigned may be nil.
func (a *Controller) ListReportedRecords(firstHeight uint64, limit int, hasSigned func(uint64, header.Hash) bool) []ledger.Record {
	offerLimit, blockLimit := a.readReportedOfferLimit(), a.readHeightLimit(OriginData)
	records := a.ledger.List(firstHeight, offerLimit, limit)
	if len(records) >= limit {
		return records
	}
	for _, summary := range a.ledger.ListSummaries(max(firstHeight, offerLimit+1), math.MaxUint64, math.MaxInt) {
		isReported := summary.Flags.Has(ledger.FlagCertified) || summary.Flags != ledger.FlagHeader && summary.Height <= blockLimit ||
			hasSigned != nil && hasSigned(summary.Height, summary.Hash)
		if isReported && len(records) < limit {
			if record, found := a.ledger.Get(summary.Hash); found {
				records = append(records, record)
			}
		}
	}
	return records
}
