package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/client"
)

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func TestErrorsOmitTokenInURL(t *testing.T) {
	refuseConnection := func(*http.Request) (*http.Response, error) { return nil, errors.New("connection refused") }
	options := client.SubmitterOptions{HTTPClient: &http.Client{Transport: transportFunc(refuseConnection)}}
	for _, prefix := range []string{"http://:", "http://", "ftp://:", ":"} {
		for _, token := range []string{
			"secret", "secret/secret", "1/secret", "1?secret", "1#secret", "secret%zz", "a@secret/b", "secret://secret",
		} {
			submitter, err := client.NewSubmitter(prefix+token+"@127.0.0.1:1", options)
			if err == nil {
				_, err = submitter.Submit(t.Context(), []byte("block"))
			}
			if err == nil || strings.Contains(err.Error(), "secret") {
				t.Errorf("credentials %q: error is %v, expected one without the token", prefix+token, err)
			}
		}
	}
}

func TestRefusalExposesTheRetryDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for text, expected := range map[string]time.Duration{
			"7": 7 * time.Second, time.Now().UTC().Add(time.Minute).Format(http.TimeFormat): time.Minute, "": 0, "-1": 0,
		} {
			refuseRequest := func(*http.Request) (*http.Response, error) {
				return &http.Response{StatusCode: http.StatusServiceUnavailable, Header: http.Header{"Retry-After": {text}}}, nil
			}
			options := client.SubmitterOptions{HTTPClient: &http.Client{Transport: transportFunc(refuseRequest)}}
			_, err := requireValue(client.NewSubmitter(producerURL, options)).Submit(t.Context(), []byte("block"))
			if refusal, isRefusal := errors.AsType[*client.SubmitError](err); !isRefusal || refusal.RetryAfter != expected {
				t.Errorf("Retry-After %q: error is %#v, expected RetryAfter %v", text, err, expected)
			}
		}
	})
}

func TestSilentProducerEndsASubmissionUnlessTheCallerSetsALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ignoreRequest := func(request *http.Request) (*http.Response, error) {
			select {
			case <-request.Context().Done():
			case <-time.After(24 * time.Hour):
			}
			return nil, errors.New("no reply")
		}
		requireDuration := func(ctx context.Context, clientTimeout, expected time.Duration) {
			t.Helper()
			options := client.SubmitterOptions{HTTPClient: &http.Client{Transport: transportFunc(ignoreRequest), Timeout: clientTimeout}}
			start := time.Now()
			_, err := requireValue(client.NewSubmitter(producerURL, options)).Submit(ctx, []byte("block"))
			if elapsed := time.Since(start); err == nil || elapsed != expected {
				t.Errorf("error is %v after %v, expected one after %v", err, elapsed, expected)
			}
		}
		requireDuration(t.Context(), 0, 2*time.Minute)
		requireDuration(t.Context(), time.Hour, time.Hour)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		requireDuration(ctx, 0, time.Hour)
	})
}

func TestTokenInURLAuthenticates(t *testing.T) {
	address := strings.Replace(producerURL, "://", "://:"+producerToken+"@", 1)
	submitter := requireValue(client.NewSubmitter(address, client.SubmitterOptions{}))
	if _, err := submitter.Submit(t.Context(), []byte("block")); err != nil {
		t.Error(err)
	}
}

func TestRetryAfterLostReplyGetsFirstReceipt(t *testing.T) {
	const data = "block whose reply is lost"
	previousHeight := submitBlock("previous").Height
	dropsReply := true
	sendRequest := func(request *http.Request) (*http.Response, error) {
		response, err := http.DefaultTransport.RoundTrip(request)
		if err == nil && dropsReply {
			return nil, errors.Join(errors.New("timeout"), response.Body.Close())
		}
		return response, err
	}
	httpClient := &http.Client{Transport: transportFunc(sendRequest)}
	options := client.SubmitterOptions{Token: producerToken, HTTPClient: httpClient}
	submitter := requireValue(client.NewSubmitter(producerURL, options))
	if _, err := submitter.Submit(t.Context(), []byte(data)); err == nil {
		t.Fatal("the first submission succeeded although its reply was dropped")
	}
	dropsReply = false
	for _, expectedHeight := range []uint64{previousHeight + 1, previousHeight + 2} {
		if receipt, err := submitter.Submit(t.Context(), []byte(data)); receipt.Height != expectedHeight {
			t.Errorf("height is %d with error %v, expected %d", receipt.Height, err, expectedHeight)
		}
	}
}

func TestExplicitKeyIsSharedBetweenSubmitters(t *testing.T) {
	ctx := client.WithIdempotencyKey(t.Context(), "batch 7")
	first := requireValue(newSubmitter(producerToken).Submit(ctx, []byte("batch")))
	repeated, err := newSubmitter(producerToken).SubmitStream(ctx, strings.NewReader("batch"), -1)
	if repeated != first {
		t.Errorf("height is %d with error %v, expected %d", repeated.Height, err, first.Height)
	}
}
