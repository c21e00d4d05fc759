package dispersal

import (
	"os"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/server/service"
)

func TestOnlyAnIntactAndRecentFileShowsAnIncorrectEncoding(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		n, saved, other := c.nodes[0], c.signHeader(1, 0), c.signHeader(1, 1)
		n.saveMisencoded(saved)
		path := n.getMisencodedPath(saved.Hash().String())
		data, err := os.ReadFile(path)
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(n.getMisencodedPath(other.Hash().String()), data, 0o600))
		if !n.IsMisencoded(saved.Hash()) || n.IsMisencoded(other.Hash()) {
			t.Error("expected only the saved header to be mis-encoded")
		}
		data[len(data)-5] ^= 1
		requireNoError(t, os.WriteFile(path, data, 0o600))
		if n.IsMisencoded(saved.Hash()) {
			t.Error("a corrupt file was accepted")
		}
		pastRuntime := service.Runtime{Config: n.runtime.Config}
		pastRuntime.Now = func() time.Time { return time.Now().Add(-c.network.Retention) }
		(&Replica{runtime: &pastRuntime, ledger: n.ledger}).saveMisencoded(saved)
		pending := n.PruneMisencoded()
		if entries, err := os.ReadDir(n.getMisencodedPath("")); err != nil || len(pending)+len(entries) > 0 {
			t.Errorf("%d headers, %d files and error %v after the retention, expected none", len(pending), len(entries), err)
		}
	})
}
