package admission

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

// CertifiedOffer is a header with the joint certificate that a light node has returned. That shows that servers
// once held the block, not that they still do, so it never enters the ledger and no reader or light node gets it.
type CertifiedOffer struct {
	Header      header.Header
	Certificate header.Certificate
	ReceivedAt  time.Time
}

// Verify checks the signatures of the header and of the certificate.
func (o CertifiedOffer) Verify(network *roster.Network) error {
	if err := o.Header.Verify(network); err != nil {
		return err
	}
	return o.Certificate.VerifyJoint(network, o.Header.Hash())
}

// OfferTable holds verified offers until their header is certified again or pruned. It is safe for concurrent use.
type OfferTable struct {
	mutex  sync.Mutex
	offers map[header.Hash]CertifiedOffer
	// highest outlasts its removal from offers, and a restart.
	highest CertifiedOffer
	// HighestChanged is signalled when GetHighest changes.
	HighestChanged chan struct{}
}

// Has reports whether the header of hash has an offer.
func (t *OfferTable) Has(hash header.Hash) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, found := t.offers[hash]
	return found
}

// GetHighest returns the highest offer ever added, or a zero one.
func (t *OfferTable) GetHighest() CertifiedOffer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.highest
}

// Count returns the number of offers.
func (t *OfferTable) Count() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.offers)
}

// List returns the offers in any order.
func (t *OfferTable) List() []CertifiedOffer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.offers))
}

// Remove forgets the offer for the header of hash.
func (t *OfferTable) Remove(hash header.Hash) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.offers, hash)
}

// CanAdd reports whether the offer is new and has room. A full table keeps the greatest
// heights, so replayed certificates of long pruned blocks exclude no recent one.
func (t *OfferTable) CanAdd(height uint64, hash header.Hash) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.canAddLocked(height, hash)
}

func (t *OfferTable) canAddLocked(height uint64, hash header.Hash) bool {
	if _, found := t.offers[hash]; found {
		return false
	}
	siblingCount, higherCount := 0, 0
	for _, other := range t.offers {
		if other.Header.Height == height {
			siblingCount++
		} else if other.Header.Height > height {
			higherCount++
		}
	}
	return siblingCount < MaxHeadersPerHeight && siblingCount+higherCount < maxCertifiedOfferCount
}

// Add reports whether it stored offer.
func (t *OfferTable) Add(offer CertifiedOffer) bool {
	hash := offer.Header.Hash()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.canAddLocked(offer.Header.Height, hash) {
		return false
	}
	if len(t.offers) == maxCertifiedOfferCount {
		delete(t.offers, slices.MinFunc(slices.Collect(maps.Values(t.offers)), func(left, right CertifiedOffer) int {
			return cmp.Compare(left.Header.Height, right.Header.Height)
		}).Header.Hash())
	}
	if t.offers == nil {
		t.offers = map[header.Hash]CertifiedOffer{}
	}
	offer.Certificate, offer.ReceivedAt = slices.Clone(offer.Certificate), time.Now()
	t.offers[hash] = offer
	if offer.Header.Height > t.highest.Header.Height {
		t.highest = offer
		timing.SendSignal(t.HighestChanged)
	}
	return true
}
