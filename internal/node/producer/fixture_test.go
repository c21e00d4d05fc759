package producer_test

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/node/producer"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

const (
	uploadChunkSize  = 512 << 10
	testMaxBlockSize = 3*uploadChunkSize + 1
	// testCertifyTimeout keeps the simulated time of refused submissions short.
	testCertifyTimeout = 4 * time.Second
)

// setup holds the optional parameters of a fixture.
type setup struct {
	options   producer.Options
	configure func(*roster.Network)
	// hasVotingRelays runs whole relays. Otherwise they only store and witness, and no block gets a joint certificate.
	hasVotingRelays bool
	// standbyCount further producers are in the roster. The fixture starts only producer 0.
	standbyCount int
	route        route
}

// route selects how submitData, submitWithKey and submitWithoutReceipt reach the producer.
type route struct {
	isBlob bool
	// isFrame makes a receipt fail at POST /put, for lack of a joint certificate. Otherwise the client disconnects.
	isFrame bool
}

func (r route) getPath() string {
	if r.isBlob {
		return "/v1/blobs/alt-da"
	}
	return "/v1/blocks"
}

// runOnEveryRoute runs a test of unsent receipts with raw blocks and with blobs.
func runOnEveryRoute(t *testing.T, s setup, test func(*testing.T, *fixture)) {
	t.Parallel()
	for name, selected := range map[string]route{"Block": {}, "BlockFrame": {isFrame: true}, "Blob": {isBlob: true}, "BlobFrame": {isBlob: true, isFrame: true}} {
		t.Run(name, func(t *testing.T) {
			s := s
			s.route = selected
			runCustomTest(t, s, test)
		})
	}
}

func setMaxBlockSize(size int) func(*roster.Network) {
	return func(network *roster.Network) { network.MaxBlockSize = size }
}

func setRetention(retention time.Duration) func(*roster.Network) {
	return func(network *roster.Network) { network.Retention = retention }
}

// fixture runs producer processes, 6 storage nodes and 6 relays in simulated time. The embedded process gets the requests.
// Every reply is checked against the earlier ones: a height has one receipt.
type fixture struct {
	*storagetest.Cluster
	*process
	t         *testing.T
	setup     setup
	processes []*process
	receipts  sync.Map // from a height to its header.Hash
}

type process struct {
	runtime *service.Runtime
	mesh    *transporttest.Process
	// stop returns the error with which the process's tasks ended.
	stop func() error
}

func runProducerTest(t *testing.T, test func(*testing.T, *fixture)) { runCustomTest(t, setup{}, test) }

func runCustomTest(t *testing.T, s setup, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Emulated links deliver their data even after both ends have closed.
		s.options.CertifyTimeout = cmp.Or(s.options.CertifyTimeout, testCertifyTimeout)
		network, keys := rostertest.NewNetworkWithProducers(t, 1+s.standbyCount, 6, storagetest.RelayCount)
		f := &fixture{Cluster: storagetest.NewClusterOfNetwork(t, network, keys), t: t, setup: s}
		if f.Network.MaxBlockSize = testMaxBlockSize; s.route == (route{isFrame: true}) {
			f.Network.MaxBlockSize = 32 // No frame leaves room for an index, so each becomes a raw block.
		}
		if s.configure != nil {
			s.configure(f.Network)
		}
		f.startServers(f.listServers(0, 6)...)
		f.restartProducer(t.TempDir())
		f.waitUntilProducerIsReady()
		test(t, f)
	})
}

// listServers returns the storage nodes and the relays with indices in [start, end).
func (f *fixture) listServers(start, end int) []roster.NodeID {
	return slices.Concat(f.Storage[start:end], f.Relays[start:end])
}

func (f *fixture) startServers(servers ...roster.NodeID) {
	for _, server := range servers {
		if server.Role == roster.RoleStorage || !f.setup.hasVotingRelays {
			f.StartNodes(server)
			continue
		}
		f.StartCustomNode(server, func(runtime *service.Runtime) []func(context.Context) error {
			started, err := relay.New(runtime)
			f.RequireNoError(err)
			return started.ListTasks(transporttest.NewListener())
		})
	}
	for _, p := range f.processes {
		p.mesh.RedialAll()
	}
}

