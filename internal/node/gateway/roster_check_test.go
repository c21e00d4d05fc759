package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

// runArchive starts the archive of a gateway with the current f.Network, and stops it after a few seconds.
func (f *archiveFixture) runArchive(isReadOnly bool) (*archiveSource, error) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	source := f.newSource(isReadOnly)
	err := startArchive(ctx, source, prometheus.NewRegistry(), &group)
	time.Sleep(5 * time.Second)
	return source, err
}

func TestValidCommitmentIsNotDiscardedUnderKeysThatNoServerConfirms(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	path := formatPath(t, cluster, cluster.AddBlock(1, []byte("block")))
	for difference, network := range rostertest.ListMismatches(t, cluster.Network) {
		cluster.Network = network
		cluster.SetFault(retrievaltest.FaultCrashed, network.ListNodes(roster.RoleStorage, roster.RoleRelay)...) // Their handshakes fail.
		if reply := newGateway(t, cluster, HandlerConfig{})(path); reply.Code != http.StatusServiceUnavailable {
			t.Errorf("other %s: reply is %d %q, expected status 503", difference, reply.Code, reply.Header().Get("Dasnet-Error"))
		}
	}
}

func TestArchiveConfirmsOnlyTheNetworkFileThatFilledIt(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		original := f.Network
		mismatches := rostertest.ListMismatches(t, original)
		f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
		f.Network = mismatches["storage keys"]
		_, err := f.runArchive(false)
		requireNoError(t, err)

		f.SetFault(retrievaltest.FaultNone, f.Servers...)
		f.Network = original
		original.LegacyCommitments = roster.NoLegacyCommitments
		_, err = f.runArchive(false)
		requireNoError(t, err)
		unpinned, otherList := *original, *original
		unpinned.LegacyCommitments, otherList.LegacyCommitments = "", strings.Repeat("0", 64)
		mismatches[`file has ""`], mismatches[`file has "00`] = &unpinned, &otherList
		for difference, network := range mismatches {
			f.Network = network
			for _, isReadOnly := range []bool{false, true} {
				_, err := f.runArchive(isReadOnly)
				rostertest.RequireMismatch(t, err, difference)
			}
		}

		f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
		f.Network = original
		source, err := f.runArchive(true)
		requireNoError(t, err)
		newGateway(t, f.Cluster, HandlerConfig{source: source, rosterCheck: source.rosterCheck}).requireReply(t, "/get/0x01", http.StatusOK, "")
	})
}

func TestValidityHashOfTheClientSelectsTheNetworkFile(t *testing.T) {
	cluster, other := retrievaltest.NewCluster(t, 6), retrievaltest.NewCluster(t, 6)
	path := formatPath(t, cluster, cluster.AddBlock(1, []byte("block")))
	hash, err := altda.ComputeValidityHash(cluster.Network)
	requireNoError(t, err)
	newClient := func(network *roster.Network) getFunc {
		h, err := newHandler(HandlerConfig{Network: network, Fetcher: cluster.NewChainFetcher(), Logger: slog.New(slog.DiscardHandler)}, func(string) {})
		requireNoError(t, err)
		return func(path string) *httptest.ResponseRecorder {
			recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil)
			request.SetBasicAuth(hash, "")
			newMux(h).ServeHTTP(recorder, request)
			return recorder
		}
	}
	newClient(cluster.Network).requireReply(t, path, http.StatusOK, "block")
	unpinned := *cluster.Network
	unpinned.LegacyCommitments = ""
	for _, network := range []*roster.Network{other.Network, &unpinned, rostertest.ListMismatches(t, cluster.Network)["storage keys"]} {
		newClient(network).requireReply(t, path, http.StatusServiceUnavailable, "")
	}
	cluster.SetFault(retrievaltest.FaultCrashed, cluster.Servers...)
	newClient(cluster.Network).requireReply(t, fmt.Sprint(path, "00"), http.StatusOK, "")
}
