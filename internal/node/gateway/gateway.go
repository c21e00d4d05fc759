// Package gateway serves the read side of the OP Stack Alt-DA protocol over
// HTTP. It verifies every block, because the OP Stack's client does not.
package gateway

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/service"
)

const (
	// Route is the http.ServeMux pattern that serves Alt-DA commitments.
	Route       = routePrefix + "{commitment}"
	routePrefix = "GET /get/"
)

const (
	// maxRequestCount bounds the requests whose block is not yet rebuilt.
	maxRequestCount = 256
	// maxDecodingBytes bounds the total length of the blocks being rebuilt.
	maxDecodingBytes = budget.FetchSize
	// maxBufferedBytes bounds the distinct replies that are being loaded or sent.
	maxBufferedBytes = budget.GatewayReplySize
	// queueTimeout bounds each wait for memory. The read itself continues while it makes progress.
	queueTimeout = 30 * time.Second
)

// errNotHexadecimal is an error of the HTTP client, which no transaction on the base chain can cause.
var errNotHexadecimal = errors.New("commitment is not hexadecimal")

var errTooManyReads = fmt.Errorf("overloaded: %d reads are in progress", maxRequestCount)

// HandlerConfig holds the inputs of NewHandler.
type HandlerConfig struct {
	// Network is the root epoch of Fetcher.Chain.
	Network *roster.Network
	Fetcher *retrieval.ChainFetcher
	Logger  *slog.Logger
	// LegacyCommitmentsFile is the path of the list that Network pins, if any.
	LegacyCommitmentsFile string
	// RollupRecordFile, if not empty, is the path of this process's archive.RollupRecord.
	RollupRecordFile string
	OtherLayers      OtherLayers
	// IsPasswordToken means that the Basic password authenticates the client, and is no validity hash.
	IsPasswordToken bool

	source      blockSource  // nil selects Fetcher alone
	rosterCheck *rosterCheck // likewise
	cacheBytes  int          // with 0, reads only share the loads that are running
}

type handler struct {
	HandlerConfig
	countDrop                  func(reason string)
	legacyList                 altda.LegacyList
	validityHash               string // empty for a network file of version 3
	invalidCount               prometheus.Counter
	requests, decodingBytes    *semaphore.Weighted
	forwardedRequests, lookups *semaphore.Weighted
	head                       *headTracker
	proxyErrorLog              *log.Logger
	replies                    *replyTable
	cache                      *blockCache
}

// NewHandler returns the handler of Route, BlobRoute, RangeRoute and LinkRoute, which the caller adds to server under these patterns.
func NewHandler(server *service.HTTPServer, config HandlerConfig) (http.Handler, error) {
	h, err := newHandler(config, server.CountDrop)
	if err != nil {
		return nil, err
	}
	// A batcher can post megabytes as a commitment, and op-node would retry a 431 forever.
	server.TruncateRequestTargets(routePrefix, len("0x")+2*(max(altda.MaxSize, maxForwardedSize)+1))
	server.AddTask(func(ctx context.Context) {
		timing.RunPeriodically(ctx, retryInterval, func() {
			h.cache.evictExpired()
			h.rosterCheck.confirmServedBlock(ctx)
			h.rosterCheck.saveLocalRecord()
		})
	})
	durations := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "dasnet_gateway_request_duration_seconds", Help: "Duration of Alt-DA reads by HTTP status.",
	}, []string{"code"})
	server.Metrics.MustRegister(durations, h.invalidCount)
	routes := map[string]http.Handler{
		Route: promhttp.InstrumentHandlerDuration(durations, h), BlobRoute: http.HandlerFunc(h.serveBlobs), LinkRoute: http.HandlerFunc(h.serveLink),
		RangeRoute: http.HandlerFunc(h.serveRange),
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		routes[request.Pattern].ServeHTTP(writer, request)
	}), nil
}

