package producer

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/server/reservation"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

const testMaxBlockSize = 3*uploadChunkSize + 1

// fixture runs a producer in simulated time against in-memory storage nodes. On
// every dispersal it checks that the block is on disk, that its height has no
// other header, and that storage nodes would accept the height.
type fixture struct {
	*retrievaltest.Cluster
	t        *testing.T
	producer *producer
	servers  *reservationServers
	// stopProducer returns the error with which the producer's tasks ended.
	stopProducer func() error
	// dropsBlocks makes dispersals reach no node that answers lookups.
	dropsBlocks atomic.Bool
	// contestedHeight is a height at which storage nodes certify nothing.
	contestedHeight atomic.Uint64
	// failsConfirmations leaves certified blocks without a receipt.
	failsConfirmations atomic.Bool
	// crashesAtDispersal makes the next dispersal crash every server but the 4 storage nodes that certify it.
	crashesAtDispersal atomic.Bool

	mutex           sync.Mutex
	headers         map[uint64]header.Header
	certifiedHeight uint64
	latestCertified header.Header // as the sender knows it
}

func runProducerTest(t *testing.T, options Options, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Cluster: retrievaltest.NewCluster(t, 6), t: t, headers: map[uint64]header.Header{}}
		f.Network.MaxBlockSize = testMaxBlockSize
		f.servers = newReservationServers(t, f.Cluster, f.dropsBlocks.Load)
		f.requireNoError(f.startProducer(t.TempDir(), options))
		test(t, f)
	})
}

type clusterMesh struct {
	transport.Mesh
	servers *reservationServers
}

func (m clusterMesh) Request(ctx context.Context, to roster.NodeID, kind transport.Kind, payload []byte, maxReplySize int) ([]byte, error) {
	return m.servers.Request(ctx, to, kind, payload, maxReplySize)
}

func (m clusterMesh) HandleRequest(kind transport.Kind, options transport.RequestOptions, handler transport.RequestHandler) {
	if kind == reservation.KindCopy {
		m.servers.serveProducerCopy = handler
	}
	m.Mesh.HandleRequest(kind, options, handler)
}

func (m clusterMesh) IsConnected(peer roster.NodeID) bool {
	return m.servers.cluster.GetFault(peer) != retrievaltest.FaultCrashed
}

func newClusterRuntime(t testing.TB, servers *reservationServers, dataDirectory string) *service.Runtime {
	cluster := servers.cluster
	key := cluster.Keys[roster.NodeID{Role: roster.RoleProducer}]
	runtime := servicetest.NewRuntime(t, transporttest.NewHub(cluster.Network), cluster.Network, key, dataDirectory)
	runtime.Mesh = clusterMesh{runtime.Mesh, servers}
	return runtime
}

func (f *fixture) startProducer(dataDirectory string, options Options) (err error) {
	if f.producer, err = newProducer(newClusterRuntime(f.t, f.servers, dataDirectory), options); err != nil {
		return err
	}
	f.producer.sender = f
	f.latestCertified = header.Header{}
	if err := f.producer.restoreState(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(f.t.Context())
	var tasks errgroup.Group
	for _, task := range f.producer.listTasks() {
		tasks.Go(func() error { return task(ctx) })
	}
	f.stopProducer = func() error {
		cancel()
		return tasks.Wait()
	}
	f.t.Cleanup(func() { _ = tasks.Wait() })
	synctest.Wait()
	return nil
}

// copyDisk returns the data directory as a crash at this moment would leave it.
func (f *fixture) copyDisk() string {
	synctest.Wait()
	directory := f.t.TempDir()
	f.requireNoError(os.CopyFS(directory, os.DirFS(f.producer.runtime.DataDirectory)))
	return directory
}

func (f *fixture) restartProducer(dataDirectory string) {
	f.requireNoError(f.stopProducer())
	f.requireNoError(f.startProducer(dataDirectory, f.producer.options))
}

func (*fixture) IsWaiting(header.Hash) bool { return false }

func (f *fixture) SetLatestCertificate(certified header.Header, certificate header.Certificate) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if certified.Height > f.latestCertified.Height && certificate.Verify(f.Network, certified.Hash()) == nil {
		f.latestCertified = certified
	}
}

// ConfirmHeader takes every running server as a witness.
func (f *fixture) ConfirmHeader(context.Context, header.Header, header.Certificate) error {
	if f.failsConfirmations.Load() {
		return transport.ErrNotConnected
	}
	return f.Network.CheckWitnessQuorum(f.producer.runtime.Mesh.IsConnected)
}

func (f *fixture) readBlockFile(id blockID) ([]byte, error) {
	paths, _ := filepath.Glob(filepath.Join(f.producer.store.pendingDirectory, id.formatName()+"*"+blockSuffix))
	if len(paths) != 1 {
		return nil, fmt.Errorf("block files are %q, expected one", paths)
	}
	return os.ReadFile(paths[0])
}

func (f *fixture) Disperse(signed header.Header, extended *square.Square, _ int) {
	if f.crashesAtDispersal.Swap(false) {
		f.SetFault(retrievaltest.FaultCrashed, f.Servers[4:]...)
	}
	data, err := f.readBlockFile(getBlockID(signed))
	if string(data) != string(extended.AppendBlock(nil)) {
		f.t.Errorf("height %d was dispersed without its block on disk: %v", signed.Height, err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if previous, found := f.headers[signed.Height]; found && previous != signed {
		f.t.Errorf("two headers were signed for height %d", signed.Height)
	}
	if signed.Height > f.certifiedHeight+header.HeightWindow {
		f.t.Errorf("height %d is outside the window above certified height %d", signed.Height, f.certifiedHeight)
	}
	f.headers[signed.Height] = signed
	if !f.dropsBlocks.Load() && signed.Height != f.contestedHeight.Load() {
		certificate := f.CertifyHeader(f.AddUncertifiedSquare(signed.Height, f.ExtendData(data)))
		f.certifiedHeight = max(f.certifiedHeight, signed.Height)
		f.producer.handleCertificate(signed, certificate)
	}
}

// reply is an HTTP response with its decoded JSON body, if it has one.
type reply struct {
	blockID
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
	result := reply{recorder: httptest.NewRecorder()}
	f.producer.runtime.Mux.ServeHTTP(result.recorder, request)
	_ = json.Unmarshal(result.recorder.Body.Bytes(), &result)
	if result.recorder.Code != expectedStatus {
		f.t.Errorf("%s %s with headers %v: reply is %d %.300q, expected status %d",
			request.Method, request.URL, request.Header, result.recorder.Code, result.recorder.Body, expectedStatus)
	}
	return result
}

func (f *fixture) submitData(data string, expectedStatus int, expectedHeight uint64) reply {
	f.t.Helper()
	result := f.sendRequest(newSubmission(data), expectedStatus)
	if result.Height != expectedHeight {
		f.t.Errorf("block %.20q has height %d, expected %d", data, result.Height, expectedHeight)
	}
	return result
}

// requireIdle fails if a reservation or a block file remains after a shutdown.
func (f *fixture) requireIdle() {
	f.t.Helper()
	f.requireNoError(f.stopProducer())
	files, err := os.ReadDir(f.producer.store.pendingDirectory)
	if status := f.producer.pending.getStatus(); err != nil || len(files) > 0 || status.reservedBytes != 0 {
		f.t.Errorf("files %v (error %v) and %d reserved bytes remain", files, err, status.reservedBytes)
	}
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}
