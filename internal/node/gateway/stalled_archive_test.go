package gateway

import (
	"context"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/store/archive"
)

// stalledStore ignores its caller's context, like a directory on a hung network file system.
type stalledStore struct{ archive.Store }

const stallDuration = 24 * time.Hour

func isBlockKey(key string) bool { return strings.Contains(key, "-") }

func (s stalledStore) OpenObject(ctx context.Context, key string) (io.ReadCloser, error) {
	if !isBlockKey(key) {
		return s.Store.OpenObject(ctx, key)
	}
	time.Sleep(stallDuration)
	return nil, fs.ErrNotExist
}

func TestStalledArchiveDoesNotBlockReadsFromTheNetwork(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		source := f.newSource(true)
		source.archive = archive.New(stalledStore{f}, source.fetcher.Chain)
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

// stalledWriteStore reads at once, like a frozen file system.
type stalledWriteStore struct{ archive.Store }

func (s stalledWriteStore) WriteObject(ctx context.Context, key string, content []byte) error {
	if !isBlockKey(key) {
		return s.Store.WriteObject(ctx, key, content)
	}
	time.Sleep(stallDuration)
	return syscall.EIO
}

func TestStalledArchiveWriteDoesNotBlockReadsFromTheNetwork(t *testing.T) {
	for _, isLegacy := range []bool{false, true} {
		runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
			archived := f.addBlock(1)
			f.runFollower(3 * time.Second)
			f.PruneThrough(1)
			corrupt := f.addBlock(2)
			source := f.startOnStore(stalledWriteStore{&damagedStore{Store: f, keyPart: "2-", readErr: syscall.EIO}})
			get, path, start := f.newGateway(source), formatPath(t, f.Cluster, corrupt), time.Now()
			if isLegacy {
				path = formatLegacyPath(2, corrupt.Hash())
			}
			for range 5 {
				get.requireReply(t, path, http.StatusOK, formatBlock(2))
			}
			get.requireReply(t, formatPath(t, f.Cluster, archived), http.StatusOK, formatBlock(1))
			if elapsed := time.Since(start); elapsed > 30*time.Second {
				t.Errorf("6 reads took %v, expected at most 5 s each", elapsed)
			}
			if progress := formatProgress(source.archiver.GetProgress()); progress != "{3 [2]}" {
				t.Errorf("progress is %s, expected that height 2 still waits for its copy", progress)
			}
		})
	}
}
