package light_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/clustertest"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/light"
)

func TestNodeFollowsServersThatAgreeOnTransitions(t *testing.T) {
	setInterval := func(parameters *roster.Parameters) { parameters.MinBlockInterval = time.Second }
	clustertest.RunTest(t, 6, 6, setInterval, func(t *testing.T, c *clustertest.Cluster) {
		root := c.Chain.Root()
		c.Start(root.ListMembers()...)
		c.WaitUntilReady(root)
		startNode := func() *light.Node {
			node, err := light.Start(light.Config{Network: root, Dial: c.Dial})
			c.RequireNoError(err)
			t.Cleanup(node.Close)
			c.WaitUntil("the node is subscribed", func() bool { return node.GetStatus().Subscribed })
			return node
		}
		online, paused, head := startNode(), startNode(), uint64(2)
		c.CertifyBlocks(1, head)
		paused.Pause()
		for range 2 {
			next := c.Change(epochtest.Edit{Replace: c.Chain.Latest().ListNodes(roster.RoleProducer, roster.RoleRelay), LeadHeights: 20})
			for ; head <= next.FirstHeight; head++ {
				c.CertifyBlocks(head+1, head+1)
				if status := online.GetStatus(); status.FirstHeight != 1 || status.AvailableThrough != head+1 {
					t.Fatalf("status a second after height %d = %+v", head+1, status)
				}
			}
		}
		paused.Resume()
		c.WaitUntil("the resumed node has caught up", func() bool {
			status := paused.GetStatus()
			return status.FirstHeight == 1 && status.AvailableThrough == head && status.Epoch == 3
		})
	})
}

func TestNodeOpensNoConnectionToARelayThatStays(t *testing.T) {
	setInterval := func(parameters *roster.Parameters) { parameters.MinBlockInterval = time.Second }
	clustertest.RunTest(t, 6, 6, setInterval, func(t *testing.T, c *clustertest.Cluster) {
		root := c.Chain.Root()
		c.Start(root.ListMembers()...)
		c.WaitUntilReady(root)
		var dialCount atomic.Int32
		node, err := light.Start(light.Config{Network: root, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			dialCount.Add(1)
			return c.Dial(ctx, network, address)
		}})
		c.RequireNoError(err)
		t.Cleanup(node.Close)
		time.Sleep(10 * time.Second)
		c.CertifyBlocks(1, 1)
		dialCount.Store(0)
		head := uint64(1)
		for range 2 { // The second transition begins after the first epoch has retired.
			next := c.Change(epochtest.Edit{LeadHeights: 16})
			c.CertifyBlocks(head+1, next.FirstHeight)
			head = next.FirstHeight
			time.Sleep(3 * time.Minute)
		}
		c.CertifyBlocks(head+1, head+1)
		if status := node.GetStatus(); status.FirstHeight != 1 || status.AvailableThrough != head+1 || dialCount.Load() != 2 {
			t.Errorf("status = %+v after %d dials, expected height %d and one download of each link", status, dialCount.Load(), head+1)
		}
	})
}

func TestNodesMissNoBlockAcrossTransitions(t *testing.T) {
	runEpochTest(t, 6, time.Hour, func(t *testing.T, n *epochNetwork) {
		var nodes []*light.Node
		for range 4 {
			nodes = append(nodes, n.startNode(light.Config{}))
		}
		time.Sleep(10 * time.Second)
		certifyPromptly := func(first, last uint64) {
			for height := first; height <= last; height++ {
				n.certifyBlocks(height, height)
				for _, node := range nodes {
					if status := node.GetStatus(); status.AvailableThrough != height || !status.Connected || status.Error != "" {
						t.Fatalf("status a second after height %d = %+v", height, status)
					}
				}
			}
		}
		certifyPromptly(1, 3)
		edit := n.replaceRelays(3)
		edit.Add = []roster.Role{roster.RoleRelay, roster.RoleStorage}
		n.changeEpoch(edit, 16)
		certifyPromptly(4, 18)
		n.changeEpoch(n.replaceRelays(0), 30)
		certifyPromptly(19, 64)
		for _, node := range nodes {
			n.requireRun(node, 1, 64, 0)
			if status, verdicts := node.GetStatus(), node.ListVerdicts(); status.Epoch != 3 || !status.Subscribed || len(verdicts) != 64 {
				t.Errorf("status = %+v with %d verdicts, expected a subscription in epoch 3 and 64", status, len(verdicts))
			}
		}
	})
}

