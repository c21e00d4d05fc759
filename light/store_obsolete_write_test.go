package light_test

import (
	"testing"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/light"
)

func openSharedStore(t *testing.T, path string) *light.DirectoryStore {
	store, err := light.OpenDirectoryStore(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func TestRepeatedWriteKeepsTheVerdictOfAnotherNode(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		path := t.TempDir()
		directoryStore := openSharedStore(t, path)
		store := &fillableStore{Store: directoryStore}
		paused := c.StartLightNode(light.Config{Store: fillableDirectoryStore{directoryStore, store}})
		store.isFull.Store(true)
		c.StopNodes(c.Storage[:len(c.Storage)/2]...)
		c.DisperseBlock(c.NewBlock(1, 0))
		c.WaitUntil("the node has the uncertified header", func() bool { return len(paused.ListVerdicts()) == 1 })
		paused.Pause()
		store.isFull.Store(false)

		c.StartNodes(c.Storage[:len(c.Storage)/2]...)
		other := c.StartLightNode(light.Config{Store: openSharedStore(t, path)})
		c.WaitForStatus(other, light.StatusAvailable, c.CertifyBlock(1))
		other.Pause()
		paused.Close()
		verdict := startNode(t, c, light.Config{Store: openSharedStore(t, path), OnDemand: true}).GetVerdict(1)
		if verdict.Status != light.StatusAvailable {
			t.Errorf("stored verdict = %+v, expected it to be available", verdict)
		}
	})
}
