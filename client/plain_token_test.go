package client_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/baltra/dasnet/client"
)

// tokenObserver is a transport that sends nothing. It redirects https to http, and records a token in plain HTTP.
type tokenObserver struct{ hasSeenToken bool }

func (o *tokenObserver) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme == "https" {
		location := http.Header{"Location": {"http://" + request.URL.Host}}
		return &http.Response{StatusCode: http.StatusTemporaryRedirect, Header: location, Body: http.NoBody}, nil
	}
	o.hasSeenToken = request.Header.Get("Authorization") != ""
	return nil, errors.New("request was not sent")
}

func TestTokenDoesNotLeaveTheHostUnencrypted(t *testing.T) {
	for _, test := range []struct {
		url       string
		options   client.SubmitterOptions
		isAllowed bool
	}{
		{"http://producer.test:7000", client.SubmitterOptions{Token: "secret"}, false},
		{"192.0.2.1:7000", client.SubmitterOptions{Token: "secret"}, false},
		{"http://:secret@producer.test:7000", client.SubmitterOptions{}, false},
		{"https://producer.test", client.SubmitterOptions{Token: "secret"}, false},
		{"http://localhost:7000", client.SubmitterOptions{Token: "secret"}, true},
		{"http://:secret@[::1]:7000", client.SubmitterOptions{}, true},
		{"http://producer.test:7000", client.SubmitterOptions{Token: "secret", AllowPlaintextToken: true}, true},
	} {
		observer := &tokenObserver{}
		test.options.HTTPClient = &http.Client{Transport: observer}
		submitter, err := client.NewSubmitter(test.url, test.options)
		if err == nil {
			_, err = submitter.Submit(t.Context(), []byte("block"))
		}
		if observer.hasSeenToken != test.isAllowed || errors.Is(err, client.ErrPlaintextToken) == test.isAllowed {
			t.Errorf("%s: hasSeenToken is %t with error %v, expected %t", test.url, observer.hasSeenToken, err, test.isAllowed)
		}
	}
}
