package producer

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

// checkSubmissionHeight returns an error unless the receipt of data has expectedHeight.
func (f *fixture) checkSubmissionHeight(data, key string, expectedHeight uint64) error {
	request := newSubmission(data)
	request.Header.Set("Idempotency-Key", key)
	if height := f.sendRequest(request, http.StatusOK).Height; height != expectedHeight {
		return fmt.Errorf("block %q with key %q has a receipt for height %d, expected %d", data, key, height, expectedHeight)
	}
	return nil
}

// A certified block has height 1, and none of the running servers reports it.
func TestCertifiedHeightIsNotSignedAgain(t *testing.T) {
	for name, test := range map[string]struct {
		downStorageCount, downRelayCount int
		claimsCurrent                    []int // indices of storage nodes
	}{
		// Storage nodes and relays 0 to 3 were witnesses, and 2 and 3 have old disks. Storage node 2 lies.
		"LyingServerClaimsToBeCurrent": {2, 2, []int{2, 4, 5}},
		"EveryDiskIsLost":              {0, 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
				f.SetLostHeader(f.AddBlock(1, []byte("first")))
				f.SetFault(retrievaltest.FaultOldDisk, f.Servers...)
				f.SetFault(retrievaltest.FaultCrashed, f.Storage[:test.downStorageCount]...)
				f.SetFault(retrievaltest.FaultCrashed, f.Servers[len(f.Storage):][:test.downRelayCount]...)
				// A restarted storage node answers the producer only after a start quorum of its own.
				var violation error
				if f.Network.CheckStartQuorum(f.producer.runtime.Mesh.IsConnected, func(node roster.NodeID) bool {
					return node.Role == roster.RoleStorage && slices.Contains(test.claimsCurrent, node.Index)
				}) == nil {
					f.restartProducer(t.TempDir())
					violation = f.checkSubmissionHeight("second", "key", 2)
				}
				knownissuetest.ExpectFailure(t, violation)
			})
		})
	}
}
