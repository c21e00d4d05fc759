package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	maxReplySize = 4 << 10
	blocksPath   = "/blocks"
)

// SubmitterOptions configures a Submitter. The zero value is valid.
type SubmitterOptions struct {
	// Token is the producer's bearer token, if it requires one.
	Token string
	// AllowPlaintextToken permits an http URL of another host, as on a trusted private network.
	// Without it, a token requires https or a loopback address.
	AllowPlaintextToken bool
	// HTTPClient sends the requests. Nil selects http.DefaultClient.
	HTTPClient *http.Client
	// StandbyURLs are those of the network's other producers. A submission then goes to the active producer,
	// and follows a failover with the same Idempotency-Key. A stream is read into memory first.
	StandbyURLs []string
}

// Submitter posts blocks and blobs to a producer. It is safe for concurrent use.
type Submitter struct {
	endpoint    string
	credentials *url.Userinfo // removed from endpoint, which errors print
	options     SubmitterOptions
	retryKeys   retryKeys
	group       *producerGroup // nil without StandbyURLs
}

// Receipt is the producer's statement of where a block or a blob is. To check it without
// trusting the producer, call [Reader.FindByHash] or [Reader.GetByHash].
type Receipt struct {
	Height     uint64 `json:"height"`
	HeaderHash Hash   `json:"header_hash"`
	// Offset and Length locate a blob in the block. They are 0 in the receipt of a whole block.
	Offset int `json:"offset,omitzero"`
	Length int `json:"length,omitzero"`
	// Header is the signed header, or zero if a proxy removed it from the reply.
	Header Header `json:"-"`
}

// SubmitError is a refusal or a timeout reported by the producer.
type SubmitError struct {
	// StatusCode is the HTTP status. After 429 or 503 the same bytes may be submitted again.
	StatusCode int
	Message    string
	// RetryAfter is how long the producer asks the caller to wait before it submits again, or 0.
	RetryAfter time.Duration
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
	base, err := parseProducerURL(producerURL)
	if err != nil {
		return nil, fmt.Errorf("invalid producer URL: %w", err)
	}
	options.HTTPClient = cmp.Or(options.HTTPClient, http.DefaultClient)
	submitter := &Submitter{credentials: base.User, options: options}
	if (options.Token != "" || base.User != nil) && !options.AllowPlaintextToken {
		if isPlaintextRemote(base) {
			return nil, fmt.Errorf("%w: use an https URL, or set AllowPlaintextToken on a trusted network", ErrPlaintextToken)
		}
		submitter.options.HTTPClient = addTokenGuard(*options.HTTPClient)
	}
	base.User = nil
	submitter.endpoint = base.JoinPath("v1").String()
	if len(options.StandbyURLs) > 0 {
		if submitter.group, err = newProducerGroup(submitter, options); err != nil {
			return nil, err
		}
	}
	return submitter, nil
}

// parseProducerURL returns errors that quote no part of text, because any part of a malformed URL may be the token.
func parseProducerURL(text string) (*url.URL, error) {
	if !strings.Contains(text, "://") {
		text = "http://" + text
	}
	_, afterScheme, _ := strings.Cut(text, "://")
	credentials := afterScheme[:strings.LastIndex(afterScheme, "@")+1]
	parsed, err := url.Parse(text)
	switch {
	case strings.ContainsAny(credentials, "/?#"), err != nil && credentials != "":
		return nil, errors.New("expected http://:TOKEN@HOST:PORT with a percent-encoded token, such as %2F for /")
	case err != nil, parsed.Host == "", parsed.Scheme != "http" && parsed.Scheme != "https":
		return nil, errors.New("expected http://HOST:PORT or https://HOST:PORT")
	}
	return parsed, nil
}

