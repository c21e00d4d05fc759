package dispersal

import (
	"errors"
	"os"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
)

func TestDataDirectoryRefusesAnotherRoster(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		c.commitBlock(1, smallBlockLength)
		n := c.nodes[5]
		n.stop()
		reopen := func(network *roster.Network) error {
			runtime := servicetest.NewRuntime(t, c.hub, network, c.keys[n.runtime.Self], n.runtime.DataDirectory)
			defer runtime.Close()
			replica, err := NewReplica(runtime, n.source.shards, Events{})
			if err != nil {
				return err
			}
			return replica.Close()
		}
		mismatches := rostertest.ListMismatches(t, c.network)
		for expected, network := range mismatches {
			rostertest.RequireMismatch(t, reopen(network), expected)
		}
		requireNoError(t, reopen(c.network))

		requireNoError(t, os.Remove(getDigestPath(n.runtime))) // as in a directory of an earlier release
		if err := reopen(mismatches["storage keys"]); !errors.Is(err, roster.ErrMismatch) {
			t.Errorf("without a digest file the error is %v, expected %v", err, roster.ErrMismatch)
		}
		requireNoError(t, reopen(c.network))
	})
}
