package relay_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/light"
)

// On Linux, /dev/null accepts every write and refuses fsync, so only a relay that calls fsync counts a failure.
func TestShardCacheIsFsyncedAndAFailureDelaysNoVerdict(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node, block := c.StartLightNode(light.Config{}), c.NewBlock(1, 0)
		for _, relayID := range c.Relays {
			path := c.GetPath(relayID, fmt.Sprintf("shards/%016d/%016d-%s.shards", 0, block.Header.Height, block.Hash))
			c.RequireNoError(os.MkdirAll(filepath.Dir(path), 0o700))
			c.RequireNoError(os.Symlink(os.DevNull, path))
		}
		c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlock(1))
		c.WaitUntil("every relay counted a failed fsync", func() bool {
			return c.SumMetric(`dasnet_dropped_total{reason="shard_cache_write_failed"}`, c.Relays...) >= len(c.Relays)
		})
	})
}
