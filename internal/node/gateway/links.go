package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/store/archive"
)

// LinkRoute is the http.ServeMux pattern that serves the encoded link to an epoch.
const LinkRoute = "GET /v1/links/{epoch}"

// serveLink answers LinkRoute. The gateway knows the link of every block that it has served.
func (h *handler) serveLink(writer http.ResponseWriter, request *http.Request) {
	epochNumber, err := strconv.ParseUint(request.PathValue("epoch"), 10, 32)
	if err != nil || epochNumber == 0 {
		h.writeReadError(writer, fmt.Errorf("%w: epoch %.40q is not a positive 32-bit integer", errMalformedRequest, request.PathValue("epoch")))
		return
	}
	links := h.Fetcher.Chain.Get().ListLinks(uint32(epochNumber - 1))
	if len(links) == 0 || links[0].Epoch() != uint32(epochNumber) {
		h.writeReadError(writer, fmt.Errorf("%w: no link to epoch %d is known", retrieval.ErrNotFound, epochNumber))
		return
	}
	setBlockHeaders(writer.Header())
	_, _ = writer.Write(links[0].Encode()) // The client detects a truncated link.
}

// verifyUnknownEpoch is altda.Verify after a search for further links.
//
// Invariant: a valid commitment carries an approval by the administrators of each earlier epoch, so no server can make it
// invalid. The validity hash does not cover administrators, so a fresh denial by both quorums of the newest epoch is required too.
func (h *handler) verifyUnknownEpoch(ctx context.Context, commitment []byte) error {
	if !h.requests.TryAcquire(1) {
		return errTooManyReads
	}
	defer h.requests.Release(1)
	h.source.loadLinks(ctx)
	if _, err := altda.Verify(h.Fetcher.Chain.Get(), commitment); !errors.Is(err, epoch.ErrUnknownEpoch) {
		return err
	}
	denied, denialErr := h.Fetcher.ConfirmLatest(ctx)
	_, err := altda.Verify(h.Fetcher.Chain.Get(), commitment)
	decoded, _ := altda.Decode(commitment)
	switch {
	case !errors.Is(err, epoch.ErrUnknownEpoch):
		return err
	case denialErr != nil:
		return fmt.Errorf("%w: %w", err, denialErr)
	case denied.IsSuccessorApproved(decoded.Approvals):
		return fmt.Errorf("%w; its administrators have approved a later one, but its servers have no link: %w", err, retrieval.ErrUnavailable)
	}
	return fmt.Errorf("%w: %w, and the servers of epoch %d deny a later one", altda.ErrInvalid, err, denied.Latest().Epoch)
}

func (networkSource) loadLinks(context.Context) {}

func (s *archiveSource) loadLinks(ctx context.Context) {
	if len(s.config.Network.Administrators.Keys) == 0 {
		return // No link is valid under this file.
	}
	_, err := readWithTimeout(ctx, s, func(ctx context.Context) (struct{}, error) { return struct{}{}, s.archive.LoadLinks(ctx) })
	s.reporter.ReportError(err)
}

// keepLocalLinks loads the links in directory, and stores new ones there until ctx ends. A restarted
// gateway needs them once every server of its network file has left.
func keepLocalLinks(ctx context.Context, directory string, config HandlerConfig, group *sync.WaitGroup) {
	local := archive.New(archive.Directory(directory), config.Fetcher.Chain)
	var warning sync.Once
	reportError := func(err error) {
		if err != nil && ctx.Err() == nil {
			warning.Do(func() {
				config.Logger.Warn("the links cannot be read or stored, so a restart may need an updated network file", "directory", directory, "error", err)
			})
		}
	}
	if len(config.Network.Administrators.Keys) > 0 {
		reportError(local.LoadLinks(ctx))
		group.Go(func() { timing.RunPeriodically(ctx, retryInterval, func() { reportError(local.SaveLinks(ctx)) }) })
	}
}
