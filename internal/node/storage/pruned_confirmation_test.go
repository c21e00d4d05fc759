package storage_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/retrieval"
)

func TestConfirmationReportsAPrunedBlockOnceNoWitnessQuorumCanHaveIt(t *testing.T) {
	runRetentionTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		block := cluster.CertifyBlock(1)
		time.Sleep(2 * shortRetention)
		for _, expected := range []bool{true, false} {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			if err := cluster.ConfirmBlock(ctx, block); err == nil || errors.Is(err, retrieval.ErrPruned) != expected {
				t.Errorf("error is %v, expected one for which ErrPruned is %t", err, expected)
			}
			cancel()
			// The remaining third of each role may be lying.
			cluster.StopNodes(cluster.Storage[2:]...)
			cluster.StopNodes(cluster.Relays[2:]...)
		}
	})
}
