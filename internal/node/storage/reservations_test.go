package storage_test

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/server/reservation"
)

func TestFailedWriteOfAReservationMarksTheDiskAsFailing(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		node := cluster.Storage[0]
		for _, name := range []string{"reservations-v1", "signing-record"} {
			breakDisk(cluster, node.Index, name)
		}
		_, err := reservation.StoreRecords(t.Context(), cluster.GetRuntime(cluster.Producer).Mesh, node, []reservation.Record{{Height: 1}})
		if healthy := cluster.SumMetric("dasnet_storage_disk_healthy", node); err == nil || healthy != 0 || cluster.IsReady(node) {
			t.Errorf("after error %v, disk_healthy is %d and readiness is %t, expected 0 and false", err, healthy, cluster.IsReady(node))
		}
	})
}

func TestDiskStaysUnhealthyWhileOnlyReservationsFail(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		node := cluster.Storage[0]
		breakDisk(cluster, node.Index, "reservations-v1")
		_, err := reservation.StoreRecords(t.Context(), cluster.GetRuntime(cluster.Producer).Mesh, node, []reservation.Record{{Height: 1}})
		time.Sleep(5500 * time.Millisecond)
		if cluster.IsReady(node) {
			t.Errorf("the node is ready after error %v", err)
		}
		cluster.RemovePath("reservations-v1", node)
		time.Sleep(time.Second)
		if !cluster.IsReady(node) {
			t.Error("the node is not ready after the repair")
		}
	})
}
