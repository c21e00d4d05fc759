package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/baltra/dasnet/internal/protocol/blob"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/service"
)

// BlobRoute is the http.ServeMux pattern that serves the blobs of a namespace.
const BlobRoute = "GET /v1/blocks/{height}/blobs/{namespace}"

// blobOverhead bounds what the JSON of a blob has besides its data.
const blobOverhead = 64

// blobContentTypes has the values of the parameter format.
var blobContentTypes = map[string]string{"json": "application/json", "binary": "application/octet-stream"}

var errMalformedRequest = errors.New("invalid request")

// allowAnyOrigin lets the pages of wallets read the replies, which are public and need no credentials.
func allowAnyOrigin(inner http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		inner.ServeHTTP(writer, request)
	})
}

// serveBlobs answers BlobRoute.
func (h *handler) serveBlobs(writer http.ResponseWriter, request *http.Request) {
	h.writeReadError(writer, h.sendBlobs(writer, request))
}

// writeReadError answers a route below /v1, unless err is nil.
func (h *handler) writeReadError(writer http.ResponseWriter, err error) {
	switch {
	case err == nil:
	case errors.Is(err, errMalformedRequest):
		h.countDrop("malformed_request")
		service.WriteError(writer, http.StatusBadRequest, err)
	case errors.Is(err, errUnusedHeight):
		service.WriteJSON(writer, http.StatusGone, map[string]any{"error": err.Error(), "unused": true})
	case errors.Is(err, retrieval.ErrPruned):
		service.WriteError(writer, http.StatusGone, err)
	case errors.Is(err, retrieval.ErrNotFound):
		service.WriteError(writer, http.StatusNotFound, err)
	default:
		h.countDrop("read_unavailable")
		writer.Header().Set("Retry-After", "1")
		service.WriteError(writer, http.StatusServiceUnavailable, err)
	}
}

// blockSelector is the block that a request names.
type blockSelector struct {
	height uint64
	hash   header.Hash // zero selects the certified header of height
	// isAwaited holds the request until height has a block.
	isAwaited bool
}

// parseBlockSelector also admits the query parameters otherNames.
func parseBlockSelector(request *http.Request, otherNames ...string) (selector blockSelector, err error) {
	query, err := service.ParseQuery(request, append(otherNames, "header_hash", "wait")...)
	if err != nil {
		return selector, err
	}
	if selector.height, err = strconv.ParseUint(request.PathValue("height"), 10, 64); err != nil || selector.height == 0 || selector.height > header.MaxHeight {
		return selector, fmt.Errorf("height %.40q is not an integer in [1, %d]", request.PathValue("height"), header.MaxHeight)
	}
	if selector.isAwaited, err = strconv.ParseBool(cmp.Or(query.Get("wait"), "false")); err != nil {
		return selector, fmt.Errorf("wait is %.40q, expected true or false", query.Get("wait"))
	}
	if query.Has("header_hash") {
		selector.hash, err = header.ParseHash(query.Get("header_hash"))
	}
	return selector, err
}

// sendBlobs writes nothing if it returns an error. The readers of a namespace share one download and one encoded reply.
func (h *handler) sendBlobs(writer http.ResponseWriter, request *http.Request) error {
	ctx, namespace := request.Context(), request.PathValue("namespace")
	selector, err := parseBlockSelector(request, "format")
	format := cmp.Or(request.URL.Query().Get("format"), "json")
	if err == nil && blobContentTypes[format] == "" {
		err = fmt.Errorf("format is %.40q, expected json or binary", format)
	}
	if err = cmp.Or(err, blob.CheckNamespace(namespace)); err != nil {
		return fmt.Errorf("%w: %w", errMalformedRequest, err)
	}
	entry, err := h.findSelectedEntry(ctx, selector)
	if err != nil {
		return err
	}
	index, err := retrieval.ReadIndex(entry.Header, func(offset, length int) ([]byte, error) {
		return h.cache.getBlock(ctx, deriveCacheKey("index", entry.Header.Hash(), length), func() ([]byte, error) {
			return h.proveRange(ctx, entry, offset, length)
		})
	})
	if err != nil {
		return err
	}
	entries := index.Select(namespace)
	_, length := entries.GetRange()
	if format == "json" {
		length = base64.StdEncoding.EncodedLen(length)
	}
	reply, err := h.replies.loadReply(ctx, deriveCacheKey("blobs", entry.Header.Hash(), namespace, format), length+blobOverhead*len(entries), func() ([]byte, error) {
		return h.getBlobList(ctx, entry, index, namespace, format)
	})
	if err != nil {
		return err
	}
	head, _ := h.head.getHeight()
	writer.Header().Set("Dasnet-Head", strconv.FormatUint(head, 10))
	writer.Header().Set("Content-Type", blobContentTypes[format])
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	h.sendReply(ctx, writer, reply)
	return nil
}

// getBlobList derives the JSON form from the binary one, so both need one download.
func (h *handler) getBlobList(ctx context.Context, entry retrieval.Entry, index retrieval.ProvenIndex, namespace, format string) ([]byte, error) {
	return h.cache.getBlock(ctx, deriveCacheKey("blobs", entry.Header.Hash(), namespace, format), func() ([]byte, error) {
		if format == "binary" {
			list, err := index.ReadBlobs(entry, namespace, func(offset, length int) ([]byte, error) { return h.proveRange(ctx, entry, offset, length) })
			return list.Encode(), err
		}
		encoded, err := h.getBlobList(ctx, entry, index, namespace, "binary")
		if err != nil {
			return nil, err
		}
		list, err := blob.DecodeList(encoded)
		return list.EncodeJSON(), err
	})
}
