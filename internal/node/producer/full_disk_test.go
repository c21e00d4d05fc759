package producer

import (
	"net/http"
	"os"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

// submitWithFailingDisks submits a first block while nodes can write no reservation, and reports whether it was dispersed.
func (f *fixture) submitWithFailingDisks(nodes []roster.NodeID) (isDispersed bool) {
	for _, node := range nodes {
		f.requireNoError(os.RemoveAll(f.servers.meshes[node].dataDirectory))
	}
	f.failsConfirmations.Store(true)
	f.submitData("first", http.StatusServiceUnavailable, 1)
	return f.producer.pending.getStatus().certifiedCount > 0
}

func TestBlockIsDispersedWhileOnlyAStorageQuorumCanWrite(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		if !f.submitWithFailingDisks(f.Servers[4:]) {
			t.Fatal("the block was not dispersed")
		}
		f.eraseServers(1, f.Storage[2:4])
		f.SetFault(retrievaltest.FaultCrashed, f.Storage[:2]...)
		f.restartProducer(t.TempDir())
		f.submitData("second", http.StatusServiceUnavailable, 2)
	})
}

func TestBlockIsNotDispersedUnlessAStorageQuorumCanWrite(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		if f.submitWithFailingDisks(f.Servers[3:]) {
			t.Error("the block was dispersed with its reservation on 3 of 6 storage disks")
		}
	})
}
