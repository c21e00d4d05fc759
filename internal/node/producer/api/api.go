// Package api serves the producer's HTTP routes. docs/rollups.md and docs/op-stack.md describe them.
package api

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/baltra/dasnet/internal/node/gateway"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/node/producer/sequencer"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/service"
)

// Config holds the parts of the producer that the routes use.
type Config struct {
	// Token, if not empty, is required on every route.
	Token     string
	Sequencer *sequencer.Sequencer
	Log       *blocklog.Log
	Fetcher   *retrieval.Fetcher
	// Reads serves gateway.Route.
	Reads http.Handler
}

type server struct {
	runtime   *service.Runtime
	token     string
	sequencer *sequencer.Sequencer
	log       *blocklog.Log
	fetcher   *retrieval.Fetcher
	arrivals  arrivalLog
}

// handlerFunc writes a successful reply itself. With an error it writes nothing,
// and returns the block that the error is about, if any.
type handlerFunc func(http.ResponseWriter, *http.Request) (blocklog.ID, error)

// RegisterRoutes adds the producer's routes to runtime.Mux.
func RegisterRoutes(runtime *service.Runtime, config Config) {
	s := &server{runtime: runtime, token: config.Token, sequencer: config.Sequencer, log: config.Log, fetcher: config.Fetcher}
	for _, class := range errorClasses {
		if class.hasAlert {
			runtime.InitializeDropCount(class.getDropReason())
		}
	}
	for pattern, handler := range map[string]handlerFunc{
		"POST /v1/blocks":         s.handleSubmit,
		"GET /v1/blocks/{height}": s.handleStatus,
		"POST /put":               s.handlePut,
		"POST /put/{$}":           s.handlePut,
		"POST /put/{commitment}": func(http.ResponseWriter, *http.Request) (blocklog.ID, error) {
			return blocklog.ID{}, fmt.Errorf("%w: precomputed commitments are not supported; use generic commitments (--altda.da-service)", errInvalid)
		},
		gateway.Route: func(writer http.ResponseWriter, request *http.Request) (blocklog.ID, error) {
			config.Reads.ServeHTTP(writer, request)
			return blocklog.ID{}, nil
		},
	} {
		runtime.Mux.Handle(pattern, s.wrapHandler(handler))
	}
	runtime.Mux.HandleFunc("GET /activez", s.handleActivity)
}

func (s *server) wrapHandler(handler handlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if err := authorizeRequest(request, s.token); err != nil {
			s.writeError(writer, request, blocklog.ID{}, err)
			return
		}
		if id, err := handler(writer, request); err != nil {
			discardRefusedBody(writer, request, err)
			s.writeError(writer, request, id, err)
		}
	}
}

func (s *server) handleSubmit(writer http.ResponseWriter, request *http.Request) (blocklog.ID, error) {
	id, err := s.submitRequest(writer, request, nil)
	if err == nil {
		service.WriteJSON(writer, http.StatusOK, id)
	}
	return id, err
}

func (s *server) submitRequest(writer http.ResponseWriter, request *http.Request, prepareReply func(context.Context, header.Header) error) (blocklog.ID, error) {
	key, err := parseIdempotencyKey(request.Header, func(key header.KeyDigest) bool { return s.log.FindByKey(key) != nil })
	if err != nil {
		return blocklog.ID{}, err
	}
	arrivedAt := time.Now()
	block, err := s.sequencer.Submit(request.Context(), sequencer.Submission{
		Source: blocklog.Source{Body: request.Body, DeclaredLength: request.ContentLength, SetReadDeadline: http.NewResponseController(writer).SetReadDeadline},
		Key:    key, PrepareReply: prepareReply,
	})
	if block == nil {
		return blocklog.ID{}, err
	}
	s.arrivals.recordArrival(block.ID, arrivedAt)
	// Before its certificate, the header may be that of a superseded process at a used height.
	if current := s.log.GetSnapshot(block); current.Certificate != nil {
		writer.Header().Set("Dasnet-Header", hex.EncodeToString(current.Header.Append(nil)))
	}
	return block.ID, err
}

// handleStatus asks the servers even for a pending block, because another process may have certified its height.
func (s *server) handleStatus(writer http.ResponseWriter, request *http.Request) (blocklog.ID, error) {
	height, err := strconv.ParseUint(request.PathValue("height"), 10, 64)
	if err != nil || height == 0 {
		return blocklog.ID{}, fmt.Errorf("%w: height %.40q is not a positive integer", errInvalid, request.PathValue("height"))
	}
	type status struct {
		blocklog.ID
		Certified   bool      `json:"certified"`
		SubmittedAt time.Time `json:"submitted_at,omitzero"`
	}
	pending := s.log.ListDispersible()
	entry, err := s.fetcher.FindByHeight(request.Context(), height)
	if err == nil {
		id := blocklog.GetID(entry.Header)
		service.WriteJSON(writer, http.StatusOK, status{id, true, s.arrivals.findArrival(id)})
		return id, nil
	}
	for _, block := range pending {
		if block.Height == height && (errors.Is(err, retrieval.ErrNotCertified) || errors.Is(err, retrieval.ErrNotFound)) {
			service.WriteJSON(writer, http.StatusOK, status{ID: block.ID})
			return block.ID, nil
		}
	}
	if errors.Is(err, retrieval.ErrNotFound) {
		err = fmt.Errorf("%w: %w", errNotFound, err)
	}
	return blocklog.ID{}, err
}
