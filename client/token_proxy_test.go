package client_test

import (
	"context"
	"net/http"
	"net/url"
	"testing"

	"github.com/baltra/dasnet/client"
)

// http.ProxyFromEnvironment exempts only the lowercase name.
func TestTokenForLocalhostBypassesTheProxy(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var host string
	transport := &http.Transport{Proxy: func(request *http.Request) (*url.URL, error) {
		host = request.URL.Host
		cancel()
		return nil, ctx.Err()
	}}
	submitter, err := client.NewSubmitter("http://LOCALHOST:7000", client.SubmitterOptions{Token: "secret", HTTPClient: &http.Client{Transport: transport}})
	if err != nil {
		t.Fatal(err)
	}
	if _, err = submitter.Submit(ctx, []byte("block")); host != "localhost:7000" {
		t.Errorf("the proxy was selected for host %q (error %v), expected \"localhost:7000\"", host, err)
	}
}
