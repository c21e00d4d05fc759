package gateway

import (
	"net/http"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/store/archive"
)

func (f *archiveFixture) newGateway(source *archiveSource) getFunc {
	return newGateway(f.t, f.Cluster, HandlerConfig{source: source, rosterCheck: source.rosterCheck})
}

func TestArchivedHeaderDoesNotContradictACertificateOfOtherRelayKeys(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		path := formatPath(t, f.Cluster, f.addBlock(1))
		f.runFollower(3 * time.Second)
		f.Network = rostertest.ListMismatches(t, f.Network)["relay keys"]
		requireNoError(t, f.newGateway(f.newSource(true)).checkNotDiscarded(path))
	})
}

// After one key is replaced, the certificates without its vote still verify, and only the archive has their blocks.
func TestArchivedBlockConfirmsTheKeysOnlyIfServersHadIt(t *testing.T) {
	for _, isPruned := range []bool{false, true} {
		runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
			validPath, invalidPath := formatPath(t, f.Cluster, f.addBlock(1)), formatForeignPath(t)
			f.runFollower(3 * time.Second)
			expectedStatus := http.StatusOK
			if f.PruneThrough(1); !isPruned {
				emptyCluster := retrievaltest.NewCluster(t, 6)
				emptyCluster.Network = f.Network
				f.Cluster, expectedStatus = emptyCluster, http.StatusServiceUnavailable
			}
			for _, source := range []*archiveSource{f.newSource(true), f.startOnStore(f)} {
				get := f.newGateway(source)
				get.requireReply(t, validPath, http.StatusOK, formatBlock(1))
				time.Sleep(3 * time.Second)
				get.requireReply(t, invalidPath, expectedStatus, "")
			}
			f.newGateway(f.newSource(true)).requireReply(t, invalidPath, expectedStatus, "")
		})
	}
}

func TestFailedLookupDoesNotDiscardAnOmittedLegacyCommitment(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		f.Network.LegacyCommitments = roster.NoLegacyCommitments
		omittedPath, absentPath := formatLegacyPath(1, f.addBlock(1).Hash()), formatLegacyPath(2, header.Hash{1})
		served := f.addBlock(2)
		f.newGateway(f.startOnStore(f)).requireReply(t, formatPath(t, f.Cluster, served), http.StatusOK, formatBlock(2))
		time.Sleep(3 * time.Second)
		f.PruneThrough(2)
		for _, readErr := range []error{archive.ErrUnavailable, syscall.EIO} {
			source := f.newSource(true)
			source.archive = archive.New(&damagedStore{Store: f, keyPart: "-", readErr: readErr}, source.fetcher.Chain)
			f.newGateway(source).requireReply(t, omittedPath, http.StatusServiceUnavailable, "")
		}
		get := f.newGateway(f.newSource(true))
		get.requireReply(t, omittedPath, http.StatusServiceUnavailable, "")
		get.requireReply(t, formatLegacyPath(2, served.Hash()), http.StatusOK, "") // The rollup used version 2 by then.
		knownissuetest.ExpectFailure(t, get.checkEmpty(formatLegacyPath(1, header.Hash{1})))
		get.requireReply(t, absentPath, http.StatusOK, "")
		f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
		get.requireReply(t, absentPath, http.StatusServiceUnavailable, "")
	})
}

func TestGatewayWithoutAnArchiveSkipsAnInvalidCommitmentAfterARestart(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	config := HandlerConfig{RollupRecordFile: filepath.Join(t.TempDir(), "dasnet", "rollup")}
	earlier, served, foreignPath := cluster.AddBlock(1, []byte("earlier")), cluster.AddBlock(2, []byte("block")), formatForeignPath(t)
	requireFirstReply := func(path string, expectedStatus int, expectedBody string) {
		t.Helper()
		newGateway(t, cluster, config).requireReply(t, path, expectedStatus, expectedBody)
	}
	requireFirstReply(foreignPath, http.StatusServiceUnavailable, "")
	requireFirstReply(formatPath(t, cluster, served), http.StatusOK, "block")
	requireFirstReply(formatPath(t, cluster, cluster.AddBlock(3, []byte("later"))), http.StatusOK, "later")
	requireFirstReply(foreignPath, http.StatusOK, "")
	requireFirstReply(formatLegacyPath(2, served.Hash()), http.StatusOK, "")
	requireFirstReply(formatLegacyPath(1, earlier.Hash()), http.StatusOK, "")

	validPath := formatPath(t, cluster, served)
	cluster = retrievaltest.NewCluster(t, 6)
	requireFirstReply(validPath, http.StatusServiceUnavailable, "")
}

func TestUnwritableRollupRecordDoesNotFailARead(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	get := newGateway(t, cluster, HandlerConfig{RollupRecordFile: t.TempDir()})
	get.requireReply(t, formatPath(t, cluster, cluster.AddBlock(1, []byte("block"))), http.StatusOK, "block")
	get.requireReply(t, formatForeignPath(t), http.StatusOK, "")
}

func TestArchivedRollupRecordDoesNotDiscardALegacyCommitmentFromBeforeTheArchive(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		f.Network.LegacyCommitments = roster.NoLegacyCommitments
		omittedPath, served := formatLegacyPath(1, f.addBlock(1).Hash()), f.addBlock(2)
		f.PruneThrough(1)
		f.newGateway(f.startOnStore(f)).requireReply(t, formatPath(t, f.Cluster, served), http.StatusOK, formatBlock(2))
		time.Sleep(3 * time.Second)
		f.PruneThrough(2)
		get := f.newGateway(f.newSource(true))
		get.requireReply(t, omittedPath, http.StatusServiceUnavailable, "")
		get.requireReply(t, formatLegacyPath(2, header.Hash{1}), http.StatusOK, "") // The rollup used version 2 by then.
	})
}
