package light_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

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
		if message := node.GetStatus().Error; !strings.Contains(message, "in use") {
			t.Errorf("Error = %q after a skip that was not stored, expected that the store is in use", message)
		}
		c.RequireNoError(otherStore.Close())
		node.Pause()
		if value, err := otherStore.Get("skip"); value == nil {
			t.Errorf("the key skip is absent, with error %v", err)
		}
		if message := node.GetStatus().Error; message != "" {
			t.Errorf("Error = %q after the skip was stored", message)
		}
	})
}

func TestSkipOfAPausedNodeSurvivesACrashAfterAnotherNodeUsedItsStore(t *testing.T) {
	for name, test := range map[string]struct {
		isSkippedBefore, isPruned bool
		endSession                func(*light.Node)
		expectedFirstHeight       uint64
	}{
		"new record":                     {false, false, (*light.Node).SkipBacklog, 4},
		"pruned record":                  {false, true, (*light.Node).SkipBacklog, 4},
		"second skip":                    {true, false, (*light.Node).SkipBacklog, 4},
		"Pause repeats no finished skip": {true, false, (*light.Node).Pause, 2},
		"Close repeats no finished skip": {true, false, (*light.Node).Close, 2},
	} {
		t.Run(name, func(t *testing.T) {
			relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
				path := t.TempDir()
				node := c.StartLightNode(light.Config{Store: openSharedStore(t, path)})
				c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlocks(1, 1)...)
				if node.Pause(); test.isSkippedBefore {
					node.SkipBacklog()
				}
				second := c.CertifyBlocks(2, 2)
				time.Sleep(time.Second)
				var other *light.Node
				if test.isPruned {
					other = startNode(t, c, light.Config{Store: openSharedStore(t, path), OnDemand: true, Retention: time.Second})
					c.WaitUntil("height 1 is pruned", func() bool { return other.GetVerdict(1).Status == light.StatusUnknown })
				} else {
					other = c.StartLightNode(light.Config{Store: openSharedStore(t, path)})
					c.WaitForStatus(other, light.StatusAvailable, second...)
				}
				other.Pause()
				head := c.CertifyBlocks(3, 4)[1]
				time.Sleep(time.Second)
				test.endSession(node)
				next := c.StartLightNode(light.Config{Store: openSharedStore(t, path)})
				c.WaitForStatus(next, light.StatusAvailable, head)
				if status := next.GetStatus(); status.FirstHeight != test.expectedFirstHeight {
					t.Errorf("FirstHeight = %d, expected %d", status.FirstHeight, test.expectedFirstHeight)
				}
			})
		})
	}
}

func TestPauseOfANodeThatWaitsForItsStorePostponesItsWrites(t *testing.T) {
	for name, skipAndResume := range map[string]func(*light.Node){
		"skip before Resume": func(node *light.Node) { node.SkipBacklog(); node.Resume() },
		"skip after Resume":  func(node *light.Node) { node.Resume(); node.SkipBacklog() },
	} {
		t.Run(name, func(t *testing.T) {
			relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
				path := t.TempDir()
				node := c.StartLightNode(light.Config{Store: openSharedStore(t, path)})
				c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlocks(1, 1)...)
				node.Pause()
				otherStore, err := light.OpenDirectoryStore(path)
				c.RequireNoError(err)
				skipAndResume(node)
				node.Pause()
				if value, err := otherStore.Get("skip"); value != nil || err != nil {
					t.Errorf("skip = %x with error %v, expected no write without the lock", value, err)
				}
				c.RequireNoError(otherStore.Close())
				node.Pause()
				if value, err := otherStore.Get("skip"); value == nil {
					t.Errorf("the key skip is absent, with error %v", err)
				}
			})
		})
	}
}
