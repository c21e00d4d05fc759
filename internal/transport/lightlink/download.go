//go:build !js

package lightlink

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
)

// Download sends a GET request along the path of the links, through the same dial function or proxy, and returns
// the reply's status and body. It fails if the body exceeds maxLength. The connection is neither reused nor counted as traffic.
func (d *Dialer) Download(ctx context.Context, target *url.URL, maxLength int) (statusCode int, body []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.String(), nil)
	if err != nil {
		return 0, nil, err
	}
	client := http.Client{Transport: &http.Transport{
		DialContext: d.sockets.dial, DisableKeepAlives: true, DisableCompression: true,
		Proxy: func(request *http.Request) (*url.URL, error) { return d.sockets.findProxy(request.URL) },
	}}
	response, err := client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(response.Body, int64(maxLength)+1)); len(body) > maxLength {
		return 0, nil, fmt.Errorf("the reply exceeds %d bytes", maxLength)
	}
	return response.StatusCode, body, err
}
