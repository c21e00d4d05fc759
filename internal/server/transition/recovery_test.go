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
	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/header"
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

		lost := blocks[len(blocks)-2]
		deleteBlock(t, c, lost)
		c.WaitUntil("the lost block is readable", func() bool { return c.ReadBlock(lost) == nil })
	})
}

func TestRecoveriesOfAClosedEpochAreListed(t *testing.T) {
	runTest(t, time.Hour, func(t *testing.T, c *clustertest.Cluster, _ []clustertest.Block) {
		next := c.Change(epochtest.Edit{LeadHeights: leadHeights})
		blocks := c.CertifyBlocks(3, next.FirstHeight)
		time.Sleep(20 * time.Second)
		hash := deleteBlock(t, c, blocks[len(blocks)-2]).String()
		c.WaitUntil("a storage node lists and describes the recovery", func() bool {
			return slices.ContainsFunc(next.Storage, func(member roster.Member) bool {
				return strings.Contains(c.Get(member, "/v1/recoveries").Body.String(), hash) && c.Get(member, "/v1/recoveries/"+hash).Code == http.StatusOK
			})
		})
	})
}

// deleteBlock restarts the servers of the root epoch without their shards of block, and returns its hash.
func deleteBlock(t *testing.T, c *clustertest.Cluster, block clustertest.Block) header.Hash {
	servers, hash := slices.Concat(c.Chain.Root().Storage, c.Chain.Root().Relays), block.Header.Hash()
	c.Stop(servers...)
	for _, member := range servers {
		files, _ := filepath.Glob(filepath.Join(c.GetDirectory(member), storage.ShardDirectoryName, "*", "*"+hash.String()+"*"))
		if len(files) != 1 {
			t.Fatalf("the %s at %s has %d files of the block", member.Role, member.Address, len(files))
		}
		c.RequireNoError(os.Remove(files[0]))
	}
	c.Start(servers...)
	return hash
}
