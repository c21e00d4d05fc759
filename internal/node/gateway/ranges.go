package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/baltra/dasnet/internal/protocol/rangeproof"
)

// RangeRoute is the http.ServeMux pattern that serves the proof of a byte range.
const RangeRoute = "GET /v1/blocks/{height}/range"

// serveRange answers RangeRoute.
func (h *handler) serveRange(writer http.ResponseWriter, request *http.Request) {
	h.writeReadError(writer, h.sendRangeProof(writer, request))
}

func parseByteCount(name, text string) (int, error) {
	count, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, fmt.Errorf("%s is %.40q, expected a number of bytes", name, text)
	}
	return int(count), nil
}

// sendRangeProof writes nothing if it returns an error.
func (h *handler) sendRangeProof(writer http.ResponseWriter, request *http.Request) error {
	ctx, query := request.Context(), request.URL.Query()
	selector, selectorErr := parseBlockSelector(request, "offset", "length")
	offset, offsetErr := parseByteCount("offset", cmp.Or(query.Get("offset"), "0"))
	length, lengthErr := parseByteCount("length", query.Get("length"))
	if err := errors.Join(selectorErr, offsetErr, lengthErr); err != nil {
		return fmt.Errorf("%w: %w", errMalformedRequest, err)
	}
	entry, err := h.findSelectedEntry(ctx, selector)
	if err != nil {
		return err
	}
	if _, err := rangeproof.FindCells(entry.Header.Commitment.Geometry(), offset, length); err != nil {
		return fmt.Errorf("%w: %w", errMalformedRequest, err)
	}
	key := deriveCacheKey("proof", entry.Header.Hash(), offset, length)
	reply, err := h.replies.loadReply(ctx, key, length, func() ([]byte, error) {
		return h.cache.getBlock(ctx, key, func() ([]byte, error) {
			cells, err := h.proveRange(ctx, entry, offset, length)
			return rangeproof.Proof{Header: entry.Header, Certificate: entry.Certificate, Offset: offset, Length: length, Cells: cells}.Encode(), err
		})
	})
	if err != nil {
		return err
	}
	setBlockHeaders(writer.Header())
	h.sendReply(ctx, writer, reply)
	return nil
}
