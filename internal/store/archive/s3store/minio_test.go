package s3store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/store/archive"
)

// startMinIO runs MinIO on loopback until the test ends, and exports its credentials.
func startMinIO(t *testing.T) (endpoint string) {
	if _, err := exec.LookPath("minio"); err != nil {
		t.Skip("minio is not on PATH")
	}
	secret := rand.Text()
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", secret)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	requireNoError(t, listener.Close())
	server := exec.CommandContext(t.Context(), "minio", "server", "--quiet", "--address", listener.Addr().String(), "--certs-dir", t.TempDir(), t.TempDir())
	server.Env = append(os.Environ(), "MINIO_ROOT_USER=test", "MINIO_ROOT_PASSWORD="+secret, "MINIO_BROWSER=off", "MINIO_UPDATE=off")
	requireNoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	endpoint = "http://" + listener.Addr().String()
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if response, err := http.Get(endpoint + "/minio/health/cluster"); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			return endpoint
		}
	}
	t.Fatal("timeout waiting until MinIO is ready")
	return ""
}

func TestVersionedBucketWithObjectLock(t *testing.T) {
	store, err := New("s3://locked/some prefix", Options{Endpoint: startMinIO(t)})
	requireNoError(t, err)
	ctx, mode, validity, unit := t.Context(), minio.Governance, uint(1), minio.Days
	if _, err := store.OpenObject(ctx, "key"); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error for an absent bucket is %v, expected another than that of an absent object", err)
	}
	requireNoError(t, store.client.MakeBucket(ctx, "locked", minio.MakeBucketOptions{ObjectLocking: true}))
	requireNoError(t, store.client.SetObjectLockConfig(ctx, "locked", &mode, &validity, &unit))

	cluster, data := retrievaltest.NewCluster(t, 6), retrievaltest.GenerateData(1, 200_000)
	target := archive.New(store, epoch.NewTracker(cluster.Network))
	for _, height := range []uint64{1, 2, 2, 10_000} {
		h := cluster.AddBlock(height, data)
		object := archive.NewObject(h, cluster.CertifyHeader(h), data)
		requireNoError(t, errors.Join(target.WriteBlock(ctx, object), target.ReadBack(ctx, object)))
	}
	listBlocks := func(firstHeight uint64) (heights []uint64, first altda.BlockID) {
		for listed, err := range target.ListBlocks(ctx, firstHeight, 10_000) {
			requireNoError(t, err)
			if heights = append(heights, listed.Height); len(heights) == 1 {
				first = listed.BlockID
			}
		}
		return heights, first
	}
	heights, deleted := listBlocks(2)
	key := fmt.Sprintf("some prefix/%x/000000000000/%016d-%s", cluster.Network.ID, deleted.Height, deleted.Hash)
	requireNoError(t, store.client.RemoveObject(ctx, "locked", key, minio.RemoveObjectOptions{})) // It adds a delete marker.
	remaining, _ := listBlocks(1)
	if actual := fmt.Sprint(heights, remaining); actual != "[2 10000] [1 10000]" {
		t.Errorf("listings are %s, expected [2 10000] and [1 10000]", actual)
	}
	h := cluster.AddBlock(2, data)
	_, readErr := target.ReadCertifiedBlock(ctx, deleted)
	if sizeErr := target.CheckObjectSize(ctx, h, cluster.CertifyHeader(h)); !errors.Is(readErr, fs.ErrNotExist) || !errors.Is(sizeErr, fs.ErrNotExist) {
		t.Errorf("errors for a deleted object are %v and %v, expected %v", readErr, sizeErr, fs.ErrNotExist)
	}
}
