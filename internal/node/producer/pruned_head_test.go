package producer

import (
	"net/http"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

func TestPrunedHeightIsNotSignedAgain(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		f.PruneThrough(1)
		f.SetLostHeader(f.headers[1])
		relays := f.Servers[len(f.Storage):]
		f.SetFault(retrievaltest.FaultCrashed, slices.Concat(f.Storage[:2], relays[:2])...)
		f.SetFault(retrievaltest.FaultOldDisk, slices.Concat(f.Storage[2:4], relays[2:4])...)
		f.restartProducer(t.TempDir())
		f.submitData("second", http.StatusServiceUnavailable, 0)
		f.SetFault(retrievaltest.FaultNone, relays[0])
		f.submitData("second", http.StatusOK, 2)
	})
}

func TestFalseHeadsOfAThirdOfEachRoleNeitherStopNorMisleadTheStart(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		latest := retrieval.Latest{Heads: map[roster.NodeID]uint64{}}
		for _, node := range f.Servers {
			if latest.Heads[node] = 0; node.Index < 2 {
				latest.Heads[node] = 1 << 40
			}
		}
		if height, err := f.producer.getNetworkHeight(latest), f.producer.checkReportedHeads(latest); height != 0 || err != nil {
			t.Errorf("the network's height is %d with error %v, expected 0 and no error", height, err)
		}
	})
}