func newHandler(config HandlerConfig, countDrop func(reason string)) (*handler, error) {
	legacyList, err := altda.LoadLegacyList(config.Network, config.LegacyCommitmentsFile)
	if err != nil {
		return nil, err
	}
	if config.source == nil {
		config.source = networkSource{config.Fetcher}
	}
	if config.rosterCheck == nil {
		config.rosterCheck = &rosterCheck{fetcher: config.Fetcher}
	}
	config.rosterCheck.openRollupRecordFile(config)
	validityHash, _ := altda.ComputeValidityHash(config.Network)
	if legacyList == nil {
		config.Logger.Warn("the network file does not set legacy_commitments, so an invalid 43-byte commitment can halt a rollup")
	}
	return &handler{
		HandlerConfig: config,
		countDrop:     countDrop,
		legacyList:    legacyList,
		validityHash:  validityHash,
		invalidCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "dasnet_gateway_invalid_commitments_total", Help: "Alt-DA reads answered with an empty payload.",
		}),
		requests:          semaphore.NewWeighted(maxRequestCount),
		lookups:           semaphore.NewWeighted(maxRequestCount),
		forwardedRequests: semaphore.NewWeighted(maxRequestCount),
		proxyErrorLog:     service.NewHTTPErrorLog(config.Logger),
		decodingBytes:     semaphore.NewWeighted(maxDecodingBytes),
		cache:             newBlockCache(config.cacheBytes),
		replies:           newReplyTable(maxBufferedBytes),
		head:              newHeadTracker(config.Fetcher),
	}, nil
}

// WriteEmptyReply sends a reply without a body, with reason in its Dasnet-Error header. The OP
// Stack's client does not close the body of an error reply, so each would leak a connection.
func WriteEmptyReply(writer http.ResponseWriter, statusCode int, reason error) {
	const maxReasonLength = 1024
	text := strings.Map(func(character rune) rune {
		if character < ' ' || character > '~' {
			return '?'
		}
		return character
	}, reason.Error())
	writer.Header().Set("Dasnet-Error", text[:min(len(text), maxReasonLength)])
	writer.Header().Set("Content-Length", "0")
	writer.WriteHeader(statusCode)
}

// ServeHTTP gives each commitment only one answer other than 503. No status makes op-node skip a
// commitment, but it discards an empty payload, and no block is empty.
func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Connection", "close") // Only a connection's first target may have any length.
	switch err := h.sendBlock(writer, request); {
	case errors.Is(err, altda.ErrInvalid):
		h.invalidCount.Inc()
		h.Logger.Warn("answered with an empty payload", "error", err)
		WriteEmptyReply(writer, http.StatusOK, err)
	case errors.Is(err, errNotHexadecimal):
		h.countDrop("malformed_request")
		WriteEmptyReply(writer, http.StatusBadRequest, err)
	case err != nil:
		h.countDrop("read_unavailable")
		writer.Header().Set("Retry-After", "1")
		WriteEmptyReply(writer, http.StatusServiceUnavailable, err)
	}
}

// sendBlock writes nothing if it returns an error.
func (h *handler) sendBlock(writer http.ResponseWriter, request *http.Request) error {
	ctx := request.Context()
	claim, err := h.readClaim(request)
	if err != nil {
		return err
	}
	commitment, err := hex.DecodeString(strings.TrimPrefix(request.PathValue("commitment"), "0x"))
	if err != nil {
		return fmt.Errorf("%w: %w", errNotHexadecimal, err)
	}
	if layer, isOther := findOtherLayer(commitment); isOther && (h.OtherLayers.Servers[layer] != nil || !h.OtherLayers.IsDiscarded) {
		return h.forwardRequest(writer, request, layer, len(commitment))
	}
	reference, err := h.verifyCommitment(ctx, commitment)
	switch {
	case errors.Is(err, altda.ErrInvalid) && claim != claimValidityHash:
		if cause := h.confirmInvalidity(ctx, commitment, claim); cause != nil { // Operators check a legacy list by this text.
			err = fmt.Errorf("the commitment is invalid under this network file but may be valid under another: %w", cause)
		}
	case errors.Is(err, altda.ErrEarlierEpoch) && claim == claimValidityHash: // The hash binds the rollup to its root epoch.
		err = fmt.Errorf("%w: %w", altda.ErrInvalid, err)
	}
	if err != nil {
		return err
	}
	reply, err := h.loadCommittedBytes(ctx, reference)
	if err != nil {
		return err
	}
	if reference.entry.IsCertified() {
		h.recordServedBlock(ctx, altda.GetBlockID(reference.entry.Header))
	}
	setBlockHeaders(writer.Header())
	h.sendReply(ctx, writer, reply)
	return nil
}

