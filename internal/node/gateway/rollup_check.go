package gateway

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/retrieval"
)

// errUnconfirmedRollup selects status 503.
var errUnconfirmedRollup = errors.New("no valid commitment of version 2 or 3 was read yet; " +
	"correct the file, or put the rollup's validity hash into op-node's URL")

// confirmRollup returns nil if an invalid commitment may be discarded for a client without the validity hash. Servers
// confirm only that the file is theirs. That it is the rollup's shows when a commitment of version 2 or 3 yields a block,
// which has not happened at this gateway, but may have at another one of its archive.
func (h *handler) confirmRollup(ctx context.Context, commitment []byte) error {
	id, isLegacy := altda.DecodeLegacy(commitment)
	if !isLegacy && !altda.IsWellFormed(commitment) {
		return nil
	}
	maxRecordedHeight := uint64(math.MaxUint64)
	if isLegacy {
		maxRecordedHeight = id.Height // legacy_commitments may omit it by mistake, unless the rollup used version 2 by then.
		switch _, err := h.source.findEntry(ctx, id); {
		case err == nil:
		case !errors.Is(err, retrieval.ErrNotFound):
			return err
		default:
			if isAbsent, _ := h.rosterCheck.isAbsentWithinRetention(ctx, id); isAbsent {
				return nil
			}
		}
	}
	if recordedHeight := h.source.readRollupRecord(ctx); recordedHeight != 0 && recordedHeight <= maxRecordedHeight {
		return nil
	}
	if h.rosterCheck.loadLocalRecord(ctx) { // The read at the start may have failed.
		return nil
	}
	return errUnconfirmedRollup
}

// isAbsentWithinRetention reports whether servers lack the block of id, and have not pruned its height.
func (c *rosterCheck) isAbsentWithinRetention(ctx context.Context, id altda.BlockID) (bool, error) {
	if id.Height == 0 {
		return true, nil
	}
	entry, err := c.fetcher.FindByHeight(ctx, id.Height)
	if errors.Is(err, retrieval.ErrNotFound) {
		return !errors.Is(err, retrieval.ErrPruned), nil
	}
	return err == nil && entry.Header.Hash() != id.Hash, err
}

// recordServedBlock runs before the reply, so that the record covers a crash directly after it.
func (h *handler) recordServedBlock(ctx context.Context, id altda.BlockID) {
	isFirst := h.rosterCheck.servedBlock.Swap(&id) == nil
	if _, isFromServers := h.source.(networkSource); isFromServers {
		h.rosterCheck.setConfirmedHeight(id.Height)
	} else if isFirst { // Later reads from the archive do not wait for servers, which may be down.
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		h.rosterCheck.confirmServedBlock(ctx)
	}
}

// confirmServedBlock reports whether the servers have held a block that a client has read. An archived block alone
// does not confirm the keys, because after one key is replaced the certificates without its vote still verify.
func (c *rosterCheck) confirmServedBlock(ctx context.Context) bool {
	if id := c.servedBlock.Load(); id != nil && c.confirmedHeight.Load() == 0 {
		if isAbsent, err := c.isAbsentWithinRetention(ctx, *id); err == nil && !isAbsent {
			c.setConfirmedHeight(id.Height)
		}
	}
	return c.confirmedHeight.Load() != 0
}

func (c *rosterCheck) setConfirmedHeight(height uint64) {
	if c.confirmedHeight.CompareAndSwap(0, height) {
		c.saveLocalRecord()
	}
}