func TestFirstCircuitsOfAnEpochReachTheirExitsInBatches(t *testing.T) {
	runEpochTest(t, 6, time.Hour, func(t *testing.T, n *epochNetwork) {
		const nodeCount = 30
		for range nodeCount {
			n.startNode(light.Config{})
		}
		time.Sleep(10 * time.Second)
		n.certifyBlocks(1, 1)
		n.changeEpoch(n.replaceRelays(0), 97)
		// With one node per 2 s, a circuit that left its middle at once would arrive at its exit alone.
		next, sums, counts := n.clusters[2], map[string]float64{}, map[string]float64{}
		for height := uint64(2); height < 90; height++ {
			n.certifyBlocks(height, height)
			for _, hop := range []string{"middle", "exit"} {
				counts[hop] = float64(next.SumMetric("dasnet_relay_"+hop+"_circuits", next.Relays...))
				sums[hop] += counts[hop]
			}
		}
		if meanDelay := sums["middle"]/counts["middle"] - sums["exit"]/counts["exit"]; meanDelay < 3 || counts["exit"] < 8*nodeCount {
			t.Errorf("%v circuits reached their exits after a mean of %.1f heights, expected at least %d after about 6", counts["exit"], meanDelay, 8*nodeCount)
		}
	})
}

func TestNodesJoinTheNextEpochThroughoutItsNotice(t *testing.T) {
	runEpochTest(t, 6, time.Hour, func(t *testing.T, n *epochNetwork) {
		const nodeCount, connectionCount = 30, 3
		for range nodeCount {
			n.startNode(light.Config{})
		}
		time.Sleep(10 * time.Second)
		n.certifyBlocks(1, 1)
		n.changeEpoch(n.replaceRelays(0), 97)
		previousCount := 0
		for height := uint64(2); height < 90; height += 8 {
			n.certifyBlocks(height, height+7)
			count := len(n.listSessions(2))
			if count-previousCount > nodeCount*connectionCount/2 {
				t.Errorf("%d connections were opened within 8 heights from %d", count-previousCount, height)
			}
			previousCount = count
		}
		if previousCount != nodeCount*connectionCount {
			t.Errorf("%d connections 8 heights before the epoch, expected %d", previousCount, nodeCount*connectionCount)
		}
		next := n.clusters[2]
		if count := next.SumMetric("dasnet_relay_exit_circuits", next.Relays...); count < 8*nodeCount {
			t.Errorf("exits have %d circuits before the epoch's first block, expected all %d", count, 8*nodeCount)
		}
	})
}

func TestRemovedKeysCertifyNothingNewAlthoughTheEntryHidesTheLink(t *testing.T) {
	editors := map[string]func([]byte) []byte{
		"hidden":  func([]byte) []byte { return nil },
		"altered": func(link []byte) []byte { return slices.Concat(link[:270], []byte{link[270] ^ 1}, link[271:]) },
	}
	for name, editLink := range editors {
		t.Run(name, func(t *testing.T) {
			runEpochTest(t, 6, time.Hour, func(t *testing.T, n *epochNetwork) {
				node := n.startFollowingNode(light.Config{})
				n.certifyBlocks(1, 2)
				// Two of the node's three relays are dishonest, and the entry is one of them.
				for _, s := range n.listSessions(1) {
					for _, id := range n.clusters[1].Relays {
						if n.getPort(n.Chain.Root().Relays[id.Index]) == s.port && n.clusters[1].SumMetric("dasnet_relay_clients", id) > 0 {
							n.update(func() { s.port.editLink = editLink })
						}
					}
				}
				sessions := slices.DeleteFunc(n.listSessions(1), func(s *session) bool { return s.port.editLink != nil })
				n.update(func() { sessions[0].port.editLink = editLink })
				n.changeEpoch(n.replaceRelays(0), 5)
				n.certifyBlocks(3, 4)
				forged := n.clusters[1].CertifyBlock(5)
				time.Sleep(5 * time.Second)
				if verdict := node.GetHeaderVerdict(forged.Hash); verdict.Status != light.StatusUnknown || node.GetStatus().Head != 4 {
					t.Errorf("verdict on the block of removed keys = %+v, status = %+v", verdict, node.GetStatus())
				}
				blocks := n.certifyBlocks(5, 6)
				n.requireRun(node, 1, 6, 10*time.Second)
				if verdict := node.GetVerdict(5); verdict.HeaderHash != blocks[0].Hash {
					t.Errorf("verdict at height 5 = %+v, expected the header of epoch 2", verdict)
				}
			})
		})
	}
}

