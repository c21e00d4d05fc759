package light_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/light"
)

func disperseMisencodedBlock(c *relaytest.Cluster, height uint64) storagetest.Block {
	block := c.NewMisencodedBlock(height)
	c.DisperseBlock(block)
	return block
}

func TestNodeReportsEveryBlockAcrossSpans(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		verdicts := node.Subscribe(t.Context())
		for _, block := range c.CertifyBlocks(1, 40) {
			if verdict := <-verdicts; verdict.HeaderHash != block.Hash || verdict.Status != light.StatusAvailable {
				t.Fatalf("verdict = %+v, expected height %d available", verdict, block.Header.Height)
			}
		}
		if status := node.GetStatus(); status.Head != 40 || status.AvailableThrough != 40 || status.Backlog != 0 {
			t.Errorf("status = %+v, expected head and available_through 40", status)
		}
		node.Close()
		if verdict, isOpen := <-verdicts; isOpen {
			t.Errorf("subscription yielded %+v after Close", verdict)
		}
	})
}

func TestNewNodeStartsAtTheHead(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		blocks := c.CertifyBlocks(1, 3)
		node := c.StartLightNode(light.Config{})
		if verdict, err := node.WaitForHeader(t.Context(), blocks[2].Hash); err != nil || verdict.Status != light.StatusAvailable {
			t.Errorf("WaitForHeader = %+v, %v, expected available", verdict, err)
		}
		if verdict := node.GetVerdict(2); verdict.Status != light.StatusUnknown || verdict.Reason == "" {
			t.Errorf("verdict below the head = %+v, expected unknown with a reason", verdict)
		}
	})
}

func TestWaitEndsWithUnknownUnlessTheVerdictIsFinal(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		c.WaitForStatus(node, light.StatusRejected, disperseMisencodedBlock(c, 1))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if verdict, err := node.WaitForHeight(ctx, 2); !errors.Is(err, context.DeadlineExceeded) || verdict.Status != light.StatusUnknown {
			t.Errorf("WaitForHeight(2) = %+v, %v, expected unknown and a timeout", verdict, err)
		}
		if verdict, err := node.WaitForHeight(ctx, 1); err != nil || verdict.Status != light.StatusRejected {
			t.Errorf("WaitForHeight(1) after the timeout = %+v, %v, expected rejected", verdict, err)
		}
		time.AfterFunc(time.Second, node.Close)
		if _, err := node.WaitForHeight(t.Context(), 2); !errors.Is(err, light.ErrClosed) {
			t.Errorf("WaitForHeight during Close = %v, expected ErrClosed", err)
		}
	})
}

func TestRestartedNodeSamplesNewestBlockFirstAndThenItsBacklog(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		store, err := light.OpenDirectoryStore(t.TempDir())
		c.RequireNoError(err)
		node := c.StartLightNode(light.Config{Store: store})
		c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlocks(1, 2)...)
		node.Close()
		missed := c.CertifyBlocks(3, 9)
		misencoded := disperseMisencodedBlock(c, 10)
		missed = append(missed, c.CertifyBlocks(11, 45)...)
		time.Sleep(70 * time.Second) // Relays now keep only their assigned shards.

		var heights []uint64
		node = c.StartLightNode(light.Config{Store: store, OnVerdict: func(verdict light.Verdict) {
			if verdict.Status == light.StatusAvailable {
				heights = append(heights, verdict.Height)
			}
		}})
		time.Sleep(time.Second)
		if verdict := node.GetVerdict(45); verdict.Status != light.StatusAvailable {
			t.Errorf("newest verdict after 1 s of simulated time = %+v, expected available", verdict)
		}
		c.WaitForStatus(node, light.StatusAvailable, missed...)
		c.WaitForStatus(node, light.StatusRejected, misencoded)
		node.Close()
		if len(heights) != len(missed) || slices.Min(heights) != 3 || node.GetStatus().AvailableThrough != 9 {
			t.Errorf("sampled heights %v with status %+v, expected each missed height once and available_through 9", heights, node.GetStatus())
		}
	})
}

func TestResumedNodeSamplesBlocksThatRelaysStillHoldInMemory(t *testing.T) {
	relaytest.RunTest(t, func(_ *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		node.Pause()
		blocks := c.CertifyBlocks(1, 8)
		c.StopNodes(c.Storage...)
		c.RemovePath("shards", c.Relays...)
		node.Resume()
		c.WaitForStatus(node, light.StatusAvailable, blocks...)
	})
}

func TestPausedNodeDisconnectsAndResumes(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		node.Pause()
		blocks := c.CertifyBlocks(1, 3)
		if count := c.SumMetric("dasnet_relay_clients", c.Relays...); count != 0 || node.GetStatus().Head != 0 {
			t.Errorf("paused node has %d connections and status %+v", count, node.GetStatus())
		}
		node.Resume()
		c.WaitForStatus(node, light.StatusAvailable, blocks...)
	})
}

func TestNodesMissNoBlockWhenAThirdOfTheRelaysStop(t *testing.T) {
	relaytest.RunTest(t, func(_ *testing.T, c *relaytest.Cluster) {
		var nodes []*light.Node
		for range 8 {
			nodes = append(nodes, c.StartLightNode(light.Config{}))
		}
		blocks := c.CertifyBlocks(1, 2)
		c.StopNodes(c.Relays[:2]...)
		blocks = append(blocks, c.CertifyBlocks(3, 5)...)
		for _, node := range nodes {
			c.WaitForStatus(node, light.StatusAvailable, blocks...)
		}
	})
}

func TestRetainedCellsRebuildABlockThatEveryServerLost(t *testing.T) {
	relaytest.RunTest(t, func(_ *testing.T, c *relaytest.Cluster) {
		extended, err := square.Extend([]byte("one withdrawal"))
		c.RequireNoError(err)
		block := c.SignSquare(1, extended)
		nodes := make([]*light.Node, extended.Geometry().Width()*extended.Geometry().Width()/6)
		for index := range nodes {
			nodes[index], err = light.Start(light.Config{Network: c.Network, Dial: c.Dial})
			c.RequireNoError(err)
			defer nodes[index].Close()
		}
		c.DisperseBlock(block)
		for _, node := range nodes {
			c.WaitForStatus(node, light.StatusAvailable, block)
		}
		c.StopNodes(c.ListNodes()...)
		c.RemovePath("", c.ListNodes()...)
		c.StartNodes(c.Storage...)
		c.StartRelays(c.Relays...)
		c.WaitForCustody(block, c.Storage...)
	})
}
