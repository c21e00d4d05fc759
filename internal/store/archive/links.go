package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func (a *Archive) formatLinkKey(epochNumber uint32) string {
	return fmt.Sprintf("%x/link-%010d", a.network.ID, epochNumber)
}

// readLink passes the link to epochNumber to verify.
func (a *Archive) readLink(ctx context.Context, epochNumber uint32, verify func(*epoch.Link) error) error {
	return a.readRecord(ctx, a.formatLinkKey(epochNumber), epoch.MaxLinkSize, func(content []byte) error {
		link, err := epoch.DecodeLink(content)
		if err != nil {
			return err
		}
		if link.Epoch() != epochNumber {
			return fmt.Errorf("it holds the link to epoch %d", link.Epoch())
		}
		return verify(link)
	})
}

func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrAbsentOrForbidden)
}

// LoadLinks extends the chain of a by the stored links that follow it.
func (a *Archive) LoadLinks(ctx context.Context) error {
	for {
		err := a.readLink(ctx, a.chain.Get().Latest().Epoch+1, func(link *epoch.Link) error { return a.chain.Extend(link) })
		if isAbsent(err) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// SaveLinks is RepairLinks for the links that no earlier call of either has covered.
func (a *Archive) SaveLinks(ctx context.Context) error { return a.saveLinks(ctx, a.savedEpoch.Load()) }

// RepairLinks writes each link of the chain of a that has no valid object.
func (a *Archive) RepairLinks(ctx context.Context) error { return a.saveLinks(ctx, 0) }

func (a *Archive) saveLinks(ctx context.Context, afterEpoch uint32) error {
	chain := a.chain.Get()
	for _, link := range chain.ListLinks(afterEpoch) {
		err := a.readLink(ctx, link.Epoch(), func(stored *epoch.Link) error {
			if stored.Hash() != link.Hash() {
				return fmt.Errorf("it holds link %s, expected %s", stored.Hash(), link.Hash())
			}
			previous, _ := chain.GetNetwork(link.Epoch() - 1)
			_, err := epoch.VerifySummary(previous, stored.Summary())
			return err
		})
		if isAbsent(err) || errors.Is(err, ErrCorrupt) {
			err = a.store.WriteObject(ctx, a.formatLinkKey(link.Epoch()), link.Encode())
		}
		if err != nil {
			return fmt.Errorf("store the link to epoch %d: %w", link.Epoch(), err)
		}
	}
	a.savedEpoch.Store(chain.Latest().Epoch)
	return nil
}

// findHeaderNetwork is epoch.Chain.GetHeaderNetwork after LoadLinks, if h needs that.
func (a *Archive) findHeaderNetwork(ctx context.Context, h header.Header) (*roster.Network, error) {
	if h.Epoch > a.chain.Get().Latest().Epoch {
		if err := a.LoadLinks(ctx); err != nil && h.Epoch > a.chain.Get().Latest().Epoch {
			return nil, err
		}
	}
	return a.chain.Get().GetHeaderNetwork(h)
}
