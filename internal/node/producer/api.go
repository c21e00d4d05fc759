package producer

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/baltra/dasnet/internal/node/gateway"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/service"
)

// apiError is a class of refusal, with its HTTP status and its metric label.
type apiError struct {
	status          int
	reason, message string
}

func (e *apiError) Error() string { return e.message }

func (e *apiError) getDropReason() string { return "api_" + e.reason }

var (
	errEmpty        = &apiError{http.StatusBadRequest, "empty", "block is empty"}
	errBody         = &apiError{http.StatusBadRequest, "body", "request body ended"}
	errInvalid      = &apiError{http.StatusBadRequest, "invalid", "invalid request"}
	errUnauthorized = &apiError{http.StatusUnauthorized, "unauthorized", "bearer token is missing or wrong"}
	errForbidden    = &apiError{http.StatusForbidden, "forbidden", "request refused"}
	errNotFound     = &apiError{http.StatusNotFound, "not_found", "not found"}
	errTooLarge     = &apiError{http.StatusRequestEntityTooLarge, "too_large", "block is too large"}
	errKeyReused    = &apiError{http.StatusUnprocessableEntity, "key_reused", "Idempotency-Key names another block"}
	errRateLimit    = &apiError{http.StatusServiceUnavailable, "rate_limit", "the network's rate limit is exceeded"}
	errOverloaded   = &apiError{http.StatusServiceUnavailable, "overloaded", "producer is overloaded"}
	errTimeout      = &apiError{http.StatusServiceUnavailable, "timeout", "block was not certified in time"}
	errRelayTimeout = &apiError{http.StatusServiceUnavailable, "relay_timeout", "block got no joint certificate in time"}
	errUnconfirmed  = &apiError{http.StatusServiceUnavailable, "unconfirmed", "block is certified, but too few servers have stored its header"}
	errDisk         = &apiError{http.StatusServiceUnavailable, "disk", "cannot persist the block"}
	errAbandoned    = &apiError{http.StatusServiceUnavailable, "abandoned", "block was abandoned and must be submitted again"}
	errUnavailable  = &apiError{http.StatusServiceUnavailable, "unavailable", "unavailable"}

	errQueued = fmt.Errorf("%w: no height was assigned, because earlier submissions are queued or the producer is starting", errTimeout)
)

// apiHandler writes a successful reply itself. With an error it writes nothing,
// and returns the block that the error is about, if any.
type apiHandler func(http.ResponseWriter, *http.Request) (blockID, error)

func (p *producer) registerRoutes(reads http.Handler) {
	for pattern, handler := range map[string]apiHandler{
		"POST /v1/blocks":         p.handleSubmit,
		"GET /v1/blocks/{height}": p.handleStatus,
		"POST /put":               p.handlePut,
		"POST /put/{$}":           p.handlePut,
		"POST /put/{commitment}": func(http.ResponseWriter, *http.Request) (blockID, error) {
			return blockID{}, fmt.Errorf("%w: precomputed commitments are not supported; use generic commitments (--altda.da-service)", errInvalid)
		},
		gateway.Route: func(writer http.ResponseWriter, request *http.Request) (blockID, error) {
			reads.ServeHTTP(writer, request)
			return blockID{}, nil
		},
	} {
		p.runtime.Mux.Handle(pattern, p.wrapHandler(handler))
	}
}

func (p *producer) wrapHandler(handler apiHandler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if err := authorizeRequest(request, p.options.Token); err != nil {
			p.writeError(writer, request, blockID{}, err)
			return
		}
		if id, err := handler(writer, request); err != nil {
			discardRefusedBody(writer, request, err)
			p.writeError(writer, request, id, err)
		}
	}
}

func (p *producer) handleSubmit(writer http.ResponseWriter, request *http.Request) (blockID, error) {
	id, err := p.submitRequest(writer, request, nil)
	if err == nil {
		service.WriteJSON(writer, http.StatusOK, id)
	}
	return id, err
}

func (p *producer) submitRequest(writer http.ResponseWriter, request *http.Request, prepareReply prepareReplyFunc) (blockID, error) {
	key, err := parseIdempotencyKey(request.Header, p.pending.hasKey)
	if err != nil {
		return blockID{}, err
	}
	arrivedAt := time.Now()
	signed, err := p.submitBlock(request.Context(), submission{
		body:            request.Body,
		declaredLength:  request.ContentLength,
		setReadDeadline: http.NewResponseController(writer).SetReadDeadline,
		key:             key,
		prepareReply:    prepareReply,
	})
	if signed.Height == 0 || errors.Is(err, errAbandoned) {
		return blockID{}, err
	}
	p.arrivals.recordArrival(getBlockID(signed), arrivedAt)
	if signed.Signature != (header.Header{}).Signature {
		writer.Header().Set("Dasnet-Header", hex.EncodeToString(signed.Append(nil)))
	}
	return getBlockID(signed), err
}

func (p *producer) handleStatus(writer http.ResponseWriter, request *http.Request) (blockID, error) {
	height, err := strconv.ParseUint(request.PathValue("height"), 10, 64)
	if err != nil || height == 0 {
		return blockID{}, fmt.Errorf("%w: height %.40q is not a positive integer", errInvalid, request.PathValue("height"))
	}
	type status struct {
		blockID
		Certified   bool      `json:"certified"`
		SubmittedAt time.Time `json:"submitted_at,omitzero"`
	}
	blocks := p.pending.listBlocks()
	index := slices.IndexFunc(blocks, func(block *pendingBlock) bool { return block.file.Height == height })
	var entry retrieval.Entry
	// Another process may have certified the height of a restored or unreserved block.
	if err = retrieval.ErrNotCertified; index < 0 || blocks[index].isRestored || !blocks[index].isReserved.Load() {
		entry, err = p.fetcher.FindByHeight(request.Context(), height)
	}
	if index >= 0 && (errors.Is(err, retrieval.ErrNotCertified) || errors.Is(err, retrieval.ErrNotFound)) {
		service.WriteJSON(writer, http.StatusOK, status{blockID: blocks[index].file.blockID})
		return blocks[index].file.blockID, nil
	}
	if errors.Is(err, retrieval.ErrNotFound) {
		err = fmt.Errorf("%w: %w", errNotFound, err)
	}
	if err == nil {
		id := getBlockID(entry.Header)
		service.WriteJSON(writer, http.StatusOK, status{id, true, p.arrivals.findArrival(id)})
	}
	return blockID{}, err
}

func (p *producer) writeError(writer http.ResponseWriter, request *http.Request, id blockID, err error) {
	class, found := errors.AsType[*apiError](err)
	if !found {
		class = errUnavailable
	}
	p.runtime.CountDrop(class.getDropReason())
	if class == errDisk {
		p.runtime.Logger.Error("refused a submission", "error", err)
	}
	switch class.status {
	case http.StatusServiceUnavailable:
		writer.Header().Set("Retry-After", strconv.Itoa(getRetrySeconds(err)))
	case http.StatusUnauthorized:
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	if isAltDA := !strings.HasPrefix(request.URL.Path, "/v1/"); isAltDA {
		gateway.WriteEmptyReply(writer, class.status, err)
		return
	}
	service.WriteJSON(writer, class.status, struct {
		blockID
		Error string `json:"error"`
	}{id, err.Error()})
}

func getRetrySeconds(err error) int {
	if limited, isLimited := errors.AsType[*rateLimitError](err); isLimited {
		return int(math.Ceil(limited.retryDelay.Seconds()))
	}
	return 1
}
