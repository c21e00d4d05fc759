package relay_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay"
	hops "github.com/baltra/dasnet/internal/node/relay/circuit"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/transporttest"
	"github.com/baltra/dasnet/light"
)

func runTestWithRelays(t *testing.T, test func(*testing.T, *relaytest.Cluster, []*relay.Relay)) {
	var relays []*relay.Relay
	relaytest.RunCustomTest(t, func(c *relaytest.Cluster) {
		c.NewRelay = func(runtime *service.Runtime) (*relay.Relay, error) {
			started, err := relay.New(runtime)
			relays = append(relays, started)
			return started, err
		}
	}, func(t *testing.T, c *relaytest.Cluster) { test(t, c, relays) })
}

// Without slack, deadlines and the reports of deliveries would be stretched.
func TestMinorityCannotRemoveTheSlack(t *testing.T) {
	isFromThird := func(kinds ...transport.Kind) func(frame) bool {
		return func(f frame) bool {
			return slices.Contains(kinds, f.kind) && slices.Contains(faultyThird, f.senderIndex)
		}
	}
	for name, shouldDrop := range map[string]func(frame) bool{
		"a third of the exits":      isFromThird(relayproto.KindMiddleReplies),
		"a third of the middles":    isFromThird(relayproto.KindEntryReplies),
		"a third in both roles":     isFromThird(relayproto.KindMiddleReplies, relayproto.KindEntryReplies),
		"the path of most circuits": isReplyOnValidPath,
	} {
		t.Run(name, func(t *testing.T) {
			runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
				openAllPaths(t, c)
				client := connectRawClient(t, c, 0)
				client.openCircuits(firstSpan, slices.Repeat([]onion.Path{validPath}, 100)...)
				links.dropFrames(shouldDrop)
				c.CertifyBlock(1)
				time.Sleep(2200 * time.Millisecond)
				if height := client.pollStatus().Delivered; height != 1 {
					t.Errorf("the delivered height is %d after the deadline, expected 1", height)
				}
			})
		})
	}
}

func TestBlockThatAMinorityPushesExcludesNoRelay(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		openAllPaths(t, c)
		dropPushes(links, 1, 2, 3, 4, 5)
		c.CertifyBlock(1)
		requireNoExclusion(t, c, 90*time.Second)
	})
}

// Honest relays omit a withheld or mis-encoded block, which colluders may push.
func TestLatePushOfAnUncertifiedBlockLowersNoWeight(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		time.Sleep(2 * blockInterval)
		c.StopNodes(c.Storage[:len(c.Storage)/2]...)
		dropPushes(links, 5)
		c.DisperseBlock(c.NewBlock(1, 0))
		time.Sleep(2 * blockInterval)
		if pushCount, head := len(links.stopDropping()), c.SumMetric("dasnet_ledger_joint_head", c.Relays...); pushCount == 0 || head != 0 {
			t.Fatalf("%d pushes were dropped and the heads add up to %d, expected some and 0", pushCount, head)
		}
		requireZeroWeights(t, client)
	})
}

func requireNoExclusion(t *testing.T, c *relaytest.Cluster, duration time.Duration) {
	t.Helper()
	for elapsed := time.Second; elapsed <= duration; elapsed += time.Second {
		if time.Sleep(time.Second); c.SumMetric("dasnet_relay_peers_unhealthy", c.Relays...) != 0 {
			t.Fatalf("a relay is excluded after %v, expected none", elapsed)
		}
	}
}

