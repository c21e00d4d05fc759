package gateway

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
)

type getFunc func(path string) *httptest.ResponseRecorder

func newMux(cluster *retrievaltest.Cluster) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle(Route, NewHandler(cluster.NewFetcher(), prometheus.NewRegistry()))
	return mux
}

func newGateway(cluster *retrievaltest.Cluster) getFunc {
	mux := newMux(cluster)
	return func(path string) *httptest.ResponseRecorder {
		recorder := httptest.NewRecorder()
		mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
		return recorder
	}
}

func formatPath(height uint64, hash header.Hash) string {
	return fmt.Sprintf("/get/0x%x", Commitment{height, hash}.Encode())
}

func TestStatusIs404OnlyIfBlockCannotExist(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	data := retrievaltest.GenerateData(1, 70_001)
	pruned := cluster.AddBlock(1, []byte("pruned"))
	certified := cluster.AddBlock(3, data)
	uncertified := cluster.AddUncertifiedSquare(4, cluster.ExtendData([]byte("uncertified")))
	cluster.PruneThrough(1)
	get, validPath := newGateway(cluster), formatPath(3, certified.Hash())
	for name, test := range map[string]struct {
		path     string
		expected int
	}{
		"certified block":            {validPath, http.StatusOK},
		"unknown query parameters":   {validPath + "?l1_inclusion_block_number=5&x", http.StatusOK},
		"pruned block":               {formatPath(1, pruned.Hash()), http.StatusNotFound},
		"other hash at the height":   {formatPath(3, header.Hash{1}), http.StatusNotFound},
		"other height for the hash":  {formatPath(2, certified.Hash()), http.StatusNotFound},
		"lost height below the head": {formatPath(2, header.Hash{1}), http.StatusServiceUnavailable},
		"uncertified block":          {formatPath(4, uncertified.Hash()), http.StatusServiceUnavailable},
		"future height":              {formatPath(9, header.Hash{1}), http.StatusServiceUnavailable},
		"not hexadecimal":            {"/get/0xzz", http.StatusBadRequest},
		"truncated":                  {validPath[:len(validPath)-2], http.StatusBadRequest},
		"Keccak commitment":          {"/get/0x" + strings.Repeat("00", 33), http.StatusBadRequest},
	} {
		reply := get(test.path)
		if reply.Code != test.expected || reply.Code == http.StatusOK && !bytes.Equal(reply.Body.Bytes(), data) {
			t.Errorf("%s: reply is %d %.200q, expected status %d", name, reply.Code, reply.Body, test.expected)
		}
	}
}

func TestStorageNodesWithOldDisksCannotEstablishAbsence(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	acknowledged := cluster.AddBlock(1, []byte("acknowledged"))
	cluster.AddBlock(1, []byte("certified by nodes with old disks"))
	cluster.SetLostHeader(acknowledged)
	cluster.SetFault(retrievaltest.FaultCrashed, cluster.Servers...)
	cluster.SetFault(retrievaltest.FaultOldDisk, cluster.Storage[2:]...)
	if reply := newGateway(cluster)(formatPath(1, acknowledged.Hash())); reply.Code != http.StatusServiceUnavailable {
		t.Errorf("reply is %d %q, expected status 503", reply.Code, reply.Body)
	}
}

func TestFailureOfEveryServerIs503(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := retrievaltest.NewCluster(t, 6)
		get, path := newGateway(cluster), formatPath(1, cluster.AddBlock(1, []byte("block")).Hash())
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
		get, path := newGateway(cluster), formatPath(1, cluster.AddBlock(1, []byte("block")).Hash())
		cluster.SetFault(retrievaltest.FaultPaused, cluster.Servers...)
		var requests sync.WaitGroup
		for range maxRequestCount {
			requests.Go(func() { get(path) })
		}
		synctest.Wait()
		if reply := get(path); reply.Code != http.StatusServiceUnavailable || !strings.Contains(reply.Body.String(), "overloaded") {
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
		path := formatPath(1, cluster.AddBlock(1, data).Hash())
		limited := newHandler(cluster.NewFetcher())
		limited.bufferedBytes = service.NewBudget(8 * len(data))
		mux := http.NewServeMux()
		mux.Handle(Route, limited)
		server := servicetest.NewMemoryServer(t, mux)

		var slowClient sync.WaitGroup
		defer slowClient.Wait()
		slowClient.Go(func() { requireDownload(t, server, path, 64<<10, data) })
		synctest.Wait()
		for range 16 {
			server.SendText("GET " + path + " HTTP/1.1\r\nHost: gateway\r\n\r\n")
		}
		synctest.Wait()
		start := time.Now()
		requireDownload(t, server, path, 1<<30, data)
		if elapsed := time.Since(start); elapsed > 3*time.Second {
			t.Errorf("read behind stalled clients took %v, expected at most 3s", elapsed)
		}
	})
}

func TestReadOverSlowLinksSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const megabit, recordSize = 1_000_000 / 8, 64 << 10
		cluster := retrievaltest.NewCluster(t, 12)
		server := servicetest.NewMemoryServer(t, newMux(cluster))
		for length, downlinkRate := range map[int]rate.Limit{8 << 20: 2 * megabit, 1 << 20: megabit} {
			cluster.Downlink = rate.NewLimiter(downlinkRate, recordSize)
			data := retrievaltest.GenerateData(1, length)
			height := uint64(length >> 20)
			requireDownload(t, server, formatPath(height, cluster.AddBlock(height, data).Hash()), megabit, data)
		}
	})
}

func TestCommitmentEncoding(t *testing.T) {
	expected := "0164010000000000000007ab" + strings.Repeat("00", 31)
	if actual := hex.EncodeToString(Commitment{7, header.Hash{0xab}}.Encode()); actual != expected {
		t.Errorf("commitment is %s, expected %s", actual, expected)
	}
}

func FuzzParseCommitment(f *testing.F) {
	f.Add(fmt.Sprintf("0x%x", Commitment{7, header.Hash{0xab}}.Encode()))
	f.Fuzz(func(t *testing.T, text string) {
		commitment, err := parseCommitment(text)
		if actual := hex.EncodeToString(commitment.Encode()); err == nil && !strings.EqualFold(actual, strings.TrimPrefix(text, "0x")) {
			t.Fatalf("%q encodes to %s", text, actual)
		}
	})
}
