package transition_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/clustertest"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// A new producer at the old one's address refuses the root epoch like a server that has released it.
func TestNodeWithoutALedgerKeepsItsShardsIfOnePeerRefusesTheEpoch(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, blocks []clustertest.Block) {
		root := c.Chain.Root()
		c.Stop(root.Producers...)
		next := c.Change(epochtest.Edit{
			Replace: root.ListNodes(roster.RoleProducer), LeadHeights: leadHeights,
			EditMember: func(member *roster.Member, isNew bool) {
				if isNew {
					member.Address = root.Producers[0].Address
				}
			},
		})
		c.CertifyBlocks(next.FirstHeight, next.FirstHeight)
		time.Sleep(15 * time.Second)

		// After a power failure, the nodes whose ledgers are corrupt start before the other servers.
		damaged := root.Storage[:2]
		c.Stop(slices.Concat(root.Storage, root.Relays)...)
		for _, member := range damaged {
			c.RequireNoError(os.RemoveAll(filepath.Join(c.GetDirectory(member), "ledger")))
			c.Start(member)
			time.Sleep(30 * time.Second)
		}
		for _, member := range damaged {
			files, _ := filepath.Glob(filepath.Join(c.GetDirectory(member), "shards", "*", "*"+blocks[0].Header.Hash().String()+"*"))
			if epochs := c.GetProcess(member).Supervisor.GetStatus().RunningEpochs; !slices.Contains(epochs, root.Epoch) || len(files) != 1 {
				t.Errorf("the storage node at %s runs the epochs %v and has %d shard files of a retained block, expected epoch %d and 1 file",
					member.Address, epochs, len(files), root.Epoch)
			}
		}
		c.Start(slices.Concat(root.Storage, root.Relays)...)
		c.WaitUntilReady(root)
		c.Stop(root.Storage[4:]...)
		requireReadable(t, c, blocks...)
	})
}
