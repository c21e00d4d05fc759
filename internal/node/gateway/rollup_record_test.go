package gateway

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/store/archive"
)

func TestFailedWriteOfTheRollupRecordIsRetriedWithoutARequest(t *testing.T) {
	cluster, directory := retrievaltest.NewCluster(t, 6), filepath.Join(t.TempDir(), "state")
	config := HandlerConfig{
		Network: cluster.Network, Fetcher: cluster.NewChainFetcher(), Logger: slog.New(slog.DiscardHandler),
		RollupRecordFile: filepath.Join(directory, "rollup"),
	}
	requireNoError(t, os.WriteFile(directory, nil, 0o600)) // Writes fail with ENOTDIR.
	server, err := service.NewHTTPServer("")
	requireNoError(t, err)
	reads, err := NewHandler(server, config)
	requireNoError(t, err)
	server.Mux.Handle(Route, reads)
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { _ = server.Run(t.Context()) })

	path := formatPath(t, cluster, cluster.AddBlock(1, []byte("block")))
	server.Mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil))
	requireNoError(t, os.Remove(directory))
	record := archive.NewRollupRecordFile(config.RollupRecordFile, cluster.Network)
	for start := time.Now(); record.ReadHeight(t.Context()) == 0 && time.Since(start) < 30*time.Second; {
		time.Sleep(10 * time.Millisecond)
	}
	newGateway(t, cluster, config).requireReply(t, formatForeignPath(t), http.StatusOK, "")
}

func TestRollupRecordThatWasUnreadableAtTheStartIsReadAgain(t *testing.T) {
	cluster, path := retrievaltest.NewCluster(t, 6), filepath.Join(t.TempDir(), "rollup")
	config, foreignPath := HandlerConfig{RollupRecordFile: path}, formatForeignPath(t)
	newGateway(t, cluster, config).requireReply(t, formatPath(t, cluster, cluster.AddBlock(1, []byte("block"))), http.StatusOK, "block")
	requireNoError(t, os.Rename(path, path+".unmounted"))
	get := newGateway(t, cluster, config)
	get.requireReply(t, foreignPath, http.StatusServiceUnavailable, "")
	requireNoError(t, os.Rename(path+".unmounted", path))
	get.requireReply(t, foreignPath, http.StatusOK, "")
}
