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

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"github.com/baltra/dasnet/internal/node/gateway"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/node/producer/packer"
	"github.com/baltra/dasnet/internal/node/producer/sequencer"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/service"
)

// Config holds the parts of the producer that the routes use.
type Config struct {
	Access    *Access
	Sequencer *sequencer.Sequencer
	Packer    *packer.Packer
	Log       *blocklog.Log
	Fetcher   *retrieval.ChainFetcher
	// Reads serves the routes of package gateway.
	Reads          http.Handler
	CertifyTimeout time.Duration
}

type server struct {
	host           *service.Host
	access         *Access
	sequencer      *sequencer.Sequencer
	packer         *packer.Packer
	log            *blocklog.Log
	fetcher        *retrieval.ChainFetcher
	certifyTimeout time.Duration

	arrivals              arrivalLog
	jointPolls            singleflight.Group
	blobCounts, blobBytes *prometheus.CounterVec
}

// handlerFunc writes a successful reply itself. With an error it writes nothing, and returns
// the block or the blob that the error is about, if any. caller is nil for the operator.
type handlerFunc func(writer http.ResponseWriter, request *http.Request, caller *tenant) (packer.Receipt, error)

// RegisterRoutes adds the producer's routes to host.Mux.
func RegisterRoutes(host *service.Host, config Config) {
	newCounters := func(name, help string) *prometheus.CounterVec {
		return prometheus.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"tenant"})
	}
	s := &server{
		host: host, access: config.Access, sequencer: config.Sequencer, packer: config.Packer, log: config.Log, fetcher: config.Fetcher,
		certifyTimeout: config.CertifyTimeout,
		blobCounts:     newCounters("dasnet_producer_blobs_total", "Accepted blobs, by tenant. The operator has no name."),
		blobBytes:      newCounters("dasnet_producer_blob_bytes_total", "Bytes of the accepted blobs, by tenant."),
	}
	host.Metrics.MustRegister(s.blobCounts, s.blobBytes)
	for _, class := range errorClasses {
		if class.hasAlert {
			host.InitializeDropCount(class.getDropReason())
		}
	}
	handleRead := func(writer http.ResponseWriter, request *http.Request, _ *tenant) (packer.Receipt, error) {
		config.Reads.ServeHTTP(writer, request)
		return packer.Receipt{}, nil
	}
	for pattern, handler := range map[string]handlerFunc{
		"POST /v1/blocks":            s.handleSubmit,
		"POST /v1/blobs/{namespace}": s.handleBlob,
		"GET /v1/blocks/{height}":    s.handleStatus,
		"POST /put":                  s.handlePut,
		"POST /put/{$}":              s.handlePut,
		"POST /put/{commitment}": func(http.ResponseWriter, *http.Request, *tenant) (packer.Receipt, error) {
			return packer.Receipt{}, fmt.Errorf("%w: precomputed commitments are not supported; use generic commitments (--altda.da-service)", errInvalid)
		},
		gateway.Route:      handleRead,
		gateway.BlobRoute:  handleRead,
		gateway.RangeRoute: handleRead,
		gateway.LinkRoute:  handleRead,
	} {
		host.Mux.Handle(pattern, s.wrapHandler(handler))
	}
	host.Mux.HandleFunc("GET /activez", s.handleActivity)
}

func (s *server) wrapHandler(handler handlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		caller, err := s.access.authorizeRequest(request)
		if err != nil {
			s.writeError(writer, request, packer.Receipt{}, err)
			return
		}
		if receipt, err := handler(writer, request, caller); err != nil {
			discardRefusedBody(writer, request, err)
			s.writeError(writer, request, receipt, err)
		}
	}
}

func (s *server) handleSubmit(writer http.ResponseWriter, request *http.Request, caller *tenant) (packer.Receipt, error) {
	if caller != nil {
		return packer.Receipt{}, fmt.Errorf("%w: tenant %q may submit only blobs, with POST /v1/blobs/%s", errNotPermitted, caller.Name, caller.Namespaces[0])
	}
	receipt, err := s.submitRequest(writer, request, nil)
	if err == nil {
		service.WriteJSON(writer, http.StatusOK, receipt)
	}
	return receipt, err
}

// submitRequest submits the body as a raw block.
func (s *server) submitRequest(writer http.ResponseWriter, request *http.Request, prepareReply func(context.Context, header.Header) error) (packer.Receipt, error) {
	key, err := parseIdempotencyKey(request.Header, func(key header.KeyDigest) bool { return s.log.FindByKey(key) != nil })
	if err != nil {
		return packer.Receipt{}, err
	}
	arrivedAt := time.Now()
	block, err := s.sequencer.Submit(request.Context(), sequencer.Submission{Source: getSource(writer, request), Key: key, PrepareReply: prepareReply})
	if block == nil {
		return packer.Receipt{}, err
	}
	s.recordBlock(writer, block, arrivedAt)
	return packer.Receipt{ID: block.ID}, err
}

// recordBlock notes the arrival of a submission that has a block, and adds the block's header to the reply.
func (s *server) recordBlock(writer http.ResponseWriter, block *blocklog.Block, arrivedAt time.Time) {
	s.arrivals.recordArrival(block.ID, arrivedAt)
	// Before its certificate, the header may be that of a superseded process at a used height.
	if current := s.log.GetSnapshot(block); current.Certificate != nil {
		writer.Header().Set("Dasnet-Header", hex.EncodeToString(current.Header.Append(nil)))
	}
}

// handleStatus asks the servers even for a pending block, because another process may have certified its height.
func (s *server) handleStatus(writer http.ResponseWriter, request *http.Request, _ *tenant) (packer.Receipt, error) {
	height, err := strconv.ParseUint(request.PathValue("height"), 10, 64)
	if err != nil || height == 0 {
		return packer.Receipt{}, fmt.Errorf("%w: height %.40q is not a positive integer", errInvalid, request.PathValue("height"))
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
		return packer.Receipt{}, nil
	}
	for _, block := range pending {
		if block.Height == height && (errors.Is(err, retrieval.ErrNotCertified) || errors.Is(err, retrieval.ErrNotFound)) {
			service.WriteJSON(writer, http.StatusOK, status{ID: block.ID})
			return packer.Receipt{}, nil
		}
	}
	if errors.Is(err, retrieval.ErrNotFound) {
		err = fmt.Errorf("%w: %w", errNotFound, err)
	}
	return packer.Receipt{}, err
}
