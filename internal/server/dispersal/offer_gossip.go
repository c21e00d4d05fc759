package dispersal

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/server/blocklimit"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/download"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	maxOffersPerMessage    = 64
	maxCertifiedOffersSize = 1 + 4 + maxOffersPerMessage*(header.MaxSize+4+header.MaxJointCertificateSize)
	// A relay verifies this many invalid certificates of all light nodes, per second and at once.
	forgedOfferRate, forgedOfferBurst = 32, 64
	// offerRepeatDuration is the longest time for which a light node holds cells by default.
	offerRepeatDuration = 2 * blocklimit.LightRetention
	// missingOfferDelay leaves a download the time to find the block of an offer, or to report it as unavailable.
	missingOfferDelay = 2 * download.UnavailableDelay
)

// offerVerifier bounds the pairings that light nodes cause. Only invalid certificates take tokens, because a valid one is verified once.
type offerVerifier struct {
	mutex         sync.Mutex // held during a verification
	forgeryTokens *rate.Limiter
	// deferredSlot serves the connections in order of arrival while forgeryTokens is empty.
	deferredSlot *semaphore.Weighted
}

func newOfferVerifier() *offerVerifier {
	return &offerVerifier{forgeryTokens: rate.NewLimiter(forgedOfferRate, forgedOfferBurst), deferredSlot: semaphore.NewWeighted(1)}
}

func encodeCertifiedOffers(offers ...admission.CertifiedOffer) []byte {
	return wire.AppendList([]byte{dispersalproto.Version}, offers, func(offer admission.CertifiedOffer, dst []byte) []byte {
		return wire.AppendVariable(offer.Header.Append(dst), offer.Certificate)
	})
}

func decodeCertifiedOffers(payload []byte) ([]admission.CertifiedOffer, error) {
	reader := dispersalproto.NewReader(payload)
	offers := wire.ReadList(reader, header.MinSize, func(reader *wire.Reader) admission.CertifiedOffer {
		return admission.CertifiedOffer{Header: header.Read(reader), Certificate: reader.ReadVariable(header.MaxJointCertificateSize)}
	})
	return offers, reader.Finish()
}

// WasCertified reports whether a light node has returned a certificate of the header that this server's ledger lacks.
func (r *Replica) WasCertified(hash header.Hash) bool {
	return r.admission.CertifiedOffers.Has(hash)
}

// CountCertifiedOffers returns the number of hashes for which WasCertified is true.
func (r *Replica) CountCertifiedOffers() int { return r.admission.CertifiedOffers.Count() }

// OfferLostHeader is OfferHeader for a header of which light nodes may retain cells. It may have any height.
func (r *Replica) OfferLostHeader(blockHeader header.Header) error {
	return r.admitOffer(admission.Candidate{Record: ledger.Record{Header: blockHeader}, Origin: admission.OriginLocal, FromLightNode: true})
}

// ExemptRecoveredBlock lets the block of an offered header pass the rate limits, while the allowance of this run lasts.
func (r *Replica) ExemptRecoveredBlock(blockHeader header.Header) {
	r.admission.Blocks.ExemptRecoveredBlock(blockHeader)
}

// OfferCertifiedHeader is OfferLostHeader with the header's joint certificate, which exempts it from the limits on headers that
// the producer can create alone. Any error but a *RefusalError means that the header or the certificate is invalid.
// During a flood of forgeries it takes only the header. NeedsCertifiedOffer then stays true; see AdmitDeferredOffers.
func (r *Replica) OfferCertifiedHeader(blockHeader header.Header, certificate header.Certificate) error {
	if !r.NeedsCertifiedOffer(blockHeader) {
		return r.OfferLostHeader(blockHeader)
	}
	verifier := r.offerVerifier
	verifier.mutex.Lock()
	if verifier.forgeryTokens.Tokens() < 1 {
		verifier.mutex.Unlock()
		return r.OfferLostHeader(blockHeader)
	}
	defer verifier.mutex.Unlock()
	err := r.admitCertifiedOffer(admission.CertifiedOffer{Header: blockHeader, Certificate: certificate}, admission.OriginLocal)
	if admission.IgnoreRefusal(err) != nil {
		verifier.forgeryTokens.Allow()
	}
	return err
}

