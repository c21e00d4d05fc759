package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/header"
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
	path := formatPath(t, retrievaltest.NewCluster(t, 6), cluster.AddBlock(1, []byte("block"))) // signed with other keys
	cluster.Network.Epoch = 2
	knownissuetest.ExpectFailure(t, newGateway(t, cluster, HandlerConfig{}).checkSkipped(path))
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

func TestGatewayInUseByAnotherRollupDiscardsNothingWithoutAValidityHash(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	get := newGateway(t, cluster, HandlerConfig{})
	get.requireReply(t, formatPath(t, cluster, cluster.AddBlock(1, []byte("block"))), http.StatusOK, "block")
	knownissuetest.ExpectFailure(t, get.checkNotDiscarded(formatForeignPath(t)))
}

func TestLegacyCommitmentThatThePublishedHashOmitsIsNotDiscarded(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	path := formatLegacyPath(1, cluster.AddBlock(1, []byte("block")).Hash())
	knownissuetest.ExpectFailure(t, newGatewayWithHash(t, cluster).checkNotDiscarded(path))
}

func TestForgedFirstCommitmentIsSkippedWithoutAValidityHash(t *testing.T) {
	knownissuetest.ExpectFailure(t, newGateway(t, retrievaltest.NewCluster(t, 6), HandlerConfig{}).checkSkipped(formatForeignPath(t)))
}

func TestForgedCommitmentIsSkippedAfterOnlyLegacyOnes(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	cluster.Network.LegacyCommitments = ""
	get := newGateway(t, cluster, HandlerConfig{})
	get.requireReply(t, formatLegacyPath(1, cluster.AddBlock(1, []byte("block")).Hash()), http.StatusOK, "block")
	knownissuetest.ExpectFailure(t, get.checkSkipped(formatPath(t, retrievaltest.NewCluster(t, 6), cluster.AddBlock(2, []byte("block")))))
}
