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
	offerRepeatDuration = 2 * LightRetention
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

func encodeCertifiedOffers(offers ...certifiedOffer) []byte {
	return wire.AppendList([]byte{dispersalproto.Version}, offers, func(offer certifiedOffer, dst []byte) []byte {
		return wire.AppendVariable(offer.header.Append(dst), offer.certificate)
	})
}

func decodeCertifiedOffers(payload []byte) ([]certifiedOffer, error) {
	reader := dispersalproto.NewReader(payload)
	offers := wire.ReadList(reader, header.MinSize, func(reader *wire.Reader) certifiedOffer {
		return certifiedOffer{header: header.Read(reader), certificate: reader.ReadVariable(header.MaxJointCertificateSize)}
	})
	return offers, reader.Finish()
}

// WasCertified reports whether a light node has returned a certificate of the header that this server's ledger lacks.
func (r *Replica) WasCertified(hash header.Hash) bool {
	return r.admission.certifiedOffers.hasOffer(hash)
}

// OfferCertifiedHeader is OfferLostHeader with the header's joint certificate, which exempts it from the limits on headers that
// the producer can create alone. Any error but a *RefusalError means that the header or the certificate is invalid.
// During a flood of forgeries it takes only the header. NeedsCertifiedOffer then stays true; see AdmitDeferredOffers.
func (r *Replica) OfferCertifiedHeader(blockHeader header.Header, certificate header.Certificate) error {
	if !r.NeedsCertifiedOffer(blockHeader) {
		return r.OfferLostHeader(blockHeader)
	}
	verifier := &r.admission.offerVerifier
	verifier.mutex.Lock()
	if verifier.forgeryTokens.Tokens() < 1 {
		verifier.mutex.Unlock()
		return r.OfferLostHeader(blockHeader)
	}
	defer verifier.mutex.Unlock()
	err := r.admitCertifiedOffer(certifiedOffer{header: blockHeader, certificate: certificate}, originLocal)
	if ignoreRefusal(err) != nil {
		verifier.forgeryTokens.Allow()
	}
	return err
}

// AdmitDeferredOffers verifies the offers of one connection after those of earlier callers. It fails at the
// first invalid one, so each connection of a forger delays the others once, by 1/forgedOfferRate seconds.
func (r *Replica) AdmitDeferredOffers(ctx context.Context, offers iter.Seq2[header.Header, header.Certificate]) error {
	slot := r.admission.offerVerifier.deferredSlot
	if err := slot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slot.Release(1)
	for blockHeader, certificate := range offers {
		if err := ignoreRefusal(r.admitCertifiedOffer(certifiedOffer{header: blockHeader, certificate: certificate}, originLocal)); err != nil {
			timing.Sleep(r.ctx, time.Second/forgedOfferRate)
			return err
		}
	}
	return nil
}

func (r *Replica) handleCertifiedOffers(_ roster.NodeID, payload []byte) error {
	offers, err := decodeCertifiedOffers(payload)
	for index := 0; err == nil && index < len(offers); index++ {
		err = ignoreRefusal(r.admitCertifiedOffer(offers[index], originGossip))
	}
	return err
}

// NeedsCertifiedOffer reports whether this server would store a valid offered certificate of blockHeader.
func (r *Replica) NeedsCertifiedOffer(blockHeader header.Header) bool {
	hash := blockHeader.Hash()
	record, _ := r.ledger.Get(hash)
	return record.Certificate == nil && !r.ledger.IsPruned(blockHeader.Height, hash) &&
		r.admission.certifiedOffers.canAddOffer(blockHeader.Height, hash)
}

func (r *Replica) admitCertifiedOffer(offer certifiedOffer, source origin) error {
	if !r.NeedsCertifiedOffer(offer.header) {
		return nil
	}
	if err := offer.verifySignatures(r.runtime.Network); err != nil {
		r.runtime.CountDrop("invalid_record")
		return fmt.Errorf("offer at height %d: %w", offer.header.Height, err)
	}
	if !r.admission.certifiedOffers.addOffer(offer) {
		return nil
	}
	if payload := encodeCertifiedOffers(offer); source == originLocal {
		r.peers.SendControl(r.peers.ListConnected(), dispersalproto.KindCertifiedOffers, payload)
	} else {
		r.peers.SendGossip(offer.header.Hash(), dispersalproto.KindCertifiedOffers, payload)
	}
	return r.admitOffer(candidate{record: ledger.Record{Header: offer.header}, origin: source, fromLightNode: true})
}

// maintainCertifiedOffers forgets the offers that are certified again or pruned, and repeats some of the others for peers
// that missed them. It also reports their missing blocks, because other headers may have evicted their downloads.
func (r *Replica) maintainCertifiedOffers() {
	var repeated []certifiedOffer
	for _, offer := range r.admission.certifiedOffers.listOffers() {
		hash, age := offer.header.Hash(), time.Since(offer.receivedAt)
		record, found := r.ledger.Get(hash)
		switch {
		case age < missingOfferDelay:
		case !found || record.Certificate != nil:
			r.admission.certifiedOffers.removeOffer(hash)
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
