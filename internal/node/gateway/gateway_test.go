package gateway

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
)

type getFunc func(path string) *httptest.ResponseRecorder

func newTestHandler(t *testing.T, cluster *retrievaltest.Cluster, config HandlerConfig) *handler {
	config.Network, config.Fetcher, config.Logger = cluster.Network, cluster.NewChainFetcher(), slog.New(slog.DiscardHandler)
	h, err := newHandler(config, func(string) {})
	if err != nil {
		t.Fatal(err)
	}
	return h
}

func newMux(h *handler) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle(Route, h)
	return mux
}

func newGateway(t *testing.T, cluster *retrievaltest.Cluster, config HandlerConfig) getFunc {
	mux := newMux(newTestHandler(t, cluster, config))
	return func(path string) *httptest.ResponseRecorder {
		recorder := httptest.NewRecorder()
		mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
		return recorder
	}
}

func encodeCommitment(t *testing.T, cluster *retrievaltest.Cluster, h header.Header) []byte {
	return altda.Encode(h, headertest.CertifyJoint(t, cluster.Network, cluster.Keys, h.Hash()), cluster.Approvals...)
}

func formatPath(t *testing.T, cluster *retrievaltest.Cluster, h header.Header) string {
	return fmt.Sprintf("/get/0x%x", encodeCommitment(t, cluster, h))
}

func formatLegacyPath(height uint64, hash header.Hash) string {
	return fmt.Sprintf("/get/0x016401%016x%s", height, hash)
}

// requireReply also requires a reason exactly if the body is empty.
func (get getFunc) requireReply(t *testing.T, path string, expectedStatus int, expectedBody string) {
	t.Helper()
	reply := get(path)
	reason := reply.Header().Get("Dasnet-Error")
	if reply.Code != expectedStatus || reply.Body.String() != expectedBody || (reason == "") == (expectedBody == "") {
		t.Errorf("reply to %.100s is %d %.40q with reason %q, expected %d %.40q", path, reply.Code, reply.Body, reason, expectedStatus, expectedBody)
	}
}

func TestValidCommitmentIsAnsweredWithItsBlockOr503(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	data := retrievaltest.GenerateData(1, 70_001)
	get, path := newGateway(t, cluster, HandlerConfig{}), formatPath(t, cluster, cluster.AddBlock(1, data))
	get.requireReply(t, path+"?l1_inclusion_block_number=5&x", http.StatusOK, string(data))
	cluster.Network.MaxBlockSize = 1
	get.requireReply(t, path, http.StatusOK, string(data))
	cluster.Network.Epoch++
	get.requireReply(t, path, http.StatusServiceUnavailable, "")
	cluster.Network.Epoch--
	cluster.PruneThrough(1)
	get.requireReply(t, path, http.StatusServiceUnavailable, "")
	get.requireReply(t, "/get/0xzz", http.StatusBadRequest, "")
}

func TestInvalidCommitmentStaysEmptyWhateverServersKnow(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	get := newGateway(t, cluster, HandlerConfig{})
	signed := cluster.AddUncertifiedSquare(1, cluster.ExtendData([]byte("certified after it was posted")))
	storageOnly := altda.Encode(signed, headertest.Certify(t, cluster.Network, cluster.Keys, signed.Hash()))
	get.requireReply(t, formatPath(t, cluster, cluster.AddBlock(2, []byte("valid"))), http.StatusOK, "valid")
	get.requireReply(t, "/get/0x01", http.StatusOK, "") // A server confirms the network file once.
	cluster.ReplyBytes.Store(0)
	for _, changeNetwork := range []func(){
		func() {},
		func() { cluster.CertifyHeader(signed) },
		func() { cluster.PruneThrough(1) },
		func() { cluster.SetFault(retrievaltest.FaultCrashed, cluster.Servers...) },
	} {
		changeNetwork()
		get.requireReply(t, formatLegacyPath(1, signed.Hash()), http.StatusOK, "")
		get.requireReply(t, fmt.Sprintf("/get/0x%x", storageOnly), http.StatusOK, "")
	}
	if replyBytes := cluster.ReplyBytes.Load(); replyBytes != 0 {
		t.Errorf("servers sent %d bytes, expected an offline decision", replyBytes)
	}
}

