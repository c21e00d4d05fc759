package gateway

import (
	"context"
	"io"
	"io/fs"
	"net/http"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/store/archive"
)

// stalledStore ignores its caller's context, like a directory on a hung network file system.
type stalledStore struct{ archive.Store }

const stallDuration = 24 * time.Hour

func (stalledStore) OpenObject(context.Context, string) (io.ReadCloser, error) {
	time.Sleep(stallDuration)
	return nil, fs.ErrNotExist
}

func TestStalledArchiveDoesNotBlockReadsFromTheNetwork(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		source := f.newSource(true)
		source.archive = archive.New(stalledStore{f}, f.Network)
		get, path, start := newGateway(t, f.Cluster, HandlerConfig{source: source}), formatPath(t, f.Cluster, f.addBlock(1)), time.Now()
		for range 20 {
			get.requireReply(t, path, http.StatusOK, formatBlock(1))
		}
		if elapsed := time.Since(start); elapsed > archiveTimeout+time.Minute {
			t.Errorf("20 reads took %v, expected one archiveTimeout", elapsed)
		}
		time.Sleep(stallDuration)
		if count := source.stalledReadCount.Load(); count != 0 {
			t.Errorf("stalledReadCount is %d after the stall, expected 0", count)
		}
	})
}
