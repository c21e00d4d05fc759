package light_test

import (
	"testing"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/light"
)

func TestResumeLoadsTheVerdictsThatAnotherNodeStored(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		path := t.TempDir()
		var nodes []*light.Node
		for height := uint64(1); height <= 2; height++ {
			store, err := light.OpenDirectoryStore(path)
			c.RequireNoError(err)
			t.Cleanup(func() { _ = store.Close() })
			node := startNode(t, c, light.Config{Store: store, OnDemand: true})
			c.CertifyBlock(height)
			_, err = node.WaitForHeight(t.Context(), height)
			c.RequireNoError(err)
			node.Pause()
			nodes = append(nodes, node)
		}
		nodes[0].Resume()
		for height := uint64(1); height <= 2; height++ {
			if verdict := nodes[0].GetVerdict(height); verdict.Status != light.StatusAvailable {
				t.Errorf("verdict = %+v, expected it to be available", verdict)
			}
		}
	})
}
