package dispersal

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/store/ledger"
)

// hasOnDisk reports whether a crash at this moment would leave the certificate of record in the ledger.
func (n *testNode) hasOnDisk(t *testing.T, record ledger.Record) bool {
	synctest.Wait()
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(n.runtime.DataDirectory, "ledger"))))
	copied, err := ledger.Open(directory, ledger.Options{Retention: time.Hour})
	requireNoError(t, err)
	defer copied.Close()
	stored, _ := copied.Get(record.Header.Hash())
	return stored.Certificate != nil
}

func TestConfirmationWaitsUntilAWitnessQuorumHasTheHeaderOnDisk(t *testing.T) {
	for name, returningIndex := range map[string]int{"fifth storage node": 4, "fourth relay": 8} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 6, func(t *testing.T, c *cluster) {
				record := c.certifyHeader(c.signHeader(1, 0)) // by storage nodes 0 to 3
				confirmHeader := func() error {
					ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
					defer cancel()
					return c.sender.ConfirmHeader(ctx, record.Header, record.Certificate)
				}
				for _, n := range c.nodes[4:9] {
					// A known header is not committed again, so only a flush writes the certificate at once.
					n.RestoreHeader(record.Header)
					n.stop()
				}
				if err := confirmHeader(); err == nil || !strings.Contains(err.Error(), "storage-4, storage-5, or for 1 more of the relay") {
					t.Fatalf("with 4 storage nodes and 3 relays, error is %v, expected it to name the others", err)
				}
				stopped := c.nodes[returningIndex].runtime
				witness := c.startNode(stopped.Self, stopped.DataDirectory)
				requireNoError(t, confirmHeader())
				if !witness.hasOnDisk(t, record) {
					t.Errorf("%v confirmed a record that is not on its disk", stopped.Self)
				}
			})
		})
	}
}

func TestCatchUpFindsOldHeightsThatOnlyOnePeerHas(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		const head = 2 * tipHeightCount
		stopped, ids := c.excludeNodes(1)
		stopped[0].stop()
		for height := 1; height <= head; height++ {
			record := c.certifyHeader(c.signHeader(uint64(height), 0))
			for index, n := range c.nodes {
				if height == index+1 || height > len(c.nodes) {
					_, _, err := n.ledger.Merge(record, nil)
					requireNoError(t, err)
				}
			}
		}
		n := c.startNode(ids[0], t.TempDir())
		<-n.Ready()
		if count := n.countRecords(); count != head {
			t.Errorf("the node is caught up with %d of %d records", count, head)
		}
	})
}
