package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/store/archive"
)

// damagedStore fails the reads of the objects whose keys contain keyPart, until one is replaced.
type damagedStore struct {
	archive.Store
	keyPart  string
	readErr  error
	replaced sync.Map
}

func (s *damagedStore) OpenObject(ctx context.Context, key string) (io.ReadCloser, error) {
	if _, isReplaced := s.replaced.Load(key); !isReplaced && strings.Contains(key, s.keyPart) {
		return io.NopCloser(iotest.ErrReader(s.readErr)), nil
	}
	return s.Store.OpenObject(ctx, key)
}

func (s *damagedStore) WriteObject(ctx context.Context, key string, content []byte) error {
	err := s.Store.WriteObject(ctx, key, content)
	if err == nil {
		s.replaced.Store(key, nil)
	}
	return err
}

func TestObjectWithAReadErrorIsReplaced(t *testing.T) {
	for _, test := range []struct {
		readErr     error
		failsWrites bool
	}{{syscall.EIO, false}, {syscall.EIO, true}, {archive.ErrUnavailable, false}} {
		runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
			archived := f.addBlock(1)
			f.runFollower(3 * time.Second)
			get := newGateway(t, f.Cluster, HandlerConfig{source: f.startOnStore(&damagedStore{Store: f, keyPart: "-", readErr: test.readErr})})
			f.failsWrites.Store(test.failsWrites)
			get.requireReply(t, formatPath(t, f.Cluster, archived), http.StatusOK, formatBlock(1))
			f.failsWrites.Store(false)
			time.Sleep(5 * time.Second)
			f.PruneThrough(1)
			get.requireReply(t, formatPath(t, f.Cluster, archived), http.StatusOK, formatBlock(1))
		})
	}
}

func TestUnreadableProgressIsReplacedAtTheStart(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		retained := f.addBlock(1)
		f.startOnStore(&damagedStore{Store: f, keyPart: "progress", readErr: syscall.EIO})
		time.Sleep(time.Second)
		f.requireArchived(retained)
	})
}

func TestHeightThatNoQuorumDeniesDoesNotStallTheArchive(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		f.addBlock(1)
		aboveGap := f.addBlock(3)
		f.SetFault(retrievaltest.FaultCrashed, f.Storage[0], f.Storage[2], f.Storage[4])
		if actual := f.runFollower(time.Minute); actual != "{4 [2]}" {
			t.Errorf("progress is %s, expected next height 4 and missing height 2", actual)
		}
		f.requireArchived(aboveGap)
	})
}

func TestTemporaryFilesOfACrashAreRemoved(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		archived := f.addBlock(1)
		f.runFollower(3 * time.Second)
		createFile := func(name string, modifiedAt time.Time) string {
			path := filepath.Join(string(f.Directory), fmt.Sprintf("%x", f.Network.ID), "000000000000", name)
			requireNoError(t, os.WriteFile(path, nil, 0o600))
			requireNoError(t, os.Chtimes(path, modifiedAt, modifiedAt))
			return path
		}
		isKeptByPath := map[string]bool{
			createFile(".crashed.1.tmp", time.Now()):                           false,
			createFile(".other-gateway.2.tmp", time.Now().Add(archiveTimeout)): true,
			createFile("notes.tmp", time.Now()):                                true,
		}
		f.runFollower(3 * archiveTimeout)
		for path, isKept := range isKeptByPath {
			if _, err := os.Stat(path); (err == nil) != isKept {
				t.Errorf("%s: Stat returned %v, expected existence %t", filepath.Base(path), err, isKept)
			}
		}
		f.requireArchived(archived)
	})
}

// unlistableStore reports an absent object as S3 does without s3:ListBucket.
type unlistableStore struct{ archive.Store }

func (s unlistableStore) OpenObject(ctx context.Context, key string) (io.ReadCloser, error) {
	object, err := s.Store.OpenObject(ctx, key)
	if err != nil {
		return nil, archive.ErrAbsentOrForbidden
	}
	return object, nil
}

func (s unlistableStore) GetObjectSize(ctx context.Context, key string) (int64, error) {
	if size, _ := s.Store.GetObjectSize(ctx, key); size > 0 {
		return size, nil
	}
	return 0, archive.ErrAbsentOrForbidden
}

func (unlistableStore) ListObjects(context.Context, string, string) ([]archive.ObjectInfo, error) {
	return nil, os.ErrPermission
}

func TestBlocksAreArchivedWithoutPermissionToList(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		f.runFollower(time.Second)
		get, followed := f.newGateway(f.startOnStore(unlistableStore{f})), f.addBlock(1)
		requested := f.AddUncertifiedSquare(2, f.ExtendData([]byte(formatBlock(2)))) // Only its commitment has the certificate.
		get.requireReply(t, formatPath(t, f.Cluster, requested), http.StatusOK, formatBlock(2))
		time.Sleep(5 * time.Second)
		f.PruneThrough(2)
		f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
		get.requireReply(t, formatPath(t, f.Cluster, followed), http.StatusOK, formatBlock(1))
		get.requireReply(t, formatPath(t, f.Cluster, requested), http.StatusOK, formatBlock(2))
	})
}