// Submit posts block and returns once it is certified. A refusal by the
// producer is a *[SubmitError]. Unless ctx has a deadline or the HTTP client a
// timeout, Submit fails after 2 minutes in which it sends nothing and gets no reply.
//
// After any error, calling Submit again with the same bytes repeats the
// Idempotency-Key, so the block is not added twice. After a success, the same
// bytes are a new block. A Submitter remembers the keys of its latest 1,024
// failed calls, and [WithIdempotencyKey] says how long the producer does.
func (s *Submitter) Submit(ctx context.Context, block []byte) (Receipt, error) {
	return s.postBytes(ctx, blocksPath, block)
}

// postBytes repeats the key of a failed call with the same path and data.
func (s *Submitter) postBytes(ctx context.Context, path string, data []byte) (Receipt, error) {
	key := getIdempotencyKey(ctx, s.retryKeys.takeKey(path, data))
	receipt, err := s.postStream(WithIdempotencyKey(ctx, key), path, bytes.NewReader(data), int64(len(data)))
	if err != nil && !isKeyConflict(err) {
		s.retryKeys.storeKey(path, data, key)
	}
	return receipt, err
}

// SubmitStream is like Submit for a block of length bytes read from body. A
// length of -1 means unknown. To repeat a call's key, use [WithIdempotencyKey].
// A body that is an [io.Closer] is closed, at the latest when ctx ends, even during a Read.
// The call waits for a Read that is in progress.
func (s *Submitter) SubmitStream(ctx context.Context, body io.Reader, length int64) (Receipt, error) {
	return s.postStream(ctx, blocksPath, body, length)
}

// postStream takes a path relative to endpoint.
func (s *Submitter) postStream(ctx context.Context, path string, body io.Reader, length int64) (Receipt, error) {
	if s.group == nil {
		return s.sendSubmission(ctx, path, body, length)
	}
	data, err := readWholeBody(ctx, body, length)
	if err != nil {
		return Receipt{}, err
	}
	return s.group.postData(ctx, path, data)
}

// sendSubmission makes one request to endpoint.
func (s *Submitter) sendSubmission(ctx context.Context, path string, body io.Reader, length int64) (Receipt, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.endpoint+path, body)
	if err != nil {
		return Receipt{}, err
	}
	request.ContentLength = length
	request.Header.Set("Content-Type", "application/octet-stream")
	request.Header.Set("Idempotency-Key", getIdempotencyKey(ctx, ""))
	if s.credentials != nil {
		password, _ := s.credentials.Password()
		request.SetBasicAuth(s.credentials.Username(), password)
	}
	if s.options.Token != "" {
		request.Header.Set("Authorization", "Bearer "+s.options.Token)
	}
	request, cancel := s.applyIdleTimeout(request)
	defer cancel()
	stopClosing := closeBodyOnCancel(request)
	defer stopClosing()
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
		return Receipt{}, fmt.Errorf("POST %s answered 404: the URL is not a producer's HTTP address", s.endpoint+path)
	}
	return parseSubmitReply(response.StatusCode, response.Header, content)
}

func parseSubmitReply(statusCode int, fields http.Header, content []byte) (Receipt, error) {
	var reply struct {
		Receipt
		Error string `json:"error"`
	}
	if encoded, err := hex.DecodeString(fields.Get("Dasnet-Header")); err == nil {
		if signed, err := header.Decode(encoded); err == nil {
			reply.Header = signed
		}
	}
	err := json.Unmarshal(content, &reply)
	if statusCode != http.StatusOK {
		message := cmp.Or(reply.Error, fmt.Sprintf("%.200q", bytes.TrimSpace(content)))
		retryAfter := parseRetryAfter(fields.Get("Retry-After"))
		return Receipt{}, &SubmitError{StatusCode: statusCode, Message: message, RetryAfter: retryAfter, Receipt: reply.Receipt}
	}
	if err != nil || reply.Height == 0 || reply.HeaderHash == (Hash{}) {
		return Receipt{}, fmt.Errorf("reply %.200q is not a receipt", content)
	}
	return reply.Receipt, nil
}

// parseRetryAfter accepts seconds, or the date that a proxy may send. It returns 0 for anything else.
func parseRetryAfter(text string) time.Duration {
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	if date, err := http.ParseTime(text); err == nil {
		return max(0, time.Until(date))
	}
	return 0
}
