package storage_test

import (
	"os"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/term"
)

func TestNodeIsUnreadyWhileItCannotWriteTheTerm(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		node := cluster.Storage[0]
		requireHealth := func(expected bool) {
			t.Helper()
			if isHealthy := cluster.SumMetric("dasnet_storage_disk_healthy", node) == 1; isHealthy != expected || cluster.IsReady(node) != expected {
				t.Errorf("disk health is %t and readiness is %t, expected %t", isHealthy, cluster.IsReady(node), expected)
			}
		}
		cluster.RequireNoError(os.Mkdir(cluster.GetPath(node, term.FileName), 0o700)) // No file can replace a directory.
		candidate, err := term.NewCandidate(cluster.GetRuntime(cluster.Producer))
		cluster.RequireNoError(err)
		_, _, err = candidate.Elect(t.Context(), term.Election{
			Terms: map[uint64][]uint64{}, BeforeAllocation: func(term.Outcome) {},
			CheckStartQuorum: func(hasReported func(roster.NodeID) bool) error {
				return cluster.Network.CheckStartQuorum(hasReported, roster.NodeSet{}.Has)
			},
		})
		cluster.RequireNoError(err)
		for range 6 {
			time.Sleep(950 * time.Millisecond)
			requireHealth(false)
		}
		cluster.RemovePath(term.FileName, node)
		time.Sleep(time.Second)
		requireHealth(true)
		if info, err := os.Stat(cluster.GetPath(node, term.FileName)); err != nil || info.Size() == 0 {
			t.Errorf("the term file is missing or empty after the repair: %v", err)
		}
	})
}
