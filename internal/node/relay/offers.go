package relay

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/server/dispersal"
)

// maxDeferredOfferCount is the number of offers that a light node sends at once.
const maxDeferredOfferCount = 32

// deferredOffers holds the certificates of one connection that a flood of forgeries kept from being verified at once.
type deferredOffers struct {
	queue  chan *lightproto.CertifiedOffer
	cancel context.CancelFunc
	worker sync.WaitGroup
}

// handleCertifiedOffer returns an error, which closes the connection, if the header or the certificate is invalid.
func (e *entry) handleCertifiedOffer(c *client, offer *lightproto.CertifiedOffer) error {
	err := e.replica.OfferCertifiedHeader(offer.Header, offer.Certificate)
	if errors.As(err, new(*dispersal.RefusalError)) {
		e.runtime.CountDrop("offer_refused")
	} else if err != nil {
		return err
	}
	if e.replica.NeedsCertifiedOffer(offer.Header) {
		e.deferOffer(c, &lightproto.CertifiedOffer{Header: offer.Header, Certificate: slices.Clone(offer.Certificate)})
	}
	return nil
}

// deferOffer does not block, so the connection's polls and uploads do not wait for the verification.
func (e *entry) deferOffer(c *client, offer *lightproto.CertifiedOffer) {
	if c.deferredOffers == nil {
		ctx, cancel := context.WithCancel(e.sessionContext)
		c.deferredOffers = &deferredOffers{queue: make(chan *lightproto.CertifiedOffer, maxDeferredOfferCount), cancel: cancel}
		c.deferredOffers.worker.Go(func() {
			if e.verifyDeferredOffers(ctx, c.deferredOffers.queue); ctx.Err() == nil {
				e.runtime.CountDrop("client_protocol_error")
				c.outbox.close()
			}
		})
	}
	select {
	case c.deferredOffers.queue <- offer:
	default:
		e.runtime.CountDrop("offer_certificate_ignored")
	}
}

// verifyDeferredOffers returns when ctx ends, or at the first invalid offer.
func (e *entry) verifyDeferredOffers(ctx context.Context, queue <-chan *lightproto.CertifiedOffer) {
	for err := error(nil); err == nil; {
		select {
		case <-ctx.Done():
			return
		case offer := <-queue:
			err = e.replica.AdmitDeferredOffers(ctx, func(yield func(header.Header, header.Certificate) bool) {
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