func TestLegacyCommitmentsFollowThePinnedList(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	listed := formatLegacyPath(1, cluster.AddBlock(1, []byte("listed")).Hash())
	unlistedHash := cluster.AddBlock(2, []byte("unlisted")).Hash()
	unlisted := formatLegacyPath(2, unlistedHash)
	absent := []string{formatLegacyPath(1, header.Hash{1}), formatLegacyPath(1, unlistedHash), formatLegacyPath(9, header.Hash{1})}

	cluster.Network.LegacyCommitments = ""
	unpinned := newGateway(t, cluster, HandlerConfig{})
	content, listPath := "0x01"+strings.TrimPrefix(listed, "/get/0x")+"\r\n", filepath.Join(t.TempDir(), "list")
	if err := os.WriteFile(listPath, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	cluster.Network.LegacyCommitments = fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	pinned := newGateway(t, cluster, HandlerConfig{LegacyCommitmentsFile: listPath})

	unpinned.requireReply(t, unlisted, http.StatusOK, "unlisted")
	pinned.requireReply(t, listed, http.StatusOK, "listed")
	pinned.requireReply(t, unlisted, http.StatusServiceUnavailable, "") // Derivation may still be before the upgrade.
	pinned.requireReply(t, formatPath(t, cluster, cluster.AddBlock(3, []byte("valid"))), http.StatusOK, "valid")
	pinned.requireReply(t, unlisted, http.StatusOK, "")
	pinned.requireReply(t, listed, http.StatusOK, "listed")
	for _, path := range absent {
		unpinned.requireReply(t, path, http.StatusServiceUnavailable, "")
		pinned.requireReply(t, path, http.StatusOK, "")
	}
	cluster.PruneThrough(2)
	pinned.requireReply(t, listed, http.StatusServiceUnavailable, "")
	pinned.requireReply(t, absent[0], http.StatusOK, "")

	cluster.Network.LegacyCommitments = strings.Repeat("0", 64)
	for path, expected := range map[string]string{"": "--legacy-commitments", listPath: "SHA-256 digest", "gateway.go": "gateway.go:1:"} {
		if _, err := altda.LoadLegacyList(cluster.Network, path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for list %q is %v, expected %q", path, err, expected)
		}
	}
}

func TestFailureOfEveryServerIs503(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := retrievaltest.NewCluster(t, 6)
		get, path := newGateway(t, cluster, HandlerConfig{}), formatPath(t, cluster, cluster.AddBlock(1, []byte("block")))
		for _, fault := range []retrievaltest.Fault{retrievaltest.FaultCrashed, retrievaltest.FaultStalled, retrievaltest.FaultCorrupt, retrievaltest.FaultEmptyDisk} {
			cluster.SetFault(fault, cluster.Servers...)
			if reply := get(path); reply.Code != http.StatusServiceUnavailable {
				t.Errorf("%s servers: reply is %d %q, expected status 503", fault, reply.Code, reply.Body)
			}
		}
	})
}

func TestOverloadIsRefusedAndEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := retrievaltest.NewCluster(t, 6)
		get, path := newGateway(t, cluster, HandlerConfig{}), formatPath(t, cluster, cluster.AddBlock(1, []byte("block")))
		cluster.SetFault(retrievaltest.FaultPaused, cluster.Servers...)
		var requests sync.WaitGroup
		for range maxRequestCount {
			requests.Go(func() { get(path) })
		}
		synctest.Wait()
		if reply := get(path); reply.Code != http.StatusServiceUnavailable || !strings.Contains(reply.Header().Get("Dasnet-Error"), "overloaded") {
			t.Errorf("reply is %d %q, expected an overload refusal", reply.Code, reply.Body)
		}
		requests.Wait()
		cluster.SetFault(retrievaltest.FaultNone, cluster.Servers...)
		if reply := get(path); reply.Body.String() != "block" {
			t.Errorf("reply after the overload is %d %q", reply.Code, reply.Body)
		}
	})
}