// eraseServers restarts servers with empty disks.
func (f *fixture) eraseServers(servers ...roster.NodeID) {
	f.StopNodes(servers...)
	f.RemovePath("", servers...)
	f.startServers(servers...)
}

// startProcess starts a producer beside any running one, and directs the requests to it.
func (f *fixture) startProcess(dataDirectory string) error {
	return f.startProcessOf(f.Producer, dataDirectory)
}

func (f *fixture) startProcessOf(id roster.NodeID, dataDirectory string) error {
	mesh := f.Hub.JoinProcess(id)
	logger := slog.New(slog.NewTextHandler(f.t.Output(), &slog.HandlerOptions{Level: slog.LevelInfo}))
	runtime, err := service.OpenWithMesh(service.Config{Network: f.Network, Key: f.Keys[id], DataDirectory: dataDirectory, Logger: logger}, roster.RoleProducer, mesh)
	f.RequireNoError(err)
	tasks, err := producer.NewTasks(runtime, f.setup.options)
	if err != nil {
		runtime.Close()
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var group errgroup.Group
	for _, task := range tasks {
		group.Go(func() error { return task(ctx) })
	}
	mesh.Start()
	started := &process{runtime: runtime, mesh: mesh, stop: sync.OnceValue(func() error {
		mesh.BlockLinks()
		mesh.Close()
		cancel()
		defer runtime.Close()
		return group.Wait()
	})}
	f.t.Cleanup(func() { _ = started.stop() })
	f.process, f.processes = started, append(f.processes, started)
	synctest.Wait()
	return nil
}

// restartProducer gives the new process the time that an election takes.
func (f *fixture) restartProducer(dataDirectory string) {
	if f.process != nil {
		f.RequireNoError(f.stop())
	}
	f.RequireNoError(f.startProcess(dataDirectory))
	time.Sleep(time.Second)
}

func (p *process) isReady() bool { return p.runtime.IsReady() }

func (f *fixture) waitUntilProducerIsReady() {
	f.t.Helper()
	f.WaitUntil("the producer is ready", f.isReady)
}

// copyDisk returns the producer's data directory as a crash at this moment would leave it.
func (f *fixture) copyDisk() string {
	synctest.Wait()
	directory := f.t.TempDir()
	f.RequireNoError(os.CopyFS(directory, os.DirFS(f.runtime.DataDirectory)))
	return directory
}

// reply is an HTTP response with its decoded JSON body, if it has one.
type reply struct {
	blocklog.ID
	Error     string `json:"error"`
	Certified bool   `json:"certified"`
	recorder  *httptest.ResponseRecorder
}

func newRequest(method, path string, body io.Reader) *http.Request {
	return httptest.NewRequest(method, "http://127.0.0.1"+path, body)
}

func newSubmission(data string) *http.Request {
	return newRequest(http.MethodPost, "/v1/blocks", strings.NewReader(data))
}

func (f *fixture) sendRequest(request *http.Request, expectedStatus int) reply {
	f.t.Helper()
	return f.sendRequestTo(f.process, request, expectedStatus)
}

func (f *fixture) sendRequestTo(p *process, request *http.Request, expectedStatus int) reply {
	f.t.Helper()
	result := reply{recorder: httptest.NewRecorder()}
	p.runtime.Mux.ServeHTTP(result.recorder, request)
	_ = json.Unmarshal(result.recorder.Body.Bytes(), &result)
	if result.recorder.Code != expectedStatus {
		f.t.Errorf("%s %s with headers %v: reply is %d %.400q, expected status %d",
			request.Method, request.URL, request.Header, result.recorder.Code, result.recorder.Body, expectedStatus)
	}
	if result.recorder.Code == http.StatusOK && request.Method == http.MethodPost && result.Height > 0 {
		if first, _ := f.receipts.LoadOrStore(result.Height, result.Hash); first != result.Hash {
			f.t.Errorf("height %d has the receipts %s and %s", result.Height, first, result.Hash)
		}
	}
	return result
}

func (f *fixture) submitData(data string, expectedStatus int, expectedHeight uint64) reply {
	f.t.Helper()
	result := f.sendRequest(newKeyedRequest(f.setup.route.getPath(), data, ""), expectedStatus)
	if result.Height != expectedHeight {
		f.t.Errorf("block %.20q has height %d, expected %d", data, result.Height, expectedHeight)
	}
	return result
}

// newKeyedRequest sends no key if that is empty.
func newKeyedRequest(path, data, key string) *http.Request {
	request := newRequest(http.MethodPost, path, strings.NewReader(data))
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	return request
}

func newKeyedSubmission(data, key string) *http.Request {
	return newKeyedRequest("/v1/blocks", data, key)
}

func (f *fixture) submitWithKey(data, key string, expectedStatus int, expectedHeight uint64) reply {
	f.t.Helper()
	request := newKeyedRequest(f.setup.route.getPath(), data, key)
	request.Header.Set("Idempotency-Key", key) // An empty one is sent too.
	result := f.sendRequest(request, expectedStatus)
	if result.Height != expectedHeight {
		f.t.Errorf("block %.20q with key %q has height %d, expected %d", data, key, result.Height, expectedHeight)
	}
	return result
}

// lostClientContext is that of a client whose disconnection the producer notices only when it is about to reply.
type lostClientContext struct{ context.Context }

func (lostClientContext) Err() error { return context.Canceled }

// submitWithoutReceipt leaves a certified block with an unsent receipt, and returns after the certify timeout. key may be empty.
func (f *fixture) submitWithoutReceipt(data, key string) {
	f.t.Helper()
	if f.setup.route.isFrame {
		refusal := f.sendRequest(newKeyedRequest("/put", data, key), http.StatusServiceUnavailable)
		if reason := refusal.recorder.Header().Get("Dasnet-Error"); !strings.Contains(reason, "joint certificate") {
			f.t.Fatalf("reason is %q, expected the lack of a joint certificate", reason)
		}
		return
	}
	request := newKeyedRequest(f.setup.route.getPath(), data, key).WithContext(lostClientContext{context.Background()})
	if reason := f.sendRequest(request, http.StatusServiceUnavailable).Error; !strings.Contains(reason, "ended before the receipt") {
		f.t.Fatalf("reason is %q, expected the end of the request", reason)
	}
	time.Sleep(f.setup.options.CertifyTimeout)
}

// startOutage stops half of the storage nodes, so that blocks get a height but are not dispersed. The result ends it.
func (f *fixture) startOutage() (endOutage func()) {
	f.StopNodes(f.Storage[3:]...)
	synctest.Wait()
	return func() {
		f.startServers(f.Storage[3:]...)
		f.WaitUntilReady(f.Storage...)
	}
}

// findHeaders returns the headers that the servers have at height.
func (f *fixture) findHeaders(height uint64) (headers []header.Header) {
	reader := f.Hub.NewReader()
	defer reader.Close()
	fetcher, excluded := retrieval.NewFetcher(reader, f.Network, retrieval.Options{}), header.Hash{}
	for range 2 {
		found, err := fetcher.FindConflict(f.t.Context(), height, excluded)
		if err != nil {
			break
		}
		headers, excluded = append(headers, found), found.Hash()
	}
	return headers
}

func (f *fixture) requireHeaderCount(height uint64, expected int) {
	f.t.Helper()
	if headers := f.findHeaders(height); len(headers) != expected {
		f.t.Errorf("servers have %d headers at height %d, expected %d", len(headers), height, expected)
	}
}

func (f *fixture) listPendingFiles() []string {
	paths, err := filepath.Glob(filepath.Join(f.runtime.DataDirectory, blocklog.PendingDirectoryName, "*"))
	f.RequireNoError(err)
	return paths
}

// requireIdle fails if leased bytes or a block file remain after a shutdown.
func (f *fixture) requireIdle() {
	f.t.Helper()
	f.RequireNoError(f.stop())
	if paths, leasedBytes := f.listPendingFiles(), servicetest.ReadMetric(f.t, f.runtime, "dasnet_producer_pending_bytes", ""); len(paths) > 0 || leasedBytes != 0 {
		f.t.Errorf("files %v and %v leased bytes remain", paths, leasedBytes)
	}
}

func (f *fixture) requireErrorText(refusal reply, expected string) {
	f.t.Helper()
	if !strings.Contains(refusal.Error, expected) {
		f.t.Errorf("error is %q, expected it to contain %q", refusal.Error, expected)
	}
}
