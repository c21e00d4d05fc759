package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/blob"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/square"
)

// MaxBlobListSize bounds the length in bytes of the JSON form of a BlobList.
const MaxBlobListSize = square.MaxBlockLength/3*4 + 1<<20

// errFutureHeight is the 404 of a gateway.
var errFutureHeight = fmt.Errorf("%w", ErrNotFound)

// GatewayOptions configures a GatewayReader. The zero value is valid.
type GatewayOptions struct {
	// HTTPClient sends the requests. Nil selects http.DefaultClient.
	HTTPClient *http.Client
}

// GatewayReader reads blobs over HTTP from a gateway, which also serves its archive and many more readers than a
// server does. It verifies every reply, so a gateway can deny a block but not change, add or omit a blob. It is safe for concurrent use.
type GatewayReader struct {
	chain      *epoch.Tracker
	base       *url.URL
	httpClient *http.Client
	// reportedHead is the gateway's latest claim. It only decides whether a follower reads ahead.
	reportedHead atomic.Uint64
}

// NewGatewayReader returns a reader of the gateway at gatewayURL. A URL without a scheme uses http.
func NewGatewayReader(network *Network, gatewayURL string, options GatewayOptions) (*GatewayReader, error) {
	base, err := parseProducerURL(gatewayURL)
	if err != nil {
		return nil, fmt.Errorf("invalid gateway URL: %w", err)
	}
	return &GatewayReader{chain: epoch.NewTracker(network), base: base, httpClient: cmp.Or(options.HTTPClient, http.DefaultClient)}, nil
}

// GetBlobs is [Reader.GetBlobs]. ErrNotFound and ErrPruned are only the gateway's claims.
func (g *GatewayReader) GetBlobs(ctx context.Context, height uint64, namespace string) (BlobList, error) {
	return g.requestBlobs(ctx, height, namespace, url.Values{})
}

// GetBlobsByHash is GetBlobs for the header with the given hash, such as that of a receipt or a verdict.
func (g *GatewayReader) GetBlobsByHash(ctx context.Context, height uint64, hash Hash, namespace string) (BlobList, error) {
	list, err := g.requestBlobs(ctx, height, namespace, url.Values{"header_hash": {hash.String()}})
	if err == nil && list.HeaderHash != hash {
		return BlobList{}, fmt.Errorf("the gateway answered with header %s, expected %s", list.HeaderHash, hash)
	}
	return list, err
}

// FollowBlobs is [Reader.FollowBlobs]. Its ErrPruned, and its ErrNotFound of an unused height, are only the gateway's claims.
// A reply that fails verification also yields an error. A caller that must miss no blob reads each such height elsewhere.
func (g *GatewayReader) FollowBlobs(ctx context.Context, firstHeight uint64, namespace string) iter.Seq2[BlobList, error] {
	if err := CheckNamespace(namespace); err != nil {
		return func(yield func(BlobList, error) bool) { yield(BlobList{}, err) }
	}
	return readAhead(ctx, func(ctx context.Context, start func(blobRead) bool) {
		for height := max(firstHeight, 1); ; height++ {
			done := make(chan struct{})
			isStarted := start(blobRead{height, func() (BlobList, error) {
				defer close(done)
				return retryRead(ctx, func() (BlobList, error) { return g.waitForBlobs(ctx, height, namespace) })
			}})
			// A follower that is not behind has one request, and so one connection.
			if !isStarted || height >= g.reportedHead.Load() && !timing.WaitForSignal(ctx, done) {
				return
			}
		}
	})
}

func (g *GatewayReader) waitForBlobs(ctx context.Context, height uint64, namespace string) (BlobList, error) {
	list, err := g.requestBlobs(ctx, height, namespace, url.Values{"wait": {"true"}})
	if errors.Is(err, errFutureHeight) {
		err = ErrUnavailable
	}
	return list, err
}

func (g *GatewayReader) requestBlobs(ctx context.Context, height uint64, namespace string, query url.Values) (BlobList, error) {
	if err := CheckNamespace(namespace); err != nil {
		return BlobList{}, err
	}
	target := g.base.JoinPath("v1", "blocks", strconv.FormatUint(height, 10), "blobs", namespace)
	query.Set("format", "binary")
	target.RawQuery = query.Encode()
	content, err := g.download(ctx, target)
	if err != nil {
		return BlobList{}, err
	}
	list, err := blob.DecodeList(content)
	if err != nil {
		return BlobList{}, fmt.Errorf("reply %.200q is not a list of blobs: %w", content, err)
	}
	if list.Height != height || list.Namespace != namespace {
		return BlobList{}, fmt.Errorf("the gateway answered for height %d and namespace %.40q, expected %d and %q", list.Height, list.Namespace, height, namespace)
	}
	if _, err := verifyBlobs(list, func(certified CertifiedHeader) error { return g.verifyHeader(ctx, certified) }); err != nil {
		return BlobList{}, err
	}
	return list, nil
}

// download returns the body of a reply with status 200. It fails after idleTimeout without a byte.
func (g *GatewayReader) download(ctx context.Context, target *url.URL) ([]byte, error) {
	requestCtx, recordProgress, cancel := timing.WithIdleTimeout(ctx, idleTimeout, errIdle)
	defer cancel()
	request, err := http.NewRequestWithContext(requestCtx, http.MethodGet, target.String(), nil)
	if err != nil {
		return nil, err
	}
	response, err := g.httpClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	defer response.Body.Close()
	if head, err := strconv.ParseUint(response.Header.Get("Dasnet-Head"), 10, 64); err == nil {
		g.reportedHead.Store(head)
	}
	content := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), MaxBlobListSize)+bytes.MinRead))
	if _, err := content.ReadFrom(io.LimitReader(progressReader{response.Body, recordProgress}, MaxBlobListSize)); err != nil {
		return nil, fmt.Errorf("%w: read the gateway's reply: %w", ErrUnavailable, err)
	}
	if response.StatusCode == http.StatusOK {
		return content.Bytes(), nil
	}
	var refusal struct {
		Error    string `json:"error"`
		IsUnused bool   `json:"unused"`
	}
	isJSON := json.Unmarshal(content.Bytes(), &refusal) == nil
	err = fmt.Errorf("the gateway answered %d: %.300q", response.StatusCode, cmp.Or(refusal.Error, string(bytes.TrimSpace(content.Bytes()))))
	switch status := response.StatusCode; {
	case status == http.StatusNotFound && isJSON:
		return nil, fmt.Errorf("%w: %w", errFutureHeight, err)
	case status == http.StatusGone && refusal.IsUnused:
		return nil, fmt.Errorf("%w: %w", ErrNotFound, err)
	case status == http.StatusGone && isJSON:
		return nil, fmt.Errorf("%w: %w", ErrPruned, err)
	case status == http.StatusTooManyRequests, status >= http.StatusInternalServerError:
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return nil, err
}
