package client

import (
	"errors"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// ErrPlaintextToken reports that a URL would send the token to another host without TLS.
var ErrPlaintextToken = errors.New("the token would leave this host unencrypted")

// isPlaintextRemote resolves no names, because the network can forge their addresses.
func isPlaintextRemote(target *url.URL) bool {
	address, _ := netip.ParseAddr(target.Hostname())
	return target.Scheme != "https" && !address.IsLoopback() && !strings.EqualFold(target.Hostname(), "localhost")
}

// tokenGuard also checks redirects, on which http.Client repeats the token if the host name is the same.
type tokenGuard struct{ inner http.RoundTripper }

func (g tokenGuard) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.EqualFold(request.URL.Hostname(), "localhost") { // HTTP_PROXY exempts only the lowercase name.
		request = request.Clone(request.Context())
		request.URL.Host = strings.ToLower(request.URL.Host)
	}
	if !isPlaintextRemote(request.URL) || request.Header.Get("Authorization") == "" {
		return g.inner.RoundTrip(request)
	}
	if request.Body != nil {
		_ = request.Body.Close()
	}
	return nil, ErrPlaintextToken
}

func addTokenGuard(httpClient http.Client) *http.Client {
	if httpClient.Transport == nil {
		httpClient.Transport = http.DefaultTransport
	}
	httpClient.Transport = tokenGuard{httpClient.Transport}
	return &httpClient
}
