// Package gateway serves the read side of the OP Stack Alt-DA protocol over
// HTTP. It verifies every block, because the OP Stack's client does not.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
)

// Route is the http.ServeMux pattern for the result of NewHandler.
const Route = "GET /get/{commitment}"

const (
	// maxRequestCount bounds the requests whose block is not yet rebuilt.
	maxRequestCount = 256
	// maxDecodingBytes bounds the total length of the blocks being rebuilt.
	// Rebuilding takes about six times a block's length in memory.
	maxDecodingBytes = square.MaxBlockLength
	// maxBufferedBytes also covers rebuilt blocks that are being sent.
	maxBufferedBytes = 8 * square.MaxBlockLength
	// queueTimeout bounds the wait for memory. The read itself continues while it makes progress.
	queueTimeout = 30 * time.Second
)

// errAbsent is the only error answered with 404, which is fatal to an OP node
// if it lasts.
var errAbsent = errors.New("commitment refers to no retained block")

type handler struct {
	fetcher                 *retrieval.Fetcher
	requests, decodingBytes *semaphore.Weighted
	bufferedBytes           *service.Budget
}

// NewHandler returns the handler of Route, which reads through fetcher.
func NewHandler(fetcher *retrieval.Fetcher, metrics prometheus.Registerer) http.Handler {
	durations := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "dasnet_gateway_request_duration_seconds", Help: "Duration of Alt-DA reads by HTTP status.",
	}, []string{"code"})
	metrics.MustRegister(durations)
	// An alert sees the first 404 only as an increase from an existing sample.
	durations.WithLabelValues(strconv.Itoa(http.StatusNotFound))
	return promhttp.InstrumentHandlerDuration(durations, newHandler(fetcher))
}

func newHandler(fetcher *retrieval.Fetcher) *handler {
	return &handler{
		fetcher:       fetcher,
		requests:      semaphore.NewWeighted(maxRequestCount),
		decodingBytes: semaphore.NewWeighted(maxDecodingBytes),
		bufferedBytes: service.NewBudget(maxBufferedBytes),
	}
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	commitment, err := parseCommitment(request.PathValue("commitment"))
	if err != nil {
		http.Error(writer, "invalid commitment: "+err.Error(), http.StatusBadRequest)
		return
	}
	switch err := h.sendBlock(request.Context(), writer, commitment); {
	case errors.Is(err, errAbsent):
		http.Error(writer, err.Error(), http.StatusNotFound)
	case err != nil:
		writer.Header().Set("Retry-After", "1")
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	}
}

// sendBlock writes nothing if it returns an error.
func (h *handler) sendBlock(ctx context.Context, writer http.ResponseWriter, commitment Commitment) error {
	lease := h.bufferedBytes.NewLease()
	defer lease.Release()
	block, err := h.readBlock(ctx, commitment, lease)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Content-Length", strconv.Itoa(len(block)))
	transfer := lease.StartTransfer(http.NewResponseController(writer).SetWriteDeadline)
	for chunk := range slices.Chunk(block, service.ProgressUnit) {
		if _, err := writer.Write(chunk); err != nil {
			break
		}
		transfer.RecordProgress(len(chunk))
	}
	_ = transfer.Finish() // The client detects a failed write from Content-Length.
	return nil
}

// readBlock grows lease to the length of the block.
func (h *handler) readBlock(ctx context.Context, commitment Commitment, lease *service.Lease) ([]byte, error) {
	if !h.requests.TryAcquire(1) {
		return nil, fmt.Errorf("overloaded: %d reads are in progress", maxRequestCount)
	}
	defer h.requests.Release(1)
	certified, err := h.findHeader(ctx, commitment)
	if err != nil {
		return nil, err
	}
	length := certified.Commitment.BlockLength
	queueCtx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	if err := lease.Resize(queueCtx, length); err != nil {
		return nil, fmt.Errorf("overloaded: wait for buffer memory: %w", err)
	}
	if err := h.decodingBytes.Acquire(queueCtx, int64(length)); err != nil {
		return nil, fmt.Errorf("overloaded: wait for decoding memory: %w", err)
	}
	defer h.decodingBytes.Release(int64(length))
	return h.fetcher.FetchBlock(ctx, certified)
}

// findHeader returns errAbsent only if the height is pruned, or if a certified header contradicts
// the commitment and both storage nodes and relays deny knowing a matching one. An unknown height
// may be one that storage nodes are recovering.
func (h *handler) findHeader(ctx context.Context, commitment Commitment) (header.Header, error) {
	entry, hashErr := h.fetcher.WithRelayMajority().FindByHash(ctx, commitment.HeaderHash)
	var heightErr error
	if hashErr != nil {
		entry, heightErr = h.fetcher.FindByHeight(ctx, commitment.Height)
	}
	found := Commitment{entry.Header.Height, entry.Header.Hash()}
	switch {
	case errors.Is(heightErr, retrieval.ErrPruned):
		return header.Header{}, fmt.Errorf("%w: %w", errAbsent, heightErr)
	case errors.Is(heightErr, retrieval.ErrNotFound):
		return header.Header{}, fmt.Errorf("storage nodes currently know no header at height %d", commitment.Height)
	case heightErr != nil:
		return header.Header{}, heightErr
	case found == commitment:
		return entry.Header, nil
	case hashErr == nil, errors.Is(hashErr, retrieval.ErrNotFound):
		return header.Header{}, fmt.Errorf("%w: height %d has header %s", errAbsent, found.Height, found.HeaderHash)
	default:
		return header.Header{}, hashErr
	}
}
