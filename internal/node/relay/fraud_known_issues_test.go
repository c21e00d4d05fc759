package relay_test

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/transport/transporttest"
	"github.com/baltra/dasnet/light"
)

// checkRejection waits for rejectionDeadline, and returns an error unless node has then rejected block.
func checkRejection(node *light.Node, block storagetest.Block) error {
	time.Sleep(rejectionDeadline)
	if verdict := node.GetHeaderVerdict(block.Hash); verdict.Status != light.StatusRejected {
		return fmt.Errorf("height %d is %v after %v, expected rejected", block.Header.Height, verdict.Status, rejectionDeadline)
	}
	return nil
}

func TestKnownIssueBlockFarAboveTheRateLimitIsRejectedLate(t *testing.T) {
	relaytest.RunCustomTest(t, useDefaultRateLimits, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		knownissuetest.ExpectFailure(t, checkBurstRejection(c, node, discloseBurst(c, 48, 0)))
	})
}

func TestKnownIssueHiddenRootIsNotRejectedWithoutAStorageQuorum(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		node := c.StartLightNode(light.Config{})
		c.StopNodes(c.Storage[:3]...)
		knownissuetest.ExpectFailure(t, checkRejection(node, disperseHiddenRoot(c, 1, unprovableBlockLength)))
	})
}

// subscriberBitsPerSecond is one light node's share of a relay's 1 Gbit/s, with 50,000 nodes and 64 relays.
const subscriberBitsPerSecond = 1e9 * 64 / 50_000

// throttledConn shares subscriberBitsPerSecond with the other connections that have the same downlink.
type throttledConn struct {
	net.Conn
	downlink *rate.Limiter
}

func (c throttledConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), c.downlink.Burst())])
	time.Sleep(c.downlink.ReserveN(time.Now(), byteCount).Delay())
	return byteCount, err
}

func startThrottledLightNode(c *relaytest.Cluster) *light.Node {
	downlink := rate.NewLimiter(subscriberBitsPerSecond/8, 16<<10)
	return c.StartLightNode(light.Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := c.Dial(ctx, network, address)
		return throttledConn{conn, downlink}, err
	}})
}

func TestKnownIssueBurstOfProofsWithoutACertificateIsRejectedLate(t *testing.T) {
	knownissuetest.ExpectFailure(t, findLateBurst(t, func(c *relaytest.Cluster) []storagetest.Block {
		defer c.Hub.SetConditions(transporttest.Conditions{Paused: c.Storage[:3]}) // They stay connected, and do not vote.
		return disperseBurst(c)
	}))
}

func TestKnownIssueLargeProofsWithoutACertificateExceedTheRelaysBandwidth(t *testing.T) {
	relaytest.RunCustomTest(t, useDefaultRateLimits, func(t *testing.T, c *relaytest.Cluster) {
		node := startThrottledLightNode(c)
		c.StopNodes(c.Storage[:3]...)
		block := disperseHiddenRoot(c, 1, unprovableBlockLength-1)
		violation := checkRejection(node, block)
		requireRejection(t, node, block, light.EvidenceFraudProof, rejectionDeadline)
		knownissuetest.ExpectFailure(t, violation)
	})
}

func TestKnownIssueBurstOfProofsIsRejectedLateWhileAStorageQuorumIsDown(t *testing.T) {
	knownissuetest.ExpectFailure(t, findLateBurst(t, func(c *relaytest.Cluster) []storagetest.Block {
		c.StopNodes(c.Storage[:3]...)
		return disperseBurst(c)
	}))
}

// The node's random choice of relays decides how many proofs it downloads twice, and some runs meet the deadline.
// P3 must hold in every run, so the test ends with the first late one.
func findLateBurst(t *testing.T, disperse func(*relaytest.Cluster) []storagetest.Block) (violation error) {
	t.Parallel()
	const maxRunCount = 32
	runBurst := func(t *testing.T) {
		relaytest.RunCustomTest(t, useDefaultRateLimits, func(_ *testing.T, c *relaytest.Cluster) {
			node := startThrottledLightNode(c)
			violation = checkBurstRejection(c, node, disperse(c))
		})
	}
	for runIndex := 0; runIndex < maxRunCount && violation == nil; runIndex++ {
		t.Run("run", func(t *testing.T) { t.Run("burst", runBurst) }) // The outer call waits for the parallel subtest.
	}
	return violation
}

// checkBurstRejection returns an error unless node has rejected blocks after rejectionDeadline. It requires their later rejection.
func checkBurstRejection(c *relaytest.Cluster, node *light.Node, blocks []storagetest.Block) (violation error) {
	time.Sleep(rejectionDeadline)
	if count := len(blocks) - countEvidence(node, blocks)[""]; count < len(blocks) {
		violation = fmt.Errorf("%d of %d blocks were rejected within %v", count, len(blocks), rejectionDeadline)
	}
	// The deadline is for all blocks together, because their order varies.
	time.Sleep(time.Minute)
	if count := countEvidence(node, blocks)[""]; count > 0 {
		c.RequireNoError(fmt.Errorf("%d of %d blocks were not rejected a minute later", count, len(blocks)))
	}
	return violation
}
