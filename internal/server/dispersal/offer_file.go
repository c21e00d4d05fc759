package dispersal

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/server/headersync"
)

func (r *Replica) getOfferPath() string {
	return filepath.Join(r.runtime.DataDirectory, "highest-offer")
}

// loadHighestOffer restores the height limit of earlier runs. The producer continues above
// that offer for good, whereas its light nodes may never return. Peers replace an invalid file.
func (r *Replica) loadHighestOffer() error {
	data, err := os.ReadFile(r.getOfferPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	offers, err := decodeCertifiedOffers(data)
	for index := 0; err == nil && index < len(offers); index++ {
		if err = offers[index].Verify(r.runtime.Network); err == nil {
			r.admission.CertifiedOffers.Add(offers[index])
		}
	}
	return err
}

// runOfferWriter stores the highest offer while it is above the head, and repeats a failed write.
func (r *Replica) runOfferWriter() {
	table, savedHeight := &r.admission.CertifiedOffers, uint64(0)
	for timing.WaitForSignalOrTimeout(r.ctx, table.HighestChanged, headersync.TipInterval) {
		offer := table.GetHighest()
		if offer.Header.Height <= max(savedHeight, r.ledger.Head()) {
			continue
		}
		if err := atomicfile.Write(r.getOfferPath(), encodeCertifiedOffers(offer), 0o600); err != nil {
			r.runtime.Logger.Warn("cannot save the highest offer", "height", offer.Header.Height, "error", err)
		} else {
			savedHeight = offer.Header.Height
		}
	}
}
