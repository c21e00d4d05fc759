package relay

import (
	"errors"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/server/dispersal"
)

// handleCertifiedOffer returns an error, which closes the connection, if the header or the certificate is invalid.
func (e *entry) handleCertifiedOffer(offer *lightproto.CertifiedOffer) error {
	err := e.offerCertifiedHeader(offer.Header, offer.Certificate)
	if errors.As(err, new(*dispersal.RefusalError)) {
		e.runtime.CountDrop("offer_refused")
		return nil
	}
	return err
}