func TestBadBlocksOfBothEpochsAreRejected(t *testing.T) {
	runEpochTest(t, 6, time.Hour, func(t *testing.T, n *epochNetwork) {
		node := n.startFollowingNode(light.Config{})
		n.certifyBlocks(1, 2)
		n.changeEpoch(n.replaceRelays(0), 5)
		n.certifyBlocks(3, 3)
		n.certifyBlocks(5, 5)
		for epochNumber, height := range map[uint32]uint64{1: 4, 2: 6} {
			geometry, cells, _ := square.ExtendCells(make([]byte, 8<<10))
			cells[len(cells)-1] ^= 1
			c := n.clusters[epochNumber]
			block := c.SignSquare(height, square.CommitCells(geometry, cells))
			c.DisperseBlock(block)
			time.Sleep(5 * time.Second)
			if verdict := node.GetVerdict(height); verdict.Status != light.StatusRejected || verdict.HeaderHash != block.Hash {
				t.Errorf("verdict in epoch %d = %+v, expected rejected", epochNumber, verdict)
			}
		}
	})
}

func TestSleepingNodeCatchesUpThroughSeveralEpochs(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(map[bool]string{false: "resumed", true: "restarted"}[isRestarted], func(t *testing.T) {
			runEpochTest(t, 6, time.Hour, func(t *testing.T, n *epochNetwork) {
				store := light.NewMemoryStore()
				node := n.startFollowingNode(light.Config{Store: store})
				n.certifyBlocks(1, 2)
				node.Pause()
				n.changeEpoch(n.replaceRelays(0), 6)
				n.changeEpoch(n.replaceRelays(0), 10)
				n.certifyBlocks(3, 13)
				if isRestarted {
					node.Close()
					node = n.startNode(light.Config{Store: store})
				}
				node.Resume()
				n.requireRun(node, 1, 13, 15*time.Second)

				node.Close()
				n.stopEpoch(1)
				n.stopEpoch(2)
				node = n.startNode(light.Config{Store: store})
				n.certifyBlocks(14, 15)
				n.requireRun(node, 1, 15, 5*time.Second)
			})
		})
	}
}

func TestNodeFindsLinksAtOneRelayOfAReleasedEpoch(t *testing.T) {
	runEpochTest(t, 6, time.Hour, func(t *testing.T, n *epochNetwork) {
		store := light.NewMemoryStore()
		node := n.startFollowingNode(light.Config{Store: store})
		n.certifyBlocks(1, 2)
		node.Close()
		n.changeEpoch(n.replaceRelays(1), 5)
		n.changeEpoch(n.replaceRelays(1), 8)
		n.certifyBlocks(3, 9)
		n.stopEpoch(1)
		n.stopEpoch(2)
		node = n.startNode(light.Config{Store: store})
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		if verdict, err := node.WaitForHeight(ctx, 8); verdict.Status != light.StatusAvailable {
			t.Fatalf("verdict = %+v, %v, expected available", verdict, err)
		}
		if status := node.GetStatus(); status.AvailableThrough != 2 || !status.Connected || status.Error != "" {
			t.Errorf("status = %+v, expected a connected node whose run ends at the missed heights", status)
		}
		n.requireRun(node, 8, 9, 6*time.Minute)
		time.Sleep(time.Minute)
		n.update(func() { n.dialTimes = nil })
		time.Sleep(time.Minute)
		n.update(func() {
			if len(n.dialTimes) > 0 {
				t.Errorf("%d dials in a minute after the node has given up the released epochs", len(n.dialTimes))
			}
		})
	})
}

func TestNodeWhoseRelaysAreAllGoneAsksForANewerFile(t *testing.T) {
	runEpochTest(t, 6, time.Hour, func(t *testing.T, n *epochNetwork) {
		n.changeEpoch(n.replaceRelays(0), 5)
		n.certifyBlocks(5, 6)
		n.stopEpoch(1)
		store := light.NewMemoryStore()
		node := n.startNode(light.Config{Store: store})
		time.Sleep(time.Minute)
		if status := node.GetStatus(); !strings.Contains(status.Error, "needs a newer network file") {
			t.Errorf("status = %+v, expected a request for a newer file", status)
		}
		node.Close()
		n.requireRun(n.startNode(light.Config{Store: store, Network: n.encodeFile()}), 6, 6, 5*time.Second)
	})
}

