package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/store/archive"
	"github.com/baltra/dasnet/internal/store/archive/s3store"
)

func TestUnpinnedArchiveAcceptsAListButNotNone(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		runWith := func(legacyCommitments string) error {
			f.Network.LegacyCommitments = legacyCommitments
			_, err := f.runArchive(false)
			return err
		}
		requireNoError(t, runWith(""))
		rostertest.RequireMismatch(t, runWith(roster.NoLegacyCommitments), `file has "none"`)
		_, err := f.runArchive(true)
		rostertest.RequireMismatch(t, err, `file has "none"`)
		requireNoError(t, runWith(""))

		requireNoError(t, runWith(strings.Repeat("1", 64)))
		rostertest.RequireMismatch(t, runWith(""), `file has ""`)

		paths, _ := filepath.Glob(filepath.Join(string(f.Directory), "*", "roster"))
		requireNoError(t, os.Remove(paths[0]))
		requireNoError(t, runWith(roster.NoLegacyCommitments))
	})
}

func TestReadOnlyGatewayStartsWithoutARosterObjectOrPermissionToList(t *testing.T) {
	t.Setenv("AWS_REGION", "us-east-1")
	f := &archiveFixture{Cluster: retrievaltest.NewCluster(t, 6), Directory: archive.Directory(t.TempDir()), t: t}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		object, err := f.OpenObject(request.Context(), strings.TrimPrefix(request.URL.Path, "/bucket/"))
		if err != nil {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		defer object.Close()
		writer.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		_, _ = io.Copy(writer, object)
	}))
	defer server.Close()
	store, err := s3store.New("s3://bucket", s3store.Options{Endpoint: server.URL})
	requireNoError(t, err)
	source := f.newSource(true)
	source.archive = archive.New(store, source.fetcher.Chain)
	if startArchive(t.Context(), source, prometheus.NewRegistry(), nil) == nil {
		t.Error("the gateway started although the server refuses every object")
	}
	requireNoError(t, archive.New(f, epoch.NewTracker(f.Network)).WriteProgress(t.Context(), archive.Progress{NextHeight: 1}))
	requireNoError(t, startArchive(t.Context(), source, prometheus.NewRegistry(), nil))
	if source.rosterCheck.isConfirmed.Load() {
		t.Error("an archive without a roster object confirmed the keys")
	}
}
