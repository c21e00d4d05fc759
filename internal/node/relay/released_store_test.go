package relay_test

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/light"
)

// releasedDataPath holds the store of a light node of commit 680bb75, with the version 2 records of two blocks.
const releasedDataPath = "../../../test/e2e/testdata/data-680bb75.zip"

func TestCellsInVersion2RecordsAreProvenAndUploaded(t *testing.T) {
	directory := rostertest.CopyVersion3Files(t)
	useReleasedProducer := func(c *relaytest.Cluster) {
		released, err := roster.LoadNetwork(filepath.Join(directory, "network.toml"))
		c.RequireNoError(err)
		c.Keys[c.Producer], err = roster.LoadKey(filepath.Join(directory, "keys", "producer"))
		c.RequireNoError(err)
		members := slices.Concat(c.Network.Storage, c.Network.Relays, released.Producers)
		c.Network, err = roster.NewNetwork(roster.Parameters{Name: released.Name, ID: released.ID}, members)
		c.RequireNoError(err)
	}
	relaytest.RunCustomTest(t, useReleasedProducer, func(t *testing.T, c *relaytest.Cluster) {
		archive, err := zip.OpenReader(releasedDataPath)
		c.RequireNoError(err)
		defer archive.Close()
		storeFiles, err := fs.Sub(archive, "light/store")
		c.RequireNoError(err)
		storeDirectory := t.TempDir()
		c.RequireNoError(os.CopyFS(storeDirectory, storeFiles))
		store, err := light.OpenDirectoryStore(storeDirectory)
		c.RequireNoError(err)

		// No server has the blocks, so the node offers their headers and is called for its cells.
		c.StartLightNode(light.Config{Store: store})
		c.WaitUntil("exits have verified every retained cell", func() bool {
			return c.SumMetric("dasnet_recovery_uploads_total", c.Relays...) == 2*retained.MaxCellCount
		})
	})
}