func TestNewNodeStartsAtTheHeadWithEitherFile(t *testing.T) {
	runEpochTest(t, 6, time.Hour, func(t *testing.T, n *epochNetwork) {
		n.certifyBlocks(1, 2)
		n.changeEpoch(n.replaceRelays(3), 6)
		startNodes := func() []*light.Node {
			defer time.Sleep(10 * time.Second)
			return []*light.Node{n.startNode(light.Config{}), n.startNode(light.Config{Network: n.encodeFile()})}
		}
		earlyNodes := startNodes()
		n.certifyBlocks(3, 9)
		lateNodes := startNodes()
		n.certifyBlocks(10, 11)
		for index := range earlyNodes {
			n.requireRun(earlyNodes[index], 2, 11, 0)
			n.requireRun(lateNodes[index], 9, 11, 0)
		}
	})
}

func TestRunContinuesAfterTheUnusedHeightsOfAForcedTransition(t *testing.T) {
	runEpochTest(t, 6, time.Hour, func(t *testing.T, n *epochNetwork) {
		node := n.startFollowingNode(light.Config{})
		n.certifyBlocks(1, 2)
		n.changeEpoch(n.replaceRelays(6), 99)
		time.Sleep(40 * time.Second)
		n.certifyBlocks(99, 100)
		if verdict, status := node.GetVerdict(99), node.GetStatus(); verdict.Status != light.StatusAvailable || status.AvailableThrough != 2 {
			t.Errorf("verdict = %+v, status = %+v, expected an available block beyond the run", verdict, status)
		}
		n.requireRun(node, 99, 100, 2*time.Minute)
	})
}

func TestOnDemandNodeSamplesEveryEpoch(t *testing.T) {
	runEpochTest(t, 6, time.Hour, func(t *testing.T, n *epochNetwork) {
		n.changeEpoch(n.replaceRelays(0), 3)
		n.changeEpoch(n.replaceRelays(0), 5)
		blocks := n.certifyBlocks(1, 6)
		for _, network := range []*light.Network{n.Chain.Root(), n.encodeFile()} {
			node := n.startNode(light.Config{Network: network, OnDemand: true})
			for _, heights := range [][2]uint64{{6, 2}, {3, 5}, {1, 4}} {
				height, otherHeight := heights[0], heights[1]
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				byHeight, _ := node.WaitForHeight(ctx, height)
				time.Sleep(30 * time.Second)
				cancel()
				ctx, cancel = context.WithTimeout(t.Context(), 20*time.Second)
				byHash, _ := node.WaitForHeader(ctx, blocks[otherHeight-1].Hash)
				cancel()
				if byHeight.Status != light.StatusAvailable || byHash.Status != light.StatusAvailable {
					t.Errorf("verdicts at heights %v = %+v and %+v, expected available", heights, byHeight, byHash)
				}
			}
			time.Sleep(2 * time.Minute)
			if count := len(n.listSessions(1)) + len(n.listSessions(2)) + len(n.listSessions(3)); count > 0 {
				t.Errorf("an idle node has %d connections", count)
			}
		}
	})
}

func TestWaitEndsForABlockOfAPrunedEpoch(t *testing.T) {
	runEpochTest(t, 6, time.Minute, func(t *testing.T, n *epochNetwork) {
		n.changeEpoch(n.replaceRelays(3), 3)
		n.certifyBlocks(1, 3)
		n.stopEpoch(1)
		time.Sleep(5 * time.Minute)
		n.certifyBlocks(4, 4)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		if verdict, err := n.startNode(light.Config{OnDemand: true}).WaitForHeight(ctx, 2); !errors.Is(err, light.ErrPruned) {
			t.Errorf("WaitForHeight = %+v, %v, expected ErrPruned", verdict, err)
		}
	})
}

func TestCellsOfARetiredEpochRebuildItsBlock(t *testing.T) {
	runEpochTest(t, 9, time.Hour, func(t *testing.T, n *epochNetwork) {
		c := n.clusters[1]
		extended, err := square.Extend([]byte("one withdrawal"))
		c.RequireNoError(err)
		block := c.SignSquare(1, extended)
		nodes := make([]*light.Node, extended.Geometry().Width()*extended.Geometry().Width()/6)
		for index := range nodes {
			nodes[index] = n.startNode(light.Config{Retention: 4 * time.Minute})
		}
		time.Sleep(10 * time.Second)
		c.DisperseBlock(block)
		n.changeEpoch(n.replaceRelays(0), 2)
		n.certifyBlocks(2, 2)
		time.Sleep(2 * time.Minute)
		if count := len(n.listSessions(1)); count != 3*len(nodes) {
			t.Errorf("%d nodes have %d connections in the retired epoch, expected 3 each", len(nodes), count)
		}
		c.StopNodes(c.ListNodes()...)
		c.RemovePath("", c.ListNodes()...)
		c.StartNodes(c.Storage...)
		n.startRelays(c)
		c.WaitForCustody(block, c.Storage...)

		time.Sleep(6 * time.Minute)
		if count := len(n.listSessions(1)); count > 0 {
			t.Errorf("%d connections remain after the nodes' retention", count)
		}
	})
}