func TestExitCannotExtendItsDeadlineWithEachBlockOfABurst(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		circuit := client.openCircuits(firstSpan, validPath)[0]
		links.dropFrames(isReplyOnValidPath)
		for height := range uint64(3) {
			c.CertifyBlock(height + 1)
		}
		time.Sleep(100 * time.Millisecond)
		pushes := links.stopDropping()
		// An empty push for no batch meets the deadline of the frame, and leaves that of the circuit.
		for _, push := range pushes {
			empty := links.decodeReplies(push)
			empty.LastBatchID = 0
			push.payload = empty.Encode()[0]
			links.injectFrames(push)
		}
		for _, push := range pushes[:2] {
			time.Sleep(700 * time.Millisecond)
			links.injectFrames(push)
		}
		time.Sleep(time.Second)
		client.requireState(t, lightproto.CircuitLost, circuit)
		requireDownRelays(t, client)
	})
}

func TestExitCannotMakeAnEntryExcludeTheMiddle(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		circuit := client.openCircuits(firstSpan, validPath)[0]
		push := interceptPush(c, links, c.NewBlock(1, 0))
		for range hops.MaxCircuitReplyCount {
			links.injectFrames(push)
			time.Sleep(200 * time.Millisecond) // Each leaves in a step of its own.
		}
		// With a third down in its view, the middle cannot exclude the exit.
		links.dropFrames(func(f frame) bool {
			return f.receiverIndex == validPath.Middle && slices.Contains(faultyThird, f.senderIndex)
		})
		time.Sleep(10 * time.Second)
		c.CertifyBlock(2)
		time.Sleep(answerDelay)
		requireDownRelays(t, client)
		client.requireState(t, lightproto.CircuitLost, circuit)
	})
}

// A light node can cause such lateness, with many requests.
func TestLateReplyOfANewCircuitExcludesNoRelay(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		client := connectRawClient(t, c, 0)
		c.CertifyBlock(1)
		time.Sleep(time.Second)
		links.dropFrames(isReplyFrame)
		client.openCircuits(firstSpan, listAllPaths()...)
		links.injectFrames(slices.DeleteFunc(links.stopDropping(), isReplyOnValidPath)...)
		requireNoExclusion(t, c, 30*time.Second)
	})
}

func TestLightNodeSamplesWhileHalfOfTheRelaysArePaused(t *testing.T) {
	for name, isEntryPaused := range map[string]bool{"with the entry": true, "with all standbys": false} {
		t.Run(name, func(t *testing.T) {
			relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
				var dialers []*relaytest.FaultyDialer // By relay index.
				for range c.Relays {
					dialers = append(dialers, c.NewFaultyDialer())
				}
				node := c.StartLightNode(light.Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
					hasAddress := func(id roster.NodeID) bool { return strings.Contains(c.Network.Relays[id.Index].LightURL, address) }
					return dialers[slices.IndexFunc(c.Relays, hasAddress)].Dial(ctx, network, address)
				}})
				c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlock(1))
				time.Sleep(blockInterval)
				// In this order, the entry and the two standbys come first, and one of them keeps running.
				getRank := func(id roster.NodeID) int {
					return c.SumMetric("dasnet_relay_clients", id) + c.SumMetric("dasnet_relay_connections", id)
				}
				ordered := slices.SortedFunc(slices.Values(c.Relays), func(a, b roster.NodeID) int { return getRank(b) - getRank(a) })
				paused := ordered[1:][:len(ordered)/2]
				if isEntryPaused {
					paused[0] = ordered[0]
				}
				c.Hub.SetConditions(transporttest.Conditions{Paused: paused})
				for _, id := range paused {
					dialers[id.Index].SetState(relaytest.LinkPaused)
				}
				limit := 8 * time.Second
				for height := uint64(2); height <= 11; height++ { // The node closes the silent connections meanwhile.
					block, startedAt := c.NewBlock(height, 0), time.Now()
					c.DisperseBlock(block)
					c.WaitForStatus(node, light.StatusAvailable, block)
					if elapsed := time.Since(startedAt); elapsed > limit {
						t.Errorf("the verdict at height %d took %v, expected at most %v", height, elapsed, limit)
					}
					limit = 2 * time.Second
					time.Sleep(blockInterval)
				}
			})
		})
	}
}
