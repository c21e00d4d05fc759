package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/server/service"
)

func TestExitChargesMiddlesForTheShardsThatItFetches(t *testing.T) {
	// The exit has a burst of two circuits and gains one per 4 s. Each middle has half of that.
	const heightCount, shardsPerCircuit = 4, 4 * onion.ShardsPerClass
	links := &interceptor{}
	configure := func(c *relaytest.Cluster) {
		links.wrapRelays(c)
		newRelay, geometry := c.NewRelay, c.NewBlock(1, 0).Square.Geometry()
		circuitSize := shardsPerCircuit * (geometry.ShardSize() + geometry.RootListSize() + relay.ShardFetchOverhead)
		c.NewRelay = func(runtime *service.Runtime) (*relay.Relay, error) {
			limited, err := newRelay(runtime)
			c.RequireNoError(err)
			limited.SetFetchQuota(circuitSize/4, 2*circuitSize)
			return limited, nil
		}
	}
	relaytest.RunCustomTest(t, configure, func(t *testing.T, c *relaytest.Cluster) {
		blocks, exit := c.CertifyBlocks(1, heightCount+8), c.Relays[validPath.Exit]
		c.StopNodes(exit)
		c.RemovePath("shards", exit)
		c.StartRelays(exit)
		time.Sleep(blockCacheTimeout)
		client, listReadShards := connectRawClient(t, c, 0), delayShardReads(links, time.Millisecond)
		openCircuit := func(middleIndex int, class onion.Class, first, last uint64) *clientCircuit {
			circuit := client.newCircuit(onion.Path{Middle: middleIndex, Exit: exit.Index}, class, onion.HeightRange{First: first, Last: last})
			client.sendMessages(circuit.open)
			time.Sleep(time.Second)
			return circuit
		}
		requirePromptSamples := func(description string, middleIndex int, class onion.Class) {
			circuit := openCircuit(middleIndex, class, 1, heightCount)
			if slices.ContainsFunc(blocks[:heightCount], func(block storagetest.Block) bool { return !client.hasSamples(circuit, block) }) {
				t.Errorf("%s lacks samples after 1 s", description)
			}
		}
		// sendFlood opens one circuit per second for 24 s.
		sendFlood := func(maxCircuitCount int, middleIndices ...int) {
			initialCount := len(listReadShards())
			for index := range 24 {
				openCircuit(middleIndices[index%len(middleIndices)], findClass(false)+onion.Class(index%3), 1, heightCount)
			}
			if count := len(listReadShards()) - initialCount; count > maxCircuitCount*shardsPerCircuit {
				t.Errorf("middles %v caused %d shard reads, expected at most %d", middleIndices, count, maxCircuitCount*shardsPerCircuit)
			}
		}

		requirePromptSamples("a circuit within the burst", 1, findClass(false))
		sendFlood(4, 1)
		if !slices.ContainsFunc(listReceived[*lightproto.CircuitStatus](client), func(status *lightproto.CircuitStatus) bool {
			return status.State == lightproto.CircuitOverloaded
		}) {
			t.Error("no circuit of the flood is reported overloaded")
		}
		requirePromptSamples("a circuit through another middle", 3, findClass(false)+3)
		sendFlood(9, 1, 3, 4, 5)
		requirePromptSamples("a circuit for a class that the exit caches", 1, findClass(true))
		head := blocks[len(blocks)-1]
		client.waitForSamples(head, openCircuit(1, findClass(false), heightCount+1, head.Header.Height))
	})
}
