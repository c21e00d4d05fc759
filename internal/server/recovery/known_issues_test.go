package recovery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/server/recovery"
)

// checkRecoveryDeadline waits for P1's 30 s, and returns an error unless a storage node has block again.
func checkRecoveryDeadline(cluster *storagetest.Cluster, block storagetest.Block) error {
	time.Sleep(30 * time.Second)
	for _, node := range cluster.Storage {
		if getDetail(cluster, node, block).State == recovery.StateRebuilt {
			return nil
		}
	}
	return fmt.Errorf("no storage node has rebuilt height %d after 30 s", block.Header.Height)
}

func TestBlockIsRecoveredAfterMostLightNodesHaveLeft(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		block := cluster.CertifyBlock(1)
		cluster.RetainCells(block, 20)
		destroyCopies(cluster)
		knownissuetest.ExpectFailure(t, checkRecoveryDeadline(cluster, block))
	})
}
