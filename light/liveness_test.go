package light_test

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/light"
)

// connectionCount is the number of a node's connections in a relaytest.Cluster.
const connectionCount = 3

func startConnectedNode(c *relaytest.Cluster) (*light.Node, *relaytest.FaultyDialer) {
	dialer := c.NewFaultyDialer()
	node := c.StartLightNode(light.Config{Dial: dialer.Dial})
	c.WaitUntil("the node has all connections", func() bool { return node.GetStatus().Connections == connectionCount })
	return node, dialer
}

func waitForUpload(node *light.Node) {
	for initialCount := node.GetStatus().UploadBytes; node.GetStatus().UploadBytes == initialCount; {
		time.Sleep(10 * time.Millisecond)
	}
}

func TestUnansweredRequestShowsInTheStatusWithinFifteenSeconds(t *testing.T) {
	for name, fault := range map[string]struct {
		state relaytest.LinkState
		delay time.Duration // After the last block.
	}{
		"packets dropped before an overdue block": {relaytest.LinkDropping, 2 * time.Second},
		"packets dropped before a keepalive":      {relaytest.LinkDropping, 10 * time.Second},
		"relays paused before an overdue block":   {relaytest.LinkPaused, 2 * time.Second},
		"relays paused before a keepalive":        {relaytest.LinkPaused, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
				node, dialer := startConnectedNode(c)
				c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlock(1))
				time.Sleep(fault.delay)
				dialer.SetState(fault.state)
				waitForUpload(node)
				time.Sleep(14900 * time.Millisecond)
				status := node.GetStatus()
				if status.Connected || status.Subscribed || status.Connections != 0 || !strings.Contains(status.Error, "do not answer") {
					t.Errorf("status = %+v, expected no connection and the cause", status)
				}

				time.Sleep(5 * time.Second)
				dialer.SetState(relaytest.LinkWorking)
				if fault.state == relaytest.LinkDropping {
					node.NotifyNetworkChange()
				}
				time.Sleep(30 * time.Second)
				if status := node.GetStatus(); !status.Connected || status.Connections != connectionCount || status.Error != "" {
					t.Errorf("status = %+v after the fault, expected %d connections and no error", status, connectionCount)
				}
				if count := dialer.CountDials() - connectionCount; fault.state == relaytest.LinkPaused && count != 0 {
					t.Errorf("the pause caused %d dials, expected none", count)
				}
			})
		})
	}
}

func TestBothEndsFreeASilentlyLostStandbyConnection(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node, dialer := startConnectedNode(c)
		requireCounts := func(expectedRelayCount int) {
			t.Helper()
			status, relayCount := node.GetStatus(), c.SumMetric("dasnet_relay_connections", c.Relays...)
			if dialer.CountDials() != connectionCount+1 || status.Connections != connectionCount || relayCount != expectedRelayCount {
				t.Errorf("%d dials, status %+v and %d connections at relays, expected one replacement and %d at relays",
					dialer.CountDials(), status, relayCount, expectedRelayCount)
			}
		}
		dialer.SetConnectionState(connectionCount-1, relaytest.LinkDropping)
		const replacementDelay = 140 * time.Second // Two keepalives, a response timeout and the delay of a dial.
		time.Sleep(replacementDelay)
		requireCounts(connectionCount + 1)
		time.Sleep(3*lightproto.KeepaliveInterval + time.Second - replacementDelay)
		requireCounts(connectionCount)
	})
}

func TestNodeSamplesEveryBlockOfAnOutageThatErasedAllRelays(t *testing.T) {
	const head = 171
	configure := func(c *relaytest.Cluster) { c.Network.MinBlockInterval = 200 * time.Millisecond }
	relaytest.RunCustomTest(t, configure, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		c.WaitForStatus(node, light.StatusAvailable, c.CertifyBlock(1))
		c.StopNodes(c.Relays...)
		c.RemovePath("", c.Relays...)
		c.CertifyBlocks(2, head)
		c.StartRelays(c.Relays...)
		startedAt := time.Now()
		for status := node.GetStatus(); status.AvailableThrough != head; status = node.GetStatus() {
			if time.Since(startedAt) > 90*time.Second || (status.Backlog == 0 && status.AvailableThrough < status.Head) {
				t.Fatalf("status = %+v after %v, expected a backlog that ends within 90 s", status, time.Since(startedAt))
			}
			time.Sleep(100 * time.Millisecond)
		}
		t.Logf("all blocks are available after %v", time.Since(startedAt))
		if status := node.GetStatus(); status.FirstHeight != 1 || status.Backlog != 0 {
			t.Errorf("status = %+v, expected first_height 1 and no backlog", status)
		}
	})
}

// refuseOlderVersion answers a handshake like a relay with link version 255.
func refuseOlderVersion(conn net.Conn) {
	const statusVersionMismatch = 3
	defer conn.Close()
	if _, err := ws.Upgrade(conn); err == nil {
		_ = ws.WriteFrame(conn, ws.NewBinaryFrame([]byte{statusVersionMismatch, 255}))
	}
}

func TestOutdatedNodeReportsItOnceAndBacksOffToAnHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, _ := rostertest.NewNetwork(t, 6, 9)
		var dialCount atomic.Int64
		dial := func(context.Context, string, string) (net.Conn, error) {
			dialCount.Add(1)
			client, server := net.Pipe()
			go refuseOlderVersion(server)
			return client, nil
		}
		var log bytes.Buffer
		node, err := light.Start(light.Config{Network: network, Dial: dial, Logger: slog.New(slog.NewTextHandler(&log, nil))})
		if err != nil {
			t.Fatal(err)
		}
		defer node.Close()
		requireDials := func(duration time.Duration, minCount, maxCount int64) {
			t.Helper()
			time.Sleep(duration)
			count, status := dialCount.Swap(0), node.GetStatus()
			if count < minCount || count > maxCount || !strings.HasPrefix(status.Error, "update required") {
				t.Fatalf("%d dials in %v and status %+v, expected %d to %d and \"update required\"", count, duration, status, minCount, maxCount)
			}
		}
		requireDials(10*time.Second, 5, 5)
		requireDials(2*time.Hour, 5, 8)
		requireDials(10*time.Hour, 8, 10)
		node.NotifyNetworkChange()
		requireDials(time.Second, 1, 1)
		requireDials(2*time.Minute, 1, 1)
		node.Close()
		if strings.Count(log.String(), "level=ERROR msg=\"update required") != 1 || strings.Count(log.String(), "\n") > 2 {
			t.Errorf("log = %s, expected one \"update required\" after at most one warning", &log)
		}
	})
}
