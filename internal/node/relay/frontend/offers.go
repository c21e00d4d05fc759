package frontend

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/server/admission"
)

// maxDeferredOfferCount is the number of offers that a light node sends at once.
const maxDeferredOfferCount = 32

// deferredOffers holds the certificates of one connection that a flood of forgeries kept from being verified at once.
type deferredOffers struct {
	queue  chan *lightproto.Offer
	cancel context.CancelFunc
	worker sync.WaitGroup
}

// handleOffer returns an error, which closes the connection, if a certificate or its header is invalid.
func (f *Frontend) handleOffer(c *client, offer *lightproto.Offer) error {
	if len(offer.Certificate) == 0 {
		if f.replica.OfferLostHeader(offer.Header) != nil {
			f.runtime.CountDrop("offer_refused")
		}
		return nil
	}
	err := f.replica.OfferCertifiedHeader(offer.Header, offer.Certificate)
	if errors.As(err, new(*admission.RefusalError)) {
		f.runtime.CountDrop("offer_refused")
	} else if err != nil {
		return err
	}
	if f.replica.NeedsCertifiedOffer(offer.Header) {
		f.deferOffer(c, &lightproto.Offer{Header: offer.Header, Certificate: slices.Clone(offer.Certificate)})
	}
	return nil
}

// deferOffer does not block, so the connection's polls and uploads do not wait for the verification.
func (f *Frontend) deferOffer(c *client, offer *lightproto.Offer) {
	if c.deferredOffers == nil {
		ctx, cancel := context.WithCancel(f.sessionContext)
		c.deferredOffers = &deferredOffers{queue: make(chan *lightproto.Offer, maxDeferredOfferCount), cancel: cancel}
		c.deferredOffers.worker.Go(func() {
			if f.verifyDeferredOffers(ctx, c.deferredOffers.queue); ctx.Err() == nil {
				f.runtime.CountDrop("client_protocol_error")
				c.outbox.Close()
			}
		})
	}
	select {
	case c.deferredOffers.queue <- offer:
	default:
		f.runtime.CountDrop("offer_certificate_ignored")
	}
}

// verifyDeferredOffers returns when ctx ends, or at the first invalid offer.
func (f *Frontend) verifyDeferredOffers(ctx context.Context, queue <-chan *lightproto.Offer) {
	for err := error(nil); err == nil; {
		select {
		case <-ctx.Done():
			return
		case offer := <-queue:
			err = f.replica.AdmitDeferredOffers(ctx, func(yield func(header.Header, header.Certificate) bool) {
				for remainingCount := len(queue); yield(offer.Header, offer.Certificate) && remainingCount > 0; remainingCount-- {
					offer = <-queue
				}
			})
		}
	}
}

// stopWorker accepts a nil receiver.
func (d *deferredOffers) stopWorker() {
	if d != nil {
		d.cancel()
		d.worker.Wait()
	}
}