func requireDownload(t *testing.T, server *servicetest.MemoryServer, path string, bytesPerSecond int, expected []byte) {
	t.Helper()
	response, err := server.Client.Get("http://gateway" + path)
	if err != nil {
		t.Error(err)
		return
	}
	defer response.Body.Close()
	actual, err := io.ReadAll(servicetest.NewSlowReader(response.Body, bytesPerSecond))
	if !bytes.Equal(actual, expected) {
		t.Errorf("reply is %d with %d bytes and error %v: %.200q", response.StatusCode, len(actual), err, actual)
	}
}

func TestClientsThatDoNotReadAreEvictedAndSlowOnesAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := retrievaltest.NewCluster(t, 6)
		data := retrievaltest.GenerateData(1, 512<<10)
		path := formatPath(t, cluster, cluster.AddBlock(1, data))
		limited := newTestHandler(t, cluster, HandlerConfig{})
		limited.replies = newReplyTable(8 * len(data))
		var dropReasons sync.Map
		limited.countDrop = func(reason string) { dropReasons.Store(reason, nil) }
		server := servicetest.NewMemoryServer(t, newMux(limited))

		var slowClient sync.WaitGroup
		defer slowClient.Wait()
		slowClient.Go(func() { requireDownload(t, server, path, 64<<10, data) })
		synctest.Wait()
		for height := range uint64(16) { // Readers of one block would share their buffer.
			server.SendText("GET " + formatPath(t, cluster, cluster.AddBlock(2+height, data)) + " HTTP/1.1\r\nHost: gateway\r\n\r\n")
		}
		synctest.Wait()
		start := time.Now()
		requireDownload(t, server, formatPath(t, cluster, cluster.AddBlock(18, data)), 1<<30, data)
		if elapsed := time.Since(start); elapsed > 3*time.Second {
			t.Errorf("read behind stalled clients took %v, expected at most 3s", elapsed)
		}
		if _, found := dropReasons.Load("read_interrupted"); !found {
			t.Error("no eviction was counted")
		}
	})
}

func TestReadOverSlowLinksSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const megabit, recordSize = 1_000_000 / 8, 64 << 10
		cluster := retrievaltest.NewCluster(t, 12)
		server := servicetest.NewMemoryServer(t, newMux(newTestHandler(t, cluster, HandlerConfig{})))
		for length, downlinkRate := range map[int]rate.Limit{8 << 20: 2 * megabit, 1 << 20: megabit} {
			cluster.Downlink = rate.NewLimiter(downlinkRate, recordSize)
			data := retrievaltest.GenerateData(1, length)
			height := uint64(length >> 20)
			requireDownload(t, server, formatPath(t, cluster, cluster.AddBlock(height, data)), megabit, data)
		}
	})
}

func TestReadThatGetsItsBufferLateStillWaitsForDecodingMemory(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		path, h := formatPath(t, f.Cluster, f.addBlock(1)), newTestHandler(t, f.Cluster, HandlerConfig{})
		lease := h.replies.budget.NewLease()
		requireNoError(t, lease.Resize(t.Context(), maxBufferedBytes))
		requireNoError(t, h.decodingBytes.Acquire(t.Context(), maxDecodingBytes))
		time.AfterFunc(queueTimeout-2*time.Second, lease.Release)
		time.AfterFunc(queueTimeout+time.Second, func() { h.decodingBytes.Release(maxDecodingBytes) })
		reply := httptest.NewRecorder()
		if newMux(h).ServeHTTP(reply, httptest.NewRequest(http.MethodGet, path, nil)); reply.Body.String() != formatBlock(1) {
			t.Errorf("status is %d with reason %q, expected the block", reply.Code, reply.Header().Get("Dasnet-Error"))
		}
	})
}
