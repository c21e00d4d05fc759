package relay_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/server/service"
)

// restartMiddle restarts the middle of validPath with retention, and waits until its peers use it again.
func restartMiddle(c *relaytest.Cluster, retention time.Duration) {
	c.NewRelay = func(runtime *service.Runtime) (*relay.Relay, error) {
		network := *runtime.Network
		network.Retention, runtime.Network = retention, &network
		return relay.New(runtime)
	}
	c.StopNodes(c.Relays[validPath.Middle])
	c.StartRelays(c.Relays[validPath.Middle])
	time.Sleep(2 * answerDelay)
}

// pruneBlockAtMiddle returns a block that only the middle of validPath has pruned.
func pruneBlockAtMiddle(t *testing.T, c *relaytest.Cluster) storagetest.Block {
	restartMiddle(c, 3*time.Second)
	// A refill verifies the two newest blocks again, but not this one.
	block, middleClient := c.CertifyBlocks(1, 3)[0], connectStandby(t, c, validPath.Middle)
	c.WaitUntil("the middle has pruned the block", func() bool { return middleClient.pollStatus().Pruned == 3 })
	return block
}

func TestRelayForwardsRefilledBlocksAfterItsRetentionHasGrown(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		block := pruneBlockAtMiddle(t, c)
		restartMiddle(c, c.Network.Retention)
		client := connectRawClient(t, c, 0)
		client.waitForSamples(block, client.openCircuits(firstSpan, validPath)...)
	})
}

func TestCircuitThroughARelayWithAShortRetentionFailsQuickly(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		block := pruneBlockAtMiddle(t, c)
		time.Sleep(blockCacheTimeout)
		client := connectRawClient(t, c, 0)
		circuit := client.openCircuits(firstSpan, validPath)[0]
		hasEnded := slices.ContainsFunc(listReceived[*lightproto.CircuitStatus](client), func(status *lightproto.CircuitStatus) bool {
			return status.State != lightproto.CircuitEstablished
		})
		var violation error
		if !hasEnded && len(client.listReplies(circuit, block.Hash)) == 0 {
			violation = errors.New("the circuit got neither a reply nor an end within answerDelay")
		}
		knownissuetest.ExpectFailure(t, violation)
	})
}
