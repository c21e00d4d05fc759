package sampler

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

const (
	// A node offers at most maxOfferCount headers per offerInterval to one entry. Half are the newest, and half are random.
	maxOfferCount = 32
	offerInterval = 10 * time.Second
)

// offerSchedule decides which headers the node gives its entry, so that recovery starts even if every server lost them.
// No status shows which headers an entry has between its oldest record and its head. But relays lose records
// only if they restart, so the node offers all of its headers whenever it cannot exclude that all signers of a block did.
type offerSchedule struct {
	// knownIncarnations holds the hints at which the node last queued all headers. It is nil in a starting node.
	knownIncarnations []onion.Incarnation
	// offerAt is when the next offers are due, or zero if none are queued.
	offerAt time.Time
}

// haveRelaysRestarted reports whether a relay has restarted since knownIncarnations, and those that have restarted
// or are down may include all signers of a joint certificate. The others may never have received its header.
func (s *Sampler) haveRelaysRestarted() bool {
	if s.knownIncarnations == nil {
		return true
	}
	restartCount, downCount := 0, 0
	for relayIndex, incarnation := range s.entry.incarnations {
		if incarnation == 0 {
			downCount++
		} else if incarnation != s.knownIncarnations[relayIndex] {
			restartCount++
		}
	}
	return restartCount > 0 && restartCount+downCount >= s.Network.RelayQuorum()
}

// queueOffers is called for each Hints. isNewEntry is set for those that accept a subscription.
func (s *Sampler) queueOffers(isNewEntry bool) {
	hasRestarted := s.haveRelaysRestarted()
	if hasRestarted {
		s.knownIncarnations = s.entry.incarnations
	} else if !isNewEntry {
		return
	}
	for _, b := range s.blocks {
		// Unlike a followed block, a requested one tells the entry what the user was interested in.
		isLacking := hasRestarted && !b.isRequested || b.height > s.entry.head || b.height < s.entry.oldestHeight
		b.needsOffer = b.needsOffer || isLacking && b.storedCellCount > 0
	}
	if isNewEntry || s.offerAt.IsZero() {
		s.offerAt = s.now
	}
	s.sendDueOffers()
	// Every node asks, so the query does not show whether it holds a requested block.
	s.sendMessage(s.entry.connection, &lightproto.GetMissingHeights{})
}

// handleMissingHeights queues the requested blocks that the entry lacks between its oldest record and its head.
func (s *Sampler) handleMissingHeights(ranges []onion.HeightRange) {
	for _, b := range s.blocks {
		isCandidate := b.isRequested && b.status == StatusAvailable && b.storedCellCount > 0
		if isCandidate && slices.ContainsFunc(ranges, func(heights onion.HeightRange) bool { return heights.Contains(b.height) }) {
			b.needsOffer, s.offerAt = true, cmp.Or(s.offerAt, s.now)
		}
	}
}

// sendDueOffers requires an entry.
func (s *Sampler) sendDueOffers() {
	if s.offerAt.IsZero() || !s.hasPassed(s.offerAt) {
		return
	}
	var queued []*block
	for _, b := range s.blocks {
		if b.needsOffer && b.status != StatusRejected {
			queued = append(queued, b)
		}
	}
	s.offerAt = time.Time{}
	if len(queued) > maxOfferCount {
		s.offerAt = s.addJitter(offerInterval)
	}
	slices.SortFunc(queued, func(a, b *block) int {
		return cmp.Or(cmp.Compare(b.height, a.height), slices.Compare(a.hash[:], b.hash[:]))
	})
	older := queued[min(len(queued), maxOfferCount/2):]
	s.Random.Shuffle(len(older), func(i, j int) { older[i], older[j] = older[j], older[i] })
	for _, b := range queued[:min(len(queued), maxOfferCount)] {
		b.needsOffer = false
		if record, err := s.readRecord(getBlockKey(b.hash)); err == nil {
			s.sendMessage(s.entry.connection, &lightproto.Offer{Header: record.Header, Certificate: record.Certificate})
		}
	}
}
