package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/base/knownissuetest"
)

// tokenObserver is a transport that sends nothing. It records what the network would see of a token.
type tokenObserver struct {
	token     string
	cancel    context.CancelFunc
	violation error
}

func (o *tokenObserver) RoundTrip(request *http.Request) (*http.Response, error) {
	defer o.cancel()
	if request.URL.Scheme == "http" && strings.Contains(request.Header.Get("Authorization"), o.token) {
		o.violation = fmt.Errorf("the token is sent to %s without encryption", request.URL.Host)
	}
	return nil, errors.New("request was not sent")
}

func TestTokenDoesNotLeaveTheHostUnencrypted(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	observer := &tokenObserver{token: "secret", cancel: cancel}
	options := client.SubmitterOptions{Token: observer.token, HTTPClient: &http.Client{Transport: observer}}
	if submitter, err := client.NewSubmitter("http://producer.test:7000", options); err == nil {
		_, _ = submitter.Submit(ctx, []byte("block"))
	}
	knownissuetest.ExpectFailure(t, observer.violation)
}
