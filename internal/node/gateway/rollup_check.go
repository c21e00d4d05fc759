package gateway

import (
	"context"
	"errors"

	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/retrieval"
)

// errUnconfirmedRollup selects status 503.
var errUnconfirmedRollup = errors.New("the commitment is invalid under this network file but may be valid under another, " +
	"and no valid commitment was read yet; correct the file, or put the rollup's validity hash into op-node's URL")

// confirmRollup returns nil if an invalid commitment may be discarded for a client without the validity hash. Servers
// confirm only that the file is theirs. That it is the rollup's shows when a commitment of version 2 yields a block.
func (h *handler) confirmRollup(ctx context.Context, commitment []byte) error {
	id, isLegacy := altda.DecodeLegacy(commitment)
	claimed, isWellFormed := altda.DecodeUnverified(commitment)
	if !isLegacy && !isWellFormed {
		return nil
	}
	if isWellFormed {
		id = altda.GetBlockID(claimed)
	}
	_, err := h.source.findEntry(ctx, id)
	switch {
	case err == nil && isLegacy: // legacy_commitments may omit it by mistake.
		return errUnconfirmedRollup
	case err == nil: // These keys certified the header, so only the commitment's certificate is wrong.
		return nil
	case isLegacy && h.isAbsentWithinRetention(ctx, id), h.source.hasRollupRecord(ctx):
		return nil
	}
	return errUnconfirmedRollup
}

// isAbsentWithinRetention reports whether servers lack the block of id, and have not pruned its height.
func (h *handler) isAbsentWithinRetention(ctx context.Context, id altda.BlockID) bool {
	entry, err := h.Fetcher.FindByHeight(ctx, id.Height)
	if err == nil {
		return entry.Header.Hash() != id.Hash
	}
	return id.Height == 0 || errors.Is(err, retrieval.ErrNotFound) && !errors.Is(err, retrieval.ErrPruned)
}

func (networkSource) hasRollupRecord(context.Context) bool { return false }

func (s *archiveSource) hasRollupRecord(ctx context.Context) bool {
	hasRecord, _ := readWithTimeout(ctx, s, func(ctx context.Context) (bool, error) { return s.archive.HasRollupRecord(ctx), nil })
	return hasRecord
}

// recordRollup makes the first read of a valid commitment outlast a restart, after which op-node may ask only for an invalid one.
func (s *archiveSource) recordRollup(ctx context.Context) {
	s.retryWrite(ctx, s.rosterCheck.hasServedBlock.Load, s.archive.WriteRollupRecord)
}