// AdmitDeferredOffers verifies the offers of one connection after those of earlier callers. It fails at the
// first invalid one, so each connection of a forger delays the others once, by 1/forgedOfferRate seconds.
func (r *Replica) AdmitDeferredOffers(ctx context.Context, offers iter.Seq2[header.Header, header.Certificate]) error {
	slot := r.offerVerifier.deferredSlot
	if err := slot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slot.Release(1)
	for blockHeader, certificate := range offers {
		if err := admission.IgnoreRefusal(r.admitCertifiedOffer(admission.CertifiedOffer{Header: blockHeader, Certificate: certificate}, admission.OriginLocal)); err != nil {
			timing.Sleep(r.ctx, time.Second/forgedOfferRate)
			return err
		}
	}
	return nil
}

func (r *Replica) handleCertifiedOffers(_ roster.NodeID, payload []byte) error {
	offers, err := decodeCertifiedOffers(payload)
	for index := 0; err == nil && index < len(offers); index++ {
		err = admission.IgnoreRefusal(r.admitCertifiedOffer(offers[index], admission.OriginGossip))
	}
	return err
}

// NeedsCertifiedOffer reports whether this server would store a valid offered certificate of blockHeader.
func (r *Replica) NeedsCertifiedOffer(blockHeader header.Header) bool {
	hash := blockHeader.Hash()
	record, _ := r.ledger.Get(hash)
	return record.Certificate == nil && !r.ledger.IsPruned(blockHeader.Height, hash) &&
		r.admission.CertifiedOffers.CanAdd(blockHeader.Height, hash)
}

func (r *Replica) admitCertifiedOffer(offer admission.CertifiedOffer, source admission.Origin) error {
	if !r.NeedsCertifiedOffer(offer.Header) {
		return nil
	}
	if err := offer.Verify(r.runtime.Network); err != nil {
		r.runtime.CountDrop("invalid_record")
		return fmt.Errorf("offer at height %d: %w", offer.Header.Height, err)
	}
	if !r.admission.CertifiedOffers.Add(offer) {
		return nil
	}
	if payload := encodeCertifiedOffers(offer); source == admission.OriginLocal {
		r.peers.SendControl(r.peers.ListConnected(), dispersalproto.KindCertifiedOffers, payload)
	} else {
		r.peers.SendGossip(offer.Header.Hash(), dispersalproto.KindCertifiedOffers, payload)
	}
	err := r.admitOffer(admission.Candidate{Record: ledger.Record{Header: offer.Header}, Origin: source, FromLightNode: true})
	// No broadcast is expected, and a recovery checks for itself that the block is lost, so it need not wait for the download.
	if record, found := r.ledger.Get(offer.Header.Hash()); found && !record.Verified && !record.Rejected {
		r.reportUnavailable(record)
	}
	return err
}

// maintainCertifiedOffers forgets the offers that are certified again or pruned, and repeats some of the others for peers
// that missed them. It also reports their missing blocks, because other headers may have evicted their downloads.
func (r *Replica) maintainCertifiedOffers() {
	var repeated []admission.CertifiedOffer
	for _, offer := range r.admission.CertifiedOffers.List() {
		hash, age := offer.Header.Hash(), time.Since(offer.ReceivedAt)
		record, found := r.ledger.Get(hash)
		switch {
		case age < missingOfferDelay:
		case !found || record.Certificate != nil:
			r.admission.CertifiedOffers.Remove(hash)
		case age < offerRepeatDuration:
			repeated = append(repeated, offer)
			if !record.Verified && !record.Rejected {
				r.reportUnavailable(record)
			}
		}
	}
	if len(repeated) > 0 {
		rand.Shuffle(len(repeated), func(i, j int) { repeated[i], repeated[j] = repeated[j], repeated[i] })
		payload := encodeCertifiedOffers(repeated[:min(len(repeated), maxOffersPerMessage)]...)
		r.peers.SendControl(r.peers.SampleEachRole(1), dispersalproto.KindCertifiedOffers, payload)
	}
}
