package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/baltra/dasnet/internal/protocol/header"
)

const maxReplySize = 4 << 10

// SubmitterOptions configures a Submitter. The zero value is valid.
type SubmitterOptions struct {
	// Token is the producer's bearer token, if it requires one.
	Token string
	// HTTPClient sends the requests. Nil selects http.DefaultClient.
	HTTPClient *http.Client
}

// Submitter posts blocks to a producer. It is safe for concurrent use.
type Submitter struct {
	endpoint string
	options  SubmitterOptions
}

// Receipt is the producer's statement of where a block is. To check it without
// trusting the producer, call [Reader.FindByHash] or [Reader.GetByHash].
type Receipt struct {
	Height     uint64 `json:"height"`
	HeaderHash Hash   `json:"header_hash"`
	// Header is the signed header, or zero if a proxy removed it from the reply.
	Header Header `json:"-"`
}

// SubmitError is a refusal or a timeout reported by the producer.
type SubmitError struct {
	// StatusCode is the HTTP status. After 503 the same bytes may be submitted again.
	StatusCode int
	Message    string
	// Receipt has a non-zero Height if the block was assigned one. The producer
	// then keeps dispersing the block, and a repeated submission joins it.
	Receipt Receipt
}

func (e *SubmitError) Error() string {
	return fmt.Sprintf("producer answered %d %s: %s", e.StatusCode, http.StatusText(e.StatusCode), e.Message)
}

// NewSubmitter returns a Submitter for the producer at producerURL. A URL
// without a scheme, such as "127.0.0.1:7000", uses http.
func NewSubmitter(producerURL string, options SubmitterOptions) (*Submitter, error) {
	if !strings.Contains(producerURL, "://") {
		producerURL = "http://" + producerURL
	}
	base, err := url.Parse(producerURL)
	if err != nil {
		return nil, fmt.Errorf("invalid producer URL: %w", err)
	}
	if base.Host == "" || base.Scheme != "http" && base.Scheme != "https" {
		return nil, fmt.Errorf("invalid producer URL %q: expected http://HOST:PORT or https://HOST:PORT", base.Redacted())
	}
	options.HTTPClient = cmp.Or(options.HTTPClient, http.DefaultClient)
	return &Submitter{endpoint: base.JoinPath("v1", "blocks").String(), options: options}, nil
}

// Submit posts block and returns once it is certified. A refusal by the
// producer is a *[SubmitError].
func (s *Submitter) Submit(ctx context.Context, block []byte) (Receipt, error) {
	return s.SubmitStream(ctx, bytes.NewReader(block), int64(len(block)))
}

// SubmitStream is like Submit for a block of length bytes read from body. A
// length of -1 means unknown.
func (s *Submitter) SubmitStream(ctx context.Context, body io.Reader, length int64) (Receipt, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.endpoint, body)
	if err != nil {
		return Receipt{}, err
	}
	request.ContentLength = length
	request.Header.Set("Content-Type", "application/octet-stream")
	if s.options.Token != "" {
		request.Header.Set("Authorization", "Bearer "+s.options.Token)
	}
	response, err := s.options.HTTPClient.Do(request)
	if err != nil {
		return Receipt{}, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxReplySize))
	if err != nil {
		return Receipt{}, fmt.Errorf("read the producer's reply: %w", err)
	}
	if response.StatusCode == http.StatusNotFound {
		return Receipt{}, fmt.Errorf("POST %s answered 404: the URL is not a producer's HTTP address", request.URL.Redacted())
	}
	return parseSubmitReply(response.StatusCode, response.Header.Get("Dasnet-Header"), content)
}

func parseSubmitReply(statusCode int, headerText string, content []byte) (Receipt, error) {
	var reply struct {
		Receipt
		Error string `json:"error"`
	}
	if encoded, err := hex.DecodeString(headerText); err == nil {
		if signed, err := header.Decode(encoded); err == nil {
			reply.Header = signed
		}
	}
	err := json.Unmarshal(content, &reply)
	if statusCode != http.StatusOK {
		message := cmp.Or(reply.Error, fmt.Sprintf("%.200q", bytes.TrimSpace(content)))
		return Receipt{}, &SubmitError{StatusCode: statusCode, Message: message, Receipt: reply.Receipt}
	}
	if err != nil || reply.Height == 0 || reply.HeaderHash == (Hash{}) {
		return Receipt{}, fmt.Errorf("reply %.200q is not a receipt", content)
	}
	return reply.Receipt, nil
}
