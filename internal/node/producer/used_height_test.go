package producer

import (
	"net/http"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

// eraseServers stops the producer, and leaves height 1 in no ledger and in the reservations of none of nodes.
func (f *fixture) eraseServers(nodes []roster.NodeID) {
	f.requireNoError(f.stopProducer())
	f.SetLostHeader(f.headers[1])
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
				f.eraseServers(slices.Concat(f.Storage[2:4], relays[1:3]))
				f.SetFault(retrievaltest.FaultCrashed, slices.Concat(f.Storage[:2], relays[:1])...)
				f.restartProducer(t.TempDir())
				f.submitData("second", http.StatusOK, test.expectedHeight)
			})
		})
	}
}
