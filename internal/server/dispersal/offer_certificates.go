package dispersal

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// maxCertifiedOfferCount covers the two hours for which light nodes may hold cells, at one block every 2 s.
const maxCertifiedOfferCount = 4096

// certifiedOffer is a header with the joint certificate that a light node has returned. That shows that servers
// once held the block, not that they still do, so it never enters the ledger and no reader or light node gets it.
type certifiedOffer struct {
	header      header.Header
	certificate header.Certificate
	receivedAt  time.Time
}

func (o certifiedOffer) verifySignatures(network *roster.Network) error {
	if err := o.header.Verify(network); err != nil {
		return err
	}
	return o.certificate.VerifyJoint(network, o.header.Hash())
}

// certifiedOfferTable holds verified offers until their header is certified again or pruned. It is safe for concurrent use.
type certifiedOfferTable struct {
	mutex  sync.Mutex
	offers map[header.Hash]certifiedOffer
	// highest outlasts its removal from offers, and a restart.
	highest        certifiedOffer
	highestChanged chan struct{}
}

func (t *certifiedOfferTable) hasOffer(hash header.Hash) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, found := t.offers[hash]
	return found
}

func (t *certifiedOfferTable) getHighestOffer() certifiedOffer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.highest
}

// CountCertifiedOffers returns the number of hashes for which WasCertified is true.
func (r *Replica) CountCertifiedOffers() int {
	table := &r.admission.certifiedOffers
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return len(table.offers)
}

func (t *certifiedOfferTable) listOffers() []certifiedOffer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.offers))
}

func (t *certifiedOfferTable) removeOffer(hash header.Hash) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.offers, hash)
}

// canAddOffer reports whether the offer is new and has room. A full table keeps the greatest
// heights, so replayed certificates of long pruned blocks exclude no recent one.
func (t *certifiedOfferTable) canAddOffer(height uint64, hash header.Hash) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.canAddOfferLocked(height, hash)
}

func (t *certifiedOfferTable) canAddOfferLocked(height uint64, hash header.Hash) bool {
	if _, found := t.offers[hash]; found {
		return false
	}
	siblingCount, higherCount := 0, 0
	for _, other := range t.offers {
		if other.header.Height == height {
			siblingCount++
		} else if other.header.Height > height {
			higherCount++
		}
	}
	return siblingCount < maxHeadersPerHeight && siblingCount+higherCount < maxCertifiedOfferCount
}

// addOffer reports whether it stored offer.
func (t *certifiedOfferTable) addOffer(offer certifiedOffer) bool {
	hash := offer.header.Hash()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.canAddOfferLocked(offer.header.Height, hash) {
		return false
	}
	if len(t.offers) == maxCertifiedOfferCount {
		delete(t.offers, slices.MinFunc(slices.Collect(maps.Values(t.offers)), func(left, right certifiedOffer) int {
			return cmp.Compare(left.header.Height, right.header.Height)
		}).header.Hash())
	}
	if t.offers == nil {
		t.offers = map[header.Hash]certifiedOffer{}
	}
	offer.certificate, offer.receivedAt = slices.Clone(offer.certificate), time.Now()
	t.offers[hash] = offer
	if offer.header.Height > t.highest.header.Height {
		t.highest = offer
		timing.SendSignal(t.highestChanged)
	}
	return true
}
