package gateway

import (
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/server/service"
)

// startHTTPGateway serves Route on loopback until the test ends, and returns the base URL.
func startHTTPGateway(t *testing.T, cluster *retrievaltest.Cluster, config HandlerConfig) string {
	config.Network, config.Fetcher, config.Logger = cluster.Network, cluster.NewChainFetcher(), slog.New(slog.DiscardHandler)
	server, err := service.NewHTTPServer("")
	requireNoError(t, err)
	reads, err := NewHandler(server, config)
	requireNoError(t, err)
	server.Mux.Handle(Route, reads)
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { _ = server.Run(t.Context()) })
	return "http://" + server.Address()
}

func requireHTTPReply(t *testing.T, url string, expectedStatus int, expectedBody string) {
	t.Helper()
	response, err := http.Get(url)
	requireNoError(t, err)
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || response.StatusCode != expectedStatus || string(body) != expectedBody {
		t.Errorf("reply to %.80s is %d %.40q with error %v and reason %q, expected %d %q",
			url, response.StatusCode, body, err, response.Header.Get("Dasnet-Error"), expectedStatus, expectedBody)
	}
}

func TestTrailingSlashesOfTheServerURLChangeNoReply(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	baseURL, path := startHTTPGateway(t, cluster, HandlerConfig{}), formatPath(t, cluster, cluster.AddBlock(1, []byte("block")))
	for _, slashes := range []string{"", "/", "//"} {
		requireHTTPReply(t, baseURL+slashes+path, http.StatusOK, "block")
		for _, length := range []int{5001, 1 << 20} {
			requireHTTPReply(t, baseURL+slashes+path+strings.Repeat("ab", length), http.StatusOK, "")
		}
	}
}