func setBlockHeaders(fields http.Header) {
	fields.Set("Content-Type", "application/octet-stream")
	fields.Set("X-Content-Type-Options", "nosniff")
}

func (h *handler) loadCommittedBytes(ctx context.Context, reference blockReference) (*sharedReply, error) {
	if !h.requests.TryAcquire(1) {
		return nil, errTooManyReads
	}
	defer h.requests.Release(1)
	entry := reference.entry
	if !entry.IsCertified() {
		var err error
		if entry, err = h.source.findEntry(ctx, reference.legacyID); err != nil {
			return nil, err
		}
	}
	blockLength := entry.Header.Commitment.BlockLength
	length := cmp.Or(reference.length, blockLength)
	return h.replies.loadReply(ctx, deriveCacheKey("range", entry.Header.Hash(), reference.offset, length), length, func() ([]byte, error) {
		if length < blockLength {
			return h.readRange(ctx, entry, reference.offset, length)
		}
		block, err := h.getBlock(ctx, entry)
		return block.getData(), err
	})
}

func (h *handler) getBlock(ctx context.Context, entry retrieval.Entry) (verifiedBlock, error) {
	encoded, err := h.cache.getBlock(ctx, entry.Header.Hash(), func() ([]byte, error) { return h.loadBlock(ctx, entry) })
	return verifiedBlock{entry.Header.Commitment.Geometry(), encoded}, err
}

// loadBlock returns verifiedBlock.encoded.
func (h *handler) loadBlock(ctx context.Context, entry retrieval.Entry) ([]byte, error) {
	length := entry.Header.Commitment.BlockLength
	// The lease may have been granted just before its timeout, at the cost of another transfer.
	decodingCtx, cancelDecoding := context.WithTimeout(ctx, queueTimeout)
	defer cancelDecoding()
	if err := h.decodingBytes.Acquire(decodingCtx, int64(length)); err != nil {
		return nil, fmt.Errorf("overloaded: wait for decoding memory: %w", err)
	}
	defer h.decodingBytes.Release(int64(length))
	return h.source.readBlock(ctx, entry)
}

// blockReference is a commitment that is not invalid. It has either entry and a range, or legacyID.
type blockReference struct {
	entry          retrieval.Entry
	offset, length int
	legacyID       altda.BlockID
}

// verifyCommitment contacts servers only for a commitment of an unknown epoch.
func (h *handler) verifyCommitment(ctx context.Context, commitment []byte) (blockReference, error) {
	if id, isLegacy := altda.DecodeLegacy(commitment); isLegacy {
		return blockReference{legacyID: id}, h.legacyList.Check(id)
	}
	_, err := altda.Verify(h.Fetcher.Chain.Get(), commitment)
	if errors.Is(err, epoch.ErrUnknownEpoch) {
		err = h.verifyUnknownEpoch(ctx, commitment)
	}
	if err != nil {
		return blockReference{}, err
	}
	decoded, err := altda.Decode(commitment)
	return blockReference{entry: retrieval.Entry{Header: decoded.Header, Certificate: decoded.Certificate}, offset: decoded.Offset, length: decoded.Length}, err
}
