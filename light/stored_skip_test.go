package light_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/light"
)

// checkSkipDuringPause returns an error unless the next node on the store performs the skip that precedes endSession.
func checkSkipDuringPause(t *testing.T, endSession func(*light.Node)) (violation error) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		path := t.TempDir()
		node := c.StartLightNode(light.Config{Store: openSharedStore(t, path)})
		c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlocks(1, 1)...)
		node.Pause()
		head := c.CertifyBlocks(2, 3)[1]
		time.Sleep(time.Second)
		node.SkipBacklog()
		endSession(node)
		next := c.StartLightNode(light.Config{Store: openSharedStore(t, path)})
		c.WaitForStatus(next, light.StatusAvailable, head)
		if status := next.GetStatus(); status.FirstHeight != 3 {
			violation = fmt.Errorf("FirstHeight = %d, expected 3", status.FirstHeight)
		}
	})
	return violation
}

func TestPauseAndCloseStoreTheSkipOfAPausedNode(t *testing.T) {
	for name, endSession := range map[string]func(*light.Node){"Pause": (*light.Node).Pause, "Close": (*light.Node).Close} {
		t.Run(name, func(t *testing.T) {
			if err := checkSkipDuringPause(t, endSession); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestSkipOfAPausedNodeSurvivesACrash(t *testing.T) {
	if err := checkSkipDuringPause(t, func(*light.Node) {}); err != nil {
		t.Error(err)
	}
}

func TestPauseStoresASkipAfterALockConflict(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		path := t.TempDir()
		node := c.StartLightNode(light.Config{Store: openSharedStore(t, path)})
		c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlocks(1, 1)...)
		node.Pause()
		otherStore, err := light.OpenDirectoryStore(path)
		c.RequireNoError(err)
		node.SkipBacklog()
		c.RequireNoError(otherStore.Close())
		node.Pause()
		if value, err := otherStore.Get("skip"); value == nil {
			t.Errorf("the key skip is absent, with error %v", err)
		}
	})
}

func TestSkipOfAPausedNodeSurvivesACrashAfterAnotherNodeUsedItsStore(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		path := t.TempDir()
		node := c.StartLightNode(light.Config{Store: openSharedStore(t, path)})
		c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlocks(1, 1)...)
		node.Pause()
		other := c.StartLightNode(light.Config{Store: openSharedStore(t, path)})
		c.WaitForStatus(other, light.StatusAvailable, c.CertifyBlocks(2, 2)...)
		other.Pause()
		head := c.CertifyBlocks(3, 4)[1]
		time.Sleep(time.Second)
		node.SkipBacklog()
		next := c.StartLightNode(light.Config{Store: openSharedStore(t, path)})
		c.WaitForStatus(next, light.StatusAvailable, head)
		var violation error
		if status := next.GetStatus(); status.FirstHeight != 4 {
			violation = fmt.Errorf("FirstHeight = %d, expected 4", status.FirstHeight)
		}
		knownissuetest.ExpectFailure(t, violation)
	})
}
