package lightapi

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/light"
)

const (
	// readTimeout bounds the wait for the verdict and the download together.
	readTimeout = 2 * time.Minute
	// maxReadCount bounds the reads in progress, each of which may hold a whole block.
	maxReadCount = 8
)

// readAPI serves bytes of available blocks. Only the operator names the gateway, so no client can make the node contact another host.
type readAPI struct {
	node       *light.Node
	gatewayURL string
	slots      chan struct{}
}

// inclusionReply has Data exactly if it has no Error.
type inclusionReply struct {
	verdictReply
	Offset int    `json:"offset"`
	Length int    `json:"length"`
	Data   []byte `json:"data,omitempty"`
	Error  string `json:"error,omitempty"`
}

func (a readAPI) serveRange(writer http.ResponseWriter, request *http.Request) {
	a.serveRead(writer, request, func(ctx context.Context) (light.Inclusion, error) {
		block, err := parseBlockSelector(request, "offset", "length")
		if err != nil {
			return light.Inclusion{}, err
		}
		if block.hash != nil && *block.hash == (light.Hash{}) { // In a light.Range it would select any header.
			return light.Inclusion{}, errors.New("header_hash is zero, expected the hash of a header")
		}
		offsetText, lengthText := cmp.Or(request.URL.Query().Get("offset"), "0"), request.URL.Query().Get("length")
		offset, offsetErr := strconv.Atoi(offsetText)
		length, lengthErr := strconv.Atoi(lengthText)
		if offsetErr != nil || lengthErr != nil {
			return light.Inclusion{}, fmt.Errorf("offset is %.40q and length is %.40q, expected numbers of bytes", offsetText, lengthText)
		}
		return a.node.ReadRange(ctx, a.gatewayURL, light.Range{Height: block.height, HeaderHash: *cmp.Or(block.hash, new(light.Hash)), Offset: offset, Length: length})
	})
}

func (a readAPI) serveCommitment(writer http.ResponseWriter, request *http.Request) {
	a.serveRead(writer, request, func(ctx context.Context) (light.Inclusion, error) {
		if _, err := service.ParseQuery(request); err != nil {
			return light.Inclusion{}, err
		}
		commitment, err := hex.DecodeString(strings.TrimPrefix(request.PathValue("commitment"), "0x"))
		if err != nil {
			return light.Inclusion{}, fmt.Errorf("commitment is not hexadecimal: %w", err)
		}
		return a.node.ReadCommitment(ctx, a.gatewayURL, commitment)
	})
}

func (a readAPI) serveRead(writer http.ResponseWriter, request *http.Request, read func(context.Context) (light.Inclusion, error)) {
	if a.gatewayURL == "" {
		service.WriteError(writer, http.StatusNotImplemented, errors.New("reads need a node that was started with --gateway URL"))
		return
	}
	select {
	case a.slots <- struct{}{}:
		defer func() { <-a.slots }()
	default:
		writer.Header().Set("Retry-After", "1")
		service.WriteError(writer, http.StatusServiceUnavailable, fmt.Errorf("overloaded: %d reads are in progress", maxReadCount))
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), readTimeout)
	defer cancel()
	inclusion, err := read(ctx)
	reply := inclusionReply{verdictReply: newVerdictReply(inclusion.Verdict), Offset: inclusion.Offset, Length: len(inclusion.Data), Data: inclusion.Data}
	if err != nil {
		reply.Error = err.Error()
	}
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(readTimeout))
	service.WriteJSON(writer, selectStatusCode(err), reply)
}

func selectStatusCode(err error) int {
	switch {
	case err == nil:
		return http.StatusOK
	case errors.Is(err, light.ErrGateway):
		return http.StatusBadGateway
	case errors.Is(err, light.ErrRejected), errors.Is(err, light.ErrInvalidCommitment):
		return http.StatusUnprocessableEntity
	case errors.Is(err, light.ErrPruned):
		return http.StatusGone
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled), errors.Is(err, light.ErrClosed):
		return http.StatusServiceUnavailable
	}
	return http.StatusBadRequest
}
