package light_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/light"
)

// discardingConn discards all data in both directions, without an error, while isDiscarding returns true.
type discardingConn struct {
	net.Conn
	isDiscarding func() bool
}

func (c discardingConn) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.isDiscarding() {
			return count, err
		}
	}
}

func (c discardingConn) Write(data []byte) (int, error) {
	if c.isDiscarding() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestNetworkChangeReplacesDeadConnectionsAtOnce(t *testing.T) {
	for _, outage := range []time.Duration{time.Second, 6 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
				// A connection works only in the phase of its dial, and never in outagePhase.
				const outagePhase = 1
				var phase atomic.Int32
				node := c.StartLightNode(light.Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
					dialPhase := phase.Load()
					conn, err := c.Dial(ctx, network, address)
					return discardingConn{conn, func() bool { return dialPhase == outagePhase || dialPhase != phase.Load() }}, err
				}})
				phase.Store(outagePhase)
				c.CertifyBlock(1)
				time.Sleep(outage)
				phase.Store(outagePhase + 1)

				node.NotifyNetworkChange()
				if verdict, err := node.WaitForHeight(newTimeoutContext(t, 2*time.Second), 1); verdict.Status != light.StatusAvailable {
					t.Errorf("verdict = %+v, %v, expected available within 2 s of the notification", verdict, err)
				}
			})
		})
	}
}

func TestNetworkChangeConnectsNoPausedClosedOrIdleNode(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		paused, closed := c.StartLightNode(light.Config{}), c.StartLightNode(light.Config{})
		paused.Pause()
		closed.Close()
		idle := startNode(t, c, light.Config{OnDemand: true})
		time.Sleep(time.Second)
		for name, node := range map[string]*light.Node{"paused": paused, "closed": closed, "idle": idle} {
			expected := node.GetStatus()
			node.NotifyNetworkChange()
			time.Sleep(time.Second)
			if status := node.GetStatus(); status != expected {
				t.Errorf("%s node has status %+v, expected %+v", name, status, expected)
			}
		}
	})
}
