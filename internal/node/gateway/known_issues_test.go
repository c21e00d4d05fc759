package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

// checkSkipped returns an error unless op-node continues past the commitment in path.
func (get getFunc) checkSkipped(path string) error {
	if reply := get(path); reply.Code != http.StatusOK {
		return fmt.Errorf("status %d halts the rollup: %s", reply.Code, reply.Header().Get("Dasnet-Error"))
	}
	return nil
}

// checkNotDiscarded returns an error if op-node continues without the block of the commitment in path.
func (get getFunc) checkNotDiscarded(path string) error {
	if reply := get(path); reply.Code == http.StatusOK && reply.Body.Len() == 0 {
		return fmt.Errorf("a valid commitment was discarded: %s", reply.Header().Get("Dasnet-Error"))
	}
	return nil
}

func TestInvalidLegacyCommitmentIsSkippedWithoutAList(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	cluster.Network.LegacyCommitments = ""
	knownissuetest.ExpectFailure(t, newGateway(t, cluster, HandlerConfig{}).checkSkipped(formatLegacyPath(1<<40, header.Hash{1})))
}

func TestForgedCommitmentOfAnEarlierEpochIsSkipped(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	path := formatPath(t, cluster, cluster.AddBlock(1, []byte("block")))
	cluster.Network.Epoch = 2
	knownissuetest.ExpectFailure(t, newGateway(t, cluster, HandlerConfig{}).checkSkipped(path+"00"))
}

func TestOversizedCommitmentIsSkippedBehindAProxy(t *testing.T) {
	gateway := httptest.NewServer(newMux(newTestHandler(t, retrievaltest.NewCluster(t, 6), HandlerConfig{})))
	defer gateway.Close()
	proxy := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: gateway.Listener.Addr().String()}))
	proxy.Config.MaxHeaderBytes = 8 << 10
	proxy.Start()
	defer proxy.Close()
	checkSkipped := func(server *httptest.Server) error {
		response, err := server.Client().Get(server.URL + "/get/0x" + strings.Repeat("00", 16<<10))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("status %d halts the rollup", response.StatusCode)
		}
		return nil
	}
	requireNoError(t, checkSkipped(gateway))
	knownissuetest.ExpectFailure(t, checkSkipped(proxy))
}

func TestFileOfAnotherRunningNetworkDiscardsNothingWithoutAValidityHash(t *testing.T) {
	cluster, other := retrievaltest.NewCluster(t, 6), retrievaltest.NewCluster(t, 6)
	path := formatPath(t, cluster, cluster.AddBlock(1, []byte("block")))
	knownissuetest.ExpectFailure(t, newGateway(t, other, HandlerConfig{}).checkNotDiscarded(path))
}

func TestLegacyCommitmentThatOperatorsOmittedIsNotDiscarded(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	path := formatLegacyPath(1, cluster.AddBlock(1, []byte("block")).Hash())
	cluster.Network.LegacyCommitments = ""
	newGateway(t, cluster, HandlerConfig{}).requireReply(t, path, http.StatusOK, "block")
	cluster.Network.LegacyCommitments = roster.NoLegacyCommitments
	knownissuetest.ExpectFailure(t, newGateway(t, cluster, HandlerConfig{}).checkNotDiscarded(path))
}

func TestBlockStaysValidAfterAKeyIsReplacedOnAllServers(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	path := formatPath(t, cluster, cluster.AddBlock(1, []byte("block")))
	cluster.Network = rostertest.ListMismatches(t, cluster.Network)["storage keys"]
	knownissuetest.ExpectFailure(t, newGateway(t, cluster, HandlerConfig{}).checkNotDiscarded(path))
}

func TestArchiveWithoutARosterObjectDiscardsNothingUnderAWrongNone(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		archived := f.addBlock(1)
		f.runFollower(3 * time.Second)
		f.Network.LegacyCommitments = roster.NoLegacyCommitments
		source, err := f.runArchive(false)
		requireNoError(t, err)
		violation := newGateway(t, f.Cluster, HandlerConfig{source: source}).checkNotDiscarded(formatLegacyPath(1, archived.Hash()))
		knownissuetest.ExpectFailure(t, violation)
	})
}
