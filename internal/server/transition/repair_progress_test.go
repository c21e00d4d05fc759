package transition_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/clustertest"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// An operator replaces the next disk once a node is ready and its repair backlog is 0.
func TestRepairProgressIncludesRetainedEpochs(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, _ []clustertest.Block) {
		root := c.Chain.Root()
		member, oldPeers := root.Storage[0], slices.Concat(root.Storage[1:], root.Relays)
		next := c.Change(epochtest.Edit{LeadHeights: leadHeights, Replace: slices.Concat(root.ListNodes(roster.RoleStorage)[1:], root.ListNodes(roster.RoleRelay))})
		c.CertifyBlocks(next.FirstHeight, next.FirstHeight)
		time.Sleep(15 * time.Second)
		waitForMetric := func(line string) {
			t.Helper()
			c.WaitUntil("the node is ready in the next epoch with "+line, func() bool {
				metrics := c.Get(member, "/metrics").Body.String()
				return c.Get(member, "/readyz").Code == http.StatusOK && strings.Contains(metrics, "\ndasnet_epoch_started 2\n") && strings.Contains(metrics, "\n"+line+"\n")
			})
		}

		c.Stop(oldPeers...)
		c.Stop(member)
		c.RequireNoError(os.RemoveAll(filepath.Join(c.GetDirectory(member), "shards")))
		c.Start(member)
		time.Sleep(5 * time.Second)
		// The root epoch cannot catch up, so the node has not counted its missing blocks yet.
		waitForMetric("dasnet_storage_repair_backlog 1")

		c.Start(oldPeers...)
		waitForMetric("dasnet_storage_repaired_blocks_total 2")
		waitForMetric("dasnet_storage_repair_backlog 0")

		c.Stop(member)
		files, _ := filepath.Glob(filepath.Join(c.GetDirectory(member), "shards", "*", "*"))
		c.RequireNoError(os.Truncate(files[0], 100))
		c.Start(member)
		time.Sleep(5 * time.Second)
		waitForMetric("dasnet_storage_corrupt_files_total 1")
	})
}
