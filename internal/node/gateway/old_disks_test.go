package gateway

import (
	"net/http"
	"testing"

	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

func TestStorageNodesWithOldDisksCannotEstablishAbsence(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	cluster.Network.LegacyCommitments = ""
	acknowledged := cluster.AddBlock(1, []byte("acknowledged"))
	cluster.AddBlock(1, []byte("certified by nodes with old disks"))
	cluster.SetLostHeader(acknowledged)
	cluster.SetFault(retrievaltest.FaultCrashed, cluster.Servers...)
	cluster.SetFault(retrievaltest.FaultOldDisk, cluster.Storage[2:]...)
	get := newGateway(t, cluster, HandlerConfig{})
	get.requireReply(t, formatLegacyPath(1, acknowledged.Hash()), http.StatusServiceUnavailable, "")
	get.requireReply(t, formatPath(t, cluster, acknowledged), http.StatusServiceUnavailable, "")
}