func TestTrustEndsAfterAnAbsenceAndACurrentFileRenewsIt(t *testing.T) {
	runEpochTest(t, 6, time.Hour, func(t *testing.T, n *epochNetwork) {
		const day = 24 * time.Hour
		clock := new(offsetClock)
		config := light.Config{Store: light.NewMemoryStore(), Now: clock.now}
		node := n.startFollowingNode(config)
		for range 3 { // A node that connects in between stays trusted for any time.
			clock.advance(170 * day)
			time.Sleep(30 * time.Second)
		}
		n.certifyBlocks(1, 1)
		n.requireRun(node, 1, 1, 0)

		clock.advance(181 * day)
		time.Sleep(30 * time.Second)
		block := n.certifyBlocks(2, 2)[0]
		for range 2 {
			status, verdict := node.GetStatus(), node.GetHeaderVerdict(block.Hash)
			if !strings.HasPrefix(status.Error, "update required") || verdict.Status != light.StatusUnknown || len(n.listSessions(1)) > 0 {
				t.Errorf("status = %+v, verdict = %+v, expected a node that asks for a file and has no connection", status, verdict)
			}
			node.Close()
			node = n.startFollowingNode(config)
		}
		node.Close()
		config.NetworkCheckedAt = clock.now().Add(-day)
		if verdict := n.startFollowingNode(config).GetVerdict(2); verdict.Status != light.StatusAvailable {
			t.Errorf("verdict with a current file = %+v, expected available", verdict)
		}
		if _, err := light.Start(light.Config{Network: n.Chain.Root(), TrustPeriod: time.Second}); err == nil {
			t.Error("Start accepted a trust period of 1s")
		}
		stale := n.startFollowingNode(light.Config{NetworkCheckedAt: time.Now().Add(-181 * day)})
		if status := stale.GetStatus(); !strings.HasPrefix(status.Error, "update required") {
			t.Errorf("status of a new node with an old file = %+v", status)
		}
	})
}

func TestFileWithoutAdministratorsReportsATransition(t *testing.T) {
	runEpochTest(t, 6, time.Hour, func(t *testing.T, n *epochNetwork) {
		released, clock := *n.Chain.Root(), new(offsetClock)
		released.Administrators = roster.Administrators{}
		node := n.startFollowingNode(light.Config{Network: &released, Now: clock.now})
		clock.advance(1000 * 24 * time.Hour)
		time.Sleep(30 * time.Second)
		n.certifyBlocks(1, 1)
		n.requireRun(node, 1, 1, 0)
		n.changeEpoch(epochtest.Edit{}, 5)
		time.Sleep(time.Second)
		if status := node.GetStatus(); !strings.Contains(status.Error, "lists no administrators") {
			t.Errorf("status = %+v, expected a request for the upgraded file", status)
		}
	})
}

func TestStoreRefusesAFileWithAnotherLinkAndSurvivesADamagedOne(t *testing.T) {
	runEpochTest(t, 6, time.Hour, func(t *testing.T, n *epochNetwork) {
		store, root := light.NewMemoryStore(), n.Chain
		n.Advance(t, n.replaceRelays(5), 3)
		conflicting := n.encodeFile()
		n.Chain = root
		node := n.startFollowingNode(light.Config{Store: store})
		n.changeEpoch(n.replaceRelays(0), 3)
		n.certifyBlocks(1, 4)
		n.requireRun(node, 1, 4, 5*time.Second)
		node.Close()
		if _, err := light.Start(light.Config{Network: conflicting, Store: store}); err == nil || !strings.Contains(err.Error(), "other links") {
			t.Errorf("Start with a conflicting file = %v, expected a refusal", err)
		}
		keys, _ := store.List()
		for _, key := range keys {
			if value, _ := store.Get(key); len(key) > 32 || len(value) > 4320 {
				t.Errorf("key %q with %d bytes exceeds the limits of a Store", key, len(value))
			} else if strings.HasPrefix(key, "link-") {
				value[len(value)/2] ^= 1
			}
		}
		n.requireRun(n.startNode(light.Config{Store: store}), 1, 4, 10*time.Second)
	})
}
