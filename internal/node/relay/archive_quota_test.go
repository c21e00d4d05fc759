package relay_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/node/relay/history"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

const quotaHeightCount, shardsPerCircuit = 4, 4 * onion.ShardsPerClass

// limitFetchQuota gives an exit a burst of two circuits, and one more per 4 s. Each middle has half of that.
func limitFetchQuota(links *interceptor) func(*relaytest.Cluster) {
	return func(c *relaytest.Cluster) {
		links.wrapRelays(c)
		geometry := c.NewBlock(1, 0).Square.Geometry()
		circuitSize := shardsPerCircuit * (geometry.ShardSize() + geometry.RootListSize() + history.ShardFetchOverhead)
		links.modifyLimits = func(_ int, limits *relay.Limits) {
			limits.Fetch.BytesPerSecond, limits.Fetch.BurstSize = circuitSize/4, 2*circuitSize
		}
	}
}

// certifyUncachedBlocks returns blocks that the exit of validPath must fetch. The first quotaHeightCount are not recent.
func certifyUncachedBlocks(c *relaytest.Cluster) []storagetest.Block {
	blocks, exit := c.CertifyBlocks(1, quotaHeightCount+8), c.Relays[validPath.Exit]
	c.StopNodes(exit)
	c.RemovePath("shards", exit)
	c.StartRelays(exit)
	time.Sleep(blockCacheTimeout)
	return blocks
}

func TestExitChargesMiddlesForTheShardsThatItFetches(t *testing.T) {
	const heightCount = quotaHeightCount
	links := &interceptor{}
	relaytest.RunCustomTest(t, limitFetchQuota(links), func(t *testing.T, c *relaytest.Cluster) {
		blocks, exit := certifyUncachedBlocks(c), c.Relays[validPath.Exit]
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

func TestFloodThroughSeveralMiddlesLeavesFetchQuotaForOtherClients(t *testing.T) {
	relaytest.RunCustomTest(t, limitFetchQuota(&interceptor{}), func(t *testing.T, c *relaytest.Cluster) {
		blocks := certifyUncachedBlocks(c)[:quotaHeightCount]
		checkServed := func(client *rawClient, middleIndex int, class onion.Class) error {
			circuit := client.newCircuit(onion.Path{Middle: middleIndex, Exit: validPath.Exit}, class, onion.HeightRange{First: 1, Last: quotaHeightCount})
			client.sendMessages(circuit.open)
			time.Sleep(time.Second)
			if slices.ContainsFunc(listReceived[*lightproto.CircuitStatus](client), func(status *lightproto.CircuitStatus) bool {
				return status.State == lightproto.CircuitOverloaded
			}) && slices.ContainsFunc(blocks, func(block storagetest.Block) bool { return !client.hasSamples(circuit, block) }) {
				return errors.New("the exit reported the circuit as overloaded")
			}
			return nil
		}
		attacker, victim := connectRawClient(t, c, 0), connectRawClient(t, c, 0)
		c.RequireNoError(checkServed(victim, 5, findClass(false)))
		for index := range 24 {
			_ = checkServed(attacker, []int{1, 3, 4}[index%3], findClass(false)+onion.Class(index%3))
		}
		knownissuetest.ExpectFailure(t, checkServed(victim, 5, findClass(false)+3))
	})
}
