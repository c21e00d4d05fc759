package fraud

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/step"
)

// journal/fraud-proofs-once.md derives these values.
const (
	// maxProofOfferCount bounds the notices of one connection that await a request. The oldest are deferred.
	maxProofOfferCount = 2 * header.HeightWindow
	// maxDeferredOfferCount exceeds the notices of the largest greeting and the largest burst together. The oldest are dropped.
	maxDeferredOfferCount = 1024
	// A relay is asked within hedgeSpan, plus hedgeSpanPerMiB of the proof, after its notice, whatever other relays do.
	hedgeSpan, hedgeSpanPerMiB = 3 * time.Second, time.Second
	// A relay whose notice is older than staleNoticeAge has had its time to answer.
	staleNoticeAge = 2 * time.Second
	// maxEntryLateness bounds the time that the node's own lateness adds to the span.
	maxEntryLateness = 2 * time.Second
	// A hedged transfer gives another one yieldFactor times its own expected duration to finish,
	// and waits at most maxYieldFactor times that duration in all.
	yieldFactor, maxYieldFactor = 3, 6
	// proofProbeInterval separates the measurements of a waiting transfer, so that its wait ends soon after an overload.
	proofProbeInterval = time.Second
)

// proofOffer is a relay's unverified claim to have a fraud proof.
type proofOffer struct {
	hash      header.Hash
	proofSize int
	noticedAt time.Time
	// isFromEntry exempts the offer from waiting for other relays, whose early false notices would delay most nodes.
	isFromEntry bool
	// isLeading is set if all earlier notices of the proof were stale. The offer then counts as the first.
	isLeading bool
}

// getDueTime returns when to request o. While other relays owe the same proof,
// a standby is asked after half of the span, after two thirds, and so on.
func (o proofOffer) getDueTime(others transferSummary) time.Time {
	if o.isFromEntry || o.isLeading {
		return o.noticedAt
	}
	span := hedgeSpan + hedgeSpanPerMiB*time.Duration(o.proofSize)>>20
	return o.noticedAt.Add(span - span/time.Duration(others.count+1) + others.entryLateness)
}

// proofTransfer is the download of one proof from one relay.
type proofTransfer struct {
	proofOffer
	requestedCount, receivedCount int       // Of parts.
	requestedAt, answeredAt       time.Time // Of the last request.
	firstAnsweredAt               time.Time
	// bulkStartedAt is the time of the first request for more than the header, or zero.
	bulkStartedAt time.Time
	// isCancelled makes the transfer discard the outstanding parts, and end with the last of them.
	isCancelled bool
	// data holds the received parts. buffer backs it from the first slice of the proof on.
	data   []byte
	buffer *bufferpool.Buffer
}

// transferSummary describes the transfers of one proof on all connections.
type transferSummary struct {
	count             int
	lastBulkStartedAt time.Time
	// entryLateness is how long the entry's answer may wait unread, or 0 if the entry owes none.
	entryLateness time.Duration
}

func (s *transferSummary) addTransfer(t *proofTransfer) {
	if t == nil {
		return
	}
	s.count++
	s.lastBulkStartedAt = step.SelectLater(s.lastBulkStartedAt, t.bulkStartedAt)
}

// takeRequest is proofSource.takeRequest for a transfer that has started.
func (t *proofTransfer) takeRequest(now time.Time, all transferSummary) (_ *lightproto.GetFraudParts, nextDueAt time.Time) {
	if !t.bulkStartedAt.IsZero() {
		return t.requestParts(now, lightproto.FraudWindowPartCount), time.Time{}
	}
	// The header has measured a round trip, so a slow network lengthens the wait, but no other relay can.
	windowCount := 1 + (lightproto.CountFraudParts(t.proofSize)-2)/lightproto.FraudWindowPartCount
	expectedDuration := t.answeredAt.Sub(t.requestedAt) * time.Duration(windowCount)
	bulkAt := slices.MinFunc([]time.Time{
		all.lastBulkStartedAt.Add(yieldFactor * expectedDuration), t.firstAnsweredAt.Add(maxYieldFactor * expectedDuration),
	}, time.Time.Compare)
	switch probeAt := t.answeredAt.Add(proofProbeInterval); {
	case !bulkAt.After(now):
		return t.requestParts(now, lightproto.FraudWindowPartCount), time.Time{}
	case !probeAt.After(now):
		t.requestedCount, t.receivedCount, t.data = 0, 0, nil
		return t.requestParts(now, 1), time.Time{}
	default:
		return nil, step.SelectEarlier(bulkAt, probeAt)
	}
}

func (t *proofTransfer) requestParts(now time.Time, maxPartCount int) *lightproto.GetFraudParts {
	partCount := min(maxPartCount, lightproto.CountFraudParts(t.proofSize)-t.requestedCount)
	request := &lightproto.GetFraudParts{HeaderHash: t.hash, FirstIndex: t.requestedCount, PartCount: partCount}
	t.requestedCount += partCount
	t.requestedAt = now
	if t.requestedCount > 1 && t.bulkStartedAt.IsZero() {
		t.bulkStartedAt = now
	}
	return request
}

func (t *proofTransfer) storePart(data []byte) {
	if t.receivedCount == 1 {
		t.buffer = bufferpool.Get(len(t.data) + t.proofSize)
		t.data = append(t.buffer.Bytes[:0], t.data...)
	}
	t.data = append(t.data, data...)
}

func (t *proofTransfer) releaseData() {
	t.buffer.Release()
	t.buffer, t.data = nil, nil
}

