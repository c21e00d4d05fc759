package transition_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/clustertest"
	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/light"
)

func TestBlockOfAClosedEpochIsRecoveredFromLightNodes(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, _ []clustertest.Block) {
		root := c.Chain.Root()
		var nodes []*light.Node
		for range 110 { // They retain over half of the cells.
			node, err := light.Start(light.Config{Network: root, Dial: c.Dial})
			c.RequireNoError(err)
			defer node.Close()
			nodes = append(nodes, node)
		}
		waitForVerdicts := func(blocks []clustertest.Block) {
			for _, block := range blocks {
				c.WaitUntil("every light node finds the block available", func() bool {
					return !slices.ContainsFunc(nodes, func(node *light.Node) bool {
						return node.GetHeaderVerdict(block.Header.Hash()).Status != light.StatusAvailable
					})
				})
			}
		}
		time.Sleep(10 * time.Second)
		next := c.Change(epochtest.Edit{Replace: root.ListNodes(roster.RoleStorage, roster.RoleRelay), LeadHeights: leadHeights})
		blocks := c.CertifyBlocks(3, next.FirstHeight)
		waitForVerdicts(blocks)
		time.Sleep(20 * time.Second)

		lost, servers := blocks[len(blocks)-2], slices.Concat(root.Storage, root.Relays)
		c.Stop(servers...)
		for _, member := range servers {
			files, _ := filepath.Glob(filepath.Join(c.GetDirectory(member), storage.ShardDirectoryName, "*", "*"+lost.Header.Hash().String()+"*"))
			if len(files) != 1 {
				t.Fatalf("the %s at %s has %d files of the block", member.Role, member.Address, len(files))
			}
			c.RequireNoError(os.Remove(files[0]))
		}
		c.Start(servers...)
		c.WaitUntil("the lost block is readable", func() bool { return c.ReadBlock(lost) == nil })
	})
}
