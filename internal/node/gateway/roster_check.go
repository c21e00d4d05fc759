package gateway

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/store/archive"
)

// rosterCheck records whether a server or the archive has confirmed the keys of the network file. Under
// other keys a valid commitment fails verification, and op-node would derive another chain without it.
type rosterCheck struct {
	fetcher     *retrieval.ChainFetcher
	isConfirmed atomic.Bool
	// servedBlock is the last block that a commitment of version 2 or 3 has yielded.
	servedBlock atomic.Pointer[altda.BlockID]
	// confirmedHeight is that of the first servedBlock that the servers hold or have pruned, or 0. See confirmRollup.
	confirmedHeight atomic.Uint64
	// record, if not nil, stores confirmedHeight for the next run.
	record *localRecord
}

// confirmRoster relies on the handshake, which fails unless the server has the same keys.
func (c *rosterCheck) confirmRoster(ctx context.Context) error {
	if c.isConfirmed.Load() {
		return nil
	}
	if err := c.fetcher.CheckConnectivity(ctx); err != nil {
		return fmt.Errorf("no server or archive has confirmed the keys of the network file: %w", err)
	}
	c.isConfirmed.Store(true)
	return nil
}

// confirmInvalidity returns an error that selects status 503 if commitment may be invalid only because the network file is wrong.
func (h *handler) confirmInvalidity(ctx context.Context, commitment []byte, claim clientClaim) error {
	if claim == claimUnrecognized {
		return errUnrecognizedCredentials
	}
	if h.rosterCheck.isConfirmed.Load() && h.rosterCheck.confirmedHeight.Load() != 0 {
		return nil
	}
	if !h.requests.TryAcquire(1) {
		return errTooManyReads
	}
	defer h.requests.Release(1)
	if err := h.rosterCheck.confirmRoster(ctx); err != nil || h.rosterCheck.confirmServedBlock(ctx) {
		return err
	}
	return h.confirmRollup(ctx, commitment)
}

// checkArchiveRoster fails if the archive was filled under other keys or legacy commitments. Unlike the
// servers, it remembers those after operators have replaced them everywhere.
func (s *archiveSource) checkArchiveRoster(ctx context.Context) (isRecorded bool, err error) {
	isRecorded, err = s.archive.CheckRoster(ctx)
	switch {
	case errors.Is(err, roster.ErrMismatch):
		return false, fmt.Errorf("%w; valid commitments could be discarded, so restore the previous network file, "+
			"or delete that object if the local file has the rollup's published validity hash", err)
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, archive.ErrCorrupt):
		return false, nil
	case errors.Is(err, archive.ErrAbsentOrForbidden): // Reading the progress then checks the credentials.
		s.config.Logger.Warn("the archive cannot confirm the network file; grant s3:ListBucket and run a writing gateway", "error", err)
		return false, nil
	case err == nil:
		s.rosterCheck.isConfirmed.Store(true)
	}
	return isRecorded, err
}

// recordRoster writes the roster to the archive once it is confirmed, so a start with wrong keys leaves no trace.
func (s *archiveSource) recordRoster(ctx context.Context) {
	s.retryWrite(ctx, func() bool { return s.rosterCheck.confirmRoster(ctx) == nil }, s.archive.WriteRoster)
}

// retryWrite waits until isDue holds and write has succeeded, or until ctx ends.
func (s *archiveSource) retryWrite(ctx context.Context, isDue func() bool, write func(context.Context) error) {
	tryRecord := func() bool {
		if !isDue() {
			return false
		}
		writeCtx, cancel := context.WithTimeout(ctx, archiveTimeout)
		defer cancel()
		err := archive.Retry(writeCtx, archive.RetryTimeout, func() error { return write(writeCtx) })
		s.reporter.ReportError(err)
		return err == nil
	}
	for !tryRecord() {
		if !timing.Sleep(ctx, retryInterval) {
			return
		}
	}
}
