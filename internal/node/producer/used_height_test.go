package producer

import (
	"net/http"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

// eraseServers stops the producer, and leaves height in no ledger and in the reservations of none of nodes.
func (f *fixture) eraseServers(height uint64, nodes []roster.NodeID) {
	f.requireNoError(f.stopProducer())
	f.SetLostHeader(f.headers[height])
	f.SetFault(retrievaltest.FaultOldDisk, f.Servers...)
	for _, node := range nodes {
		f.servers.startServer(f.t, node)
	}
}

// The fixture fails if a height has two dispersed headers. 4 storage nodes and 3 relays can make a block available.
func TestHeightOfABlockWithoutAReceiptIsNotSignedAgain(t *testing.T) {
	for name, test := range map[string]struct {
		relayCount     int
		expectedHeight uint64
	}{"VerdictQuorum": {3, 1}, "WitnessQuorum": {4, 2}} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
				relays := f.Servers[len(f.Storage):]
				f.SetFault(retrievaltest.FaultCrashed, slices.Concat(f.Storage[4:], relays[test.relayCount:])...)
				f.failsConfirmations.Store(true)
				f.submitData("first", http.StatusServiceUnavailable, 1)
				f.failsConfirmations.Store(false)
				f.eraseServers(1, slices.Concat(f.Storage[2:4], relays[1:3]))
				f.SetFault(retrievaltest.FaultCrashed, slices.Concat(f.Storage[:2], relays[:1])...)
				f.restartProducer(t.TempDir())
				f.submitData("second", http.StatusOK, test.expectedHeight)
			})
		})
	}
}

// hideReceipt gives the next height a receipt, with storage nodes and relays 0 to 3 as witnesses. Then 0 and 1 of each
// role are down, and 2 and 3 have old disks. The storage nodes answer because node 2 falsely claims to be current.
func (f *fixture) hideReceipt(height uint64) {
	relays := f.Servers[len(f.Storage):]
	f.SetFault(retrievaltest.FaultCrashed, slices.Concat(f.Storage[4:], relays[4:])...)
	f.submitData("hidden", http.StatusOK, height)
	f.eraseServers(height, slices.Concat(f.Storage[2:4], relays[2:4]))
	f.SetFault(retrievaltest.FaultCrashed, slices.Concat(f.Storage[:2], relays[:2])...)
}

func TestEmptyDiskDoesNotRelyOnCurrentServers(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.hideReceipt(1)
		f.restartProducer(t.TempDir())
		f.submitData("second", http.StatusServiceUnavailable, 0)
		f.SetFault(retrievaltest.FaultNone, f.Storage[0])
		f.submitData("second", http.StatusOK, 2)
	})
}

func TestProducerWithItsOwnDiskRestartsWithAThirdOfEachRoleDown(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.SetFault(retrievaltest.FaultCrashed, f.Servers[4:8]...)
		f.submitData("first", http.StatusOK, 1)
		f.restartProducer(f.copyDisk())
		f.submitData("second", http.StatusOK, 2)
	})
}