// proofSource is one connection as a source of fraud proofs. A relay gets a request only after it
// has answered the previous one in full, so false notices and stalled proofs block only their sender.
type proofSource struct {
	offers []proofOffer // Oldest first.
	// deferredOffers are older than offers. They are requested newest first while offers is empty, so no new notice waits for them.
	deferredOffers []proofOffer
	transfer       *proofTransfer
}

// hasOffer ignores deferred offers.
func (p *proofSource) hasOffer(hash header.Hash) bool {
	return p.findTransfer(hash) != nil || slices.ContainsFunc(p.offers, func(offer proofOffer) bool { return offer.hash == hash })
}

// addOffer keeps the time of a deferred notice of the same proof, so a relay cannot make its stale notice current by repeating it.
func (p *proofSource) addOffer(offer proofOffer) (isNew bool) {
	if isNew = !p.hasOffer(offer.hash); isNew {
		if index := slices.IndexFunc(p.deferredOffers, func(other proofOffer) bool { return other.hash == offer.hash }); index >= 0 {
			offer.noticedAt, p.deferredOffers = p.deferredOffers[index].noticedAt, slices.Delete(p.deferredOffers, index, index+1)
		}
		p.offers = append(p.offers, offer)
	}
	if len(p.offers) > maxProofOfferCount {
		p.deferredOffers = append(p.deferredOffers[max(0, len(p.deferredOffers)+1-maxDeferredOfferCount):], p.offers[0])
		p.offers = p.offers[1:]
	}
	return isNew
}

// hasCurrentNotice reports whether the relay owes the proof of hash, and its notice is not stale at now.
func (p *proofSource) hasCurrentNotice(now time.Time, hash header.Hash) bool {
	isCurrent := func(offer proofOffer) bool { return offer.hash == hash && now.Sub(offer.noticedAt) < staleNoticeAge }
	return (p.transfer != nil && isCurrent(p.transfer.proofOffer)) || slices.ContainsFunc(p.offers, isCurrent)
}

// findTransfer returns the uncancelled transfer of the proof of hash, or nil.
func (p *proofSource) findTransfer(hash header.Hash) *proofTransfer {
	if p.transfer == nil || p.transfer.isCancelled || p.transfer.hash != hash {
		return nil
	}
	return p.transfer
}

// takeRequest returns the request to send now, or else the time at which one is due, which is zero if none is.
func (p *proofSource) takeRequest(
	now time.Time, summarize func(header.Hash) transferSummary,
) (request *lightproto.GetFraudParts, nextDueAt time.Time) {
	if t := p.transfer; t != nil {
		if t.receivedCount < t.requestedCount {
			return nil, time.Time{}
		}
		return t.takeRequest(now, summarize(t.hash))
	}
	if lastIndex := len(p.deferredOffers) - 1; len(p.offers) == 0 && lastIndex >= 0 {
		p.offers, p.deferredOffers = append(p.offers, p.deferredOffers[lastIndex]), p.deferredOffers[:lastIndex]
	}
	for index, offer := range p.offers {
		others := summarize(offer.hash)
		if dueAt := offer.getDueTime(others); dueAt.After(now) {
			nextDueAt = step.SelectEarlier(nextDueAt, dueAt)
			continue
		}
		p.offers, p.transfer = slices.Delete(p.offers, index, index+1), &proofTransfer{proofOffer: offer}
		if others.count > 0 && !offer.isLeading {
			return p.transfer.requestParts(now, 1), time.Time{}
		}
		return p.transfer.requestParts(now, lightproto.FraudWindowPartCount), time.Time{}
	}
	return nil, nextDueAt
}

// addPart passes the proof to handleFraud if data completes it. The proof is valid during that call.
func (p *proofSource) addPart(now time.Time, data []byte, handleFraud func(lightproto.Fraud) error) error {
	t := p.transfer
	if t == nil || t.receivedCount == t.requestedCount {
		return errors.New("part of a fraud proof was not requested")
	}
	if err := lightproto.CheckFraudPartSize(t.proofSize, t.receivedCount, data); err != nil {
		return err
	}
	if !t.isCancelled {
		t.storePart(data)
	}
	t.receivedCount++
	t.answeredAt, t.firstAnsweredAt = now, step.SelectEarlier(t.firstAnsweredAt, now)
	if t.isCancelled || t.receivedCount < lightproto.CountFraudParts(t.proofSize) {
		p.removeCancelledTransfer()
		return nil
	}
	p.transfer = nil
	defer t.releaseData()
	headerSize := len(t.data) - t.proofSize
	rejected, err := header.Decode(t.data[:headerSize])
	if err != nil {
		return err
	}
	if hash := rejected.Hash(); hash != t.hash {
		return fmt.Errorf("fraud proof is for header %s, expected %s", hash, t.hash)
	}
	return handleFraud(lightproto.Fraud{Header: rejected, Proof: t.data[headerSize:]})
}

// cancelProof ends the requests for the proof of hash.
func (p *proofSource) cancelProof(hash header.Hash) {
	hasHash := func(offer proofOffer) bool { return offer.hash == hash }
	p.offers, p.deferredOffers = slices.DeleteFunc(p.offers, hasHash), slices.DeleteFunc(p.deferredOffers, hasHash)
	if t := p.findTransfer(hash); t != nil {
		t.isCancelled = true
		t.releaseData()
		p.removeCancelledTransfer()
	}
}

func (p *proofSource) removeCancelledTransfer() {
	if p.transfer.isCancelled && p.transfer.receivedCount == p.transfer.requestedCount {
		p.transfer = nil
	}
}
