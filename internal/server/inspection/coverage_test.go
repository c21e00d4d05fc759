package inspection_test

import (
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/server/inspection"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

func TestAuditReplacesHeightsWithoutABlock(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, c *storagetest.Cluster) {
		expected := []uint64{20, 30, 40, 50, 60, 70, 80}
		for _, height := range expected {
			storeBlock(c, height, c.Storage)
		}
		if report := requireFailures(t, newInspector(t, c, nil), nil); !slices.Equal(report.Heights, expected) {
			t.Errorf("audited heights are %v, expected %v", report.Heights, expected)
		}
	})
}

func TestStatusMarksRelayVotesThatItCannotVerify(t *testing.T) {
	network, err := roster.LoadNetwork(filepath.Join(rostertest.CopyVersion3Files(t), "network.toml"))
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		reader := transporttest.NewHub(network).NewReader()
		defer reader.Close()
		if report, _ := inspection.NewInspector(reader, network).GetStatus(t.Context()); !report.OmitsRelayVotes {
			t.Error("OmitsRelayVotes is false for a network file of version 3")
		}
	})
}
