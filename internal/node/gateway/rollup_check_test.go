package gateway

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

// newGatewayWithHash returns a client of a new gateway that sends the validity hash of cluster.Network.
func newGatewayWithHash(t *testing.T, cluster *retrievaltest.Cluster) getFunc {
	return newClientWithHash(newTestHandler(t, cluster, HandlerConfig{}))
}

func newClientWithHash(h *handler) getFunc { return newClientWithCredentials(h, h.validityHash, "") }

// formatForeignPath returns the path of a valid commitment of a new network.
func formatForeignPath(t *testing.T) string {
	other := retrievaltest.NewCluster(t, 6)
	return formatPath(t, other, other.AddBlock(1, []byte("block")))
}

func TestCommitmentOfAnotherFileIsSkippedAfterAValidOneOrWithTheHash(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	pruned, retained := cluster.AddBlock(1, []byte("pruned")), cluster.AddBlock(2, []byte("block"))
	cluster.PruneThrough(1)
	for _, path := range []string{formatForeignPath(t), formatLegacyPath(1, pruned.Hash()), formatLegacyPath(2, retained.Hash())} {
		newGatewayWithHash(t, cluster).requireReply(t, path, http.StatusOK, "")
		get := newGateway(t, cluster, HandlerConfig{})
		get.requireReply(t, formatPath(t, cluster, pruned), http.StatusServiceUnavailable, "")
		get.requireReply(t, path, http.StatusServiceUnavailable, "")
		get.requireReply(t, formatPath(t, cluster, retained), http.StatusOK, "block")
		get.requireReply(t, path, http.StatusOK, "")
	}
}

func TestFirstCommitmentIsSkippedIfServersContradictIt(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	path := formatPath(t, cluster, cluster.AddBlock(1, []byte("block")))
	for _, invalid := range []string{path + "00", path[:301], formatLegacyPath(1, header.Hash{1}), formatLegacyPath(9, header.Hash{1})} {
		newGateway(t, cluster, HandlerConfig{}).requireReply(t, invalid, http.StatusOK, "")
	}
}

func TestArchiveRemembersThatTheRollupUsesItsNetworkFile(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		var group sync.WaitGroup
		defer group.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		source, foreignPath := f.newSource(false), formatForeignPath(t)
		requireStatusAfterRestart := func(expected int) {
			time.Sleep(3 * time.Second)
			newGateway(t, f.Cluster, HandlerConfig{source: f.newSource(true)}).requireReply(t, foreignPath, expected, "")
		}
		requireNoError(t, startArchive(ctx, source, prometheus.NewRegistry(), &group))
		path := formatPath(t, f.Cluster, f.addBlock(1))
		requireStatusAfterRestart(http.StatusServiceUnavailable)
		newGateway(t, f.Cluster, HandlerConfig{source: source, rosterCheck: source.rosterCheck}).requireReply(t, path, http.StatusOK, formatBlock(1))
		requireStatusAfterRestart(http.StatusOK)
		f.Network.LegacyCommitments = roster.NoLegacyCommitments
		requireStatusAfterRestart(http.StatusServiceUnavailable)
	})
}

func TestCommitmentOfAnEarlierEpochIsSkippedWithTheValidityHash(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	path := formatPath(t, cluster, cluster.AddBlock(1, []byte("block")))
	cluster.Network.Epoch = 2
	newGatewayWithHash(t, cluster).requireReply(t, path, http.StatusOK, "")
}

func TestFileOfAnotherRunningNetworkDiscardsNothingWithoutAValidityHash(t *testing.T) {
	cluster, other := retrievaltest.NewCluster(t, 6), retrievaltest.NewCluster(t, 6)
	path := formatPath(t, cluster, cluster.AddBlock(1, []byte("block")))
	requireNoError(t, newGateway(t, other, HandlerConfig{}).checkNotDiscarded(path))
}

func TestLegacyCommitmentThatOperatorsOmittedIsNotDiscarded(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	path := formatLegacyPath(1, cluster.AddBlock(1, []byte("block")).Hash())
	cluster.Network.LegacyCommitments = ""
	newGateway(t, cluster, HandlerConfig{}).requireReply(t, path, http.StatusOK, "block")
	cluster.Network.LegacyCommitments = roster.NoLegacyCommitments
	requireNoError(t, newGateway(t, cluster, HandlerConfig{}).checkNotDiscarded(path))
}

func TestBlockStaysValidAfterAKeyIsReplacedOnAllServers(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	path := formatPath(t, cluster, cluster.AddBlock(1, []byte("block")))
	cluster.Network = rostertest.ListMismatches(t, cluster.Network)["storage keys"]
	requireNoError(t, newGateway(t, cluster, HandlerConfig{}).checkNotDiscarded(path))
}

func TestArchiveWithoutARosterObjectDiscardsNothingUnderAWrongNone(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		archived := f.addBlock(1)
		f.runFollower(3 * time.Second)
		f.Network.LegacyCommitments = roster.NoLegacyCommitments
		source, err := f.runArchive(false)
		requireNoError(t, err)
		violation := newGateway(t, f.Cluster, HandlerConfig{source: source}).checkNotDiscarded(formatLegacyPath(1, archived.Hash()))
		requireNoError(t, violation)
	})
}
