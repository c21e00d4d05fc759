package light_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/light"
)

// startNode is Cluster.StartLightNode without the wait for a connection.
func startNode(t *testing.T, c *relaytest.Cluster, config light.Config) *light.Node {
	t.Helper()
	if config.Network == nil {
		config.Network = c.Network
	}
	if config.Dial == nil {
		config.Dial = c.Dial
	}
	node, err := light.Start(config)
	c.RequireNoError(err)
	t.Cleanup(node.Close)
	return node
}

func newTimeoutContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

func TestFreshNodeJudgesOldBlocks(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		honest := c.CertifyBlock(1)
		withheld := c.NewBlock(2, 0)
		shardRoots := withheld.Square.RootList().ShardRoots()
		record := dispersalproto.EncodeRecord(ledger.Record{Header: withheld.Header, ShardRoots: &shardRoots})
		for _, relay := range c.Relays {
			c.GetRuntime(c.Producer).Mesh.Send(relay, dispersalproto.KindRecord, transport.PriorityHigh, record)
		}
		misencoded := disperseMisencodedBlock(c, 3)
		c.CertifyBlocks(4, 14)
		time.Sleep(70 * time.Second) // Relays no longer hold these blocks in memory.

		for expected, block := range map[light.Status]storagetest.Block{
			light.StatusAvailable: honest, light.StatusUnknown: withheld, light.StatusRejected: misencoded,
		} {
			for _, config := range []light.Config{{}, {OnDemand: true}} {
				checkVerdict := func(verdict light.Verdict, err error) {
					t.Helper()
					isTimeout := errors.Is(err, context.DeadlineExceeded)
					if verdict.Status != expected || verdict.HeaderHash != block.Hash ||
						isTimeout != (expected == light.StatusUnknown) {
						t.Errorf("OnDemand %t: verdict = %+v, %v, expected %v", config.OnDemand, verdict, err, expected)
					}
				}
				node := startNode(t, c, config)
				checkVerdict(node.WaitForHeight(newTimeoutContext(t, 5*time.Second), block.Header.Height))
				node = startNode(t, c, config)
				checkVerdict(node.WaitForHeader(newTimeoutContext(t, 5*time.Second), block.Hash))
			}
		}
	})
}

func TestWaitSamplesBlockPastTheNodesOwnRetention(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{Retention: 10 * time.Second})
		block := c.CertifyBlock(1)
		c.WaitForStatus(node, light.StatusAvailable, block)
		c.WaitForStatus(node, light.StatusUnknown, block)
		verdict, err := node.WaitForHeight(newTimeoutContext(t, 5*time.Second), 1)
		if verdict.Status != light.StatusAvailable {
			t.Errorf("WaitForHeight = %+v, %v, expected available", verdict, err)
		}
	})
}

func TestWaitForPrunedHeightReturnsTheReason(t *testing.T) {
	setRetention := func(c *relaytest.Cluster) { c.Network.Retention = 20 * time.Second }
	relaytest.RunCustomTest(t, setRetention, func(t *testing.T, c *relaytest.Cluster) {
		c.CertifyBlocks(1, 2)
		time.Sleep(90 * time.Second)
		c.CertifyBlock(3)

		for _, config := range []light.Config{{}, {OnDemand: true}} {
			node := startNode(t, c, config)
			// The first wait includes the node's dials.
			for _, timeout := range []time.Duration{5 * time.Second, time.Millisecond} {
				ctx := newTimeoutContext(t, timeout)
				verdict, err := node.WaitForHeight(ctx, 1)
				if !errors.Is(err, light.ErrPruned) || ctx.Err() != nil || !strings.Contains(verdict.Reason, "pruned") {
					t.Errorf("OnDemand %t: WaitForHeight = %+v, %v, expected ErrPruned within %v",
						config.OnDemand, verdict, err, timeout)
				}
			}
		}
	})
}

func TestOnDemandModeHasNoIdleTrafficAndCanBeSwitched(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlock(1))
		node.SetOnDemand(true)
		time.Sleep(time.Second)
		idle := node.GetStatus()
		c.CertifyBlocks(2, 5)
		time.Sleep(30 * time.Second)
		if status := node.GetStatus(); status != idle || !status.OnDemand || status.Connections != 0 {
			t.Errorf("status changed from %+v to %+v, expected no connection and no traffic", idle, status)
		}

		_, err := node.WaitForHeight(newTimeoutContext(t, 5*time.Second), 3)
		c.RequireNoError(err)
		c.WaitUntil("the node has disconnected", func() bool { return node.GetStatus().Connections == 0 })

		node.SetOnDemand(false)
		c.WaitUntil("the node is subscribed", func() bool { return node.GetStatus().Subscribed })
		c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlock(6))
		requireAvailableHeights(t, node, 1, 3, 5, 6)
	})
}

func TestWaitOutlastsItsFirstRequest(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node := startNode(t, c, light.Config{OnDemand: true})
		result := make(chan error)
		ctx := newTimeoutContext(t, 2*time.Minute)
		go func() {
			_, err := node.WaitForHeight(ctx, 1)
			result <- err
		}()
		time.Sleep(90 * time.Second)
		c.CertifyBlock(1)
		c.RequireNoError(<-result)
	})
}

func TestRequestsForOldBlocksDoNotDelayNewOnes(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		old := c.CertifyBlocks(1, 40)
		node := c.StartLightNode(light.Config{})
		for index := range 200 {
			node.RequestHeader(light.Hash{1, byte(index)}) // No relay knows it, so the node keeps asking.
		}
		for _, block := range old {
			node.RequestHeight(block.Header.Height)
		}
		for height := uint64(41); height <= 65; height++ {
			c.CertifyBlock(height)
			time.Sleep(time.Second)
			if verdict := node.GetVerdict(height); verdict.Status != light.StatusAvailable {
				t.Fatalf("verdict after 1 s of simulated time = %+v, expected available", verdict)
			}
		}
		c.WaitForStatus(node, light.StatusAvailable, old...)
	})
}

func TestSkippedBacklogStaysUnknown(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		store := light.NewMemoryStore()
		node := c.StartLightNode(light.Config{Store: store})
		c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlock(1))
		node.Pause()
		missed := c.CertifyBlocks(2, 4)
		node.SkipBacklog()
		node.Resume()
		c.WaitForStatus(node, light.StatusAvailable, missed[2])
		node.Close()

		missed = c.CertifyBlocks(5, 7)
		node = c.StartLightNode(light.Config{Store: store, SkipBacklog: true})
		c.WaitForStatus(node, light.StatusAvailable, missed[2])
		time.Sleep(10 * time.Second)
		requireAvailableHeights(t, node, 1, 4, 7)
		if status := node.GetStatus(); status.FirstHeight != 7 || status.AvailableThrough != 7 || status.Backlog != 0 {
			t.Errorf("status = %+v, expected first_height and available_through 7", status)
		}
	})
}

func requireAvailableHeights(t *testing.T, node *light.Node, expected ...uint64) {
	t.Helper()
	var heights []uint64
	for _, verdict := range node.ListVerdicts() {
		if verdict.Status == light.StatusAvailable {
			heights = append(heights, verdict.Height)
		}
	}
	if !slices.Equal(heights, expected) {
		t.Fatalf("available heights = %v, expected %v", heights, expected)
	}
}
