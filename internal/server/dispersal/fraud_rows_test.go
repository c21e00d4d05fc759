package dispersal

import (
	"os"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/square"
)

func writeRowFile(t *testing.T, n *testNode, rejected header.Header, data []byte) {
	t.Helper()
	requireNoError(t, os.MkdirAll(n.getRowFilePath(""), 0o700))
	requireNoError(t, os.WriteFile(n.getRowFilePath(rejected.Hash().String()), data, 0o600))
}

func TestOnlyTheNewestPendingRowFilesAreRetained(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		n := c.nodes[0]
		var newest header.Header
		for variant := range 3 {
			time.Sleep(time.Second)
			newest = c.signHeader(uint64(1+variant), variant)
			newest.Commitment.BlockLength = square.MaxBlockLength
			n.saveMisencoded(newest)
			writeRowFile(t, n, newest, nil)
		}
		writeRowFile(t, n, c.signHeader(9, 0), nil) // This header needs no votes.
		n.loadRowFiles()
		if entries, err := os.ReadDir(n.getRowFilePath("")); err != nil || len(entries) != 1 || entries[0].Name() != newest.Hash().String() {
			t.Errorf("files %v and error %v, expected only %s", entries, err, newest.Hash())
		}
	})
}

func TestDamagedRowFileYieldsOnlyVerifiedRows(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		time.Sleep(time.Second)
		n, block := c.nodes[0], c.newBlock(1, 100_000)
		message, err := DecodeBlockMessage(block.encodeRows(0, 0, 3))
		requireNoError(t, err)
		message.Body[len(message.Body)-1] ^= 1
		n.saveMisencoded(message.Header)
		writeRowFile(t, n, message.Header, append([]byte{rowFileVersion}, message.Body...))
		n.loadRowFiles()
		if rowCount := n.downloads.getDownload(message.Header.Hash()).getProgress().rowCount; rowCount != 2 {
			t.Errorf("%d rows were restored, expected 2", rowCount)
		}
	})
}
