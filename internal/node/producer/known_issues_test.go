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
		// Storage nodes 0 to 3 and relays 0 to 2 signed. The last two of each have old disks.
		"AvailableBlockWithoutReceipt": {2, 1, nil},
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

// Storage nodes and relays 0 to 3 have stored the key. Of each role, 0 and 1 are down, and 2 and 3 have old disks.
func TestKeySurvivesOldDisksOfServersAndProducer(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		listServers := func(start, end int) []roster.NodeID {
			return slices.Concat(f.Storage[start:end], f.Servers[len(f.Storage):][start:end])
		}
		f.SetFault(retrievaltest.FaultCrashed, listServers(4, 6)...)
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.requireNoError(f.stopProducer())
		emptyServers := newReservationServers(t, f.Cluster, f.dropsBlocks.Load)
		for _, node := range listServers(2, 4) {
			f.servers.meshes[node] = emptyServers.meshes[node]
		}
		f.SetFault(retrievaltest.FaultNone, f.Servers...)
		f.SetFault(retrievaltest.FaultCrashed, listServers(0, 2)...)
		f.restartProducer(t.TempDir())
		knownissuetest.ExpectFailure(t, f.checkSubmissionHeight("block", "key", 1))
	})
}
