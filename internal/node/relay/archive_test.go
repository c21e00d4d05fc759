package relay_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/transport"
)

// blockCacheTimeout exceeds the time for which servers hold a block in memory.
const blockCacheTimeout = 70 * time.Second

// findClass returns a class that the exit of validPath caches on disk, or one that it does not.
func findClass(isCached bool) (class onion.Class) {
	for custody.IsCachedByRelay(storagetest.RelayCount, validPath.Exit, class) != isCached {
		class++
	}
	return class
}

// delayShardReads delays the read of the nth shard of a class by n times step.
// It returns a function that lists the shards of the reads that were not cancelled meanwhile.
func delayShardReads(links *interceptor, step time.Duration) (listReadShards func() []int) {
	var mutex sync.Mutex
	var shardIndices []int
	var hook requestHook = func(ctx context.Context, kind transport.Kind, payload []byte) error {
		if kind != retrieval.KindReadShard {
			return nil
		}
		shardIndex := int(payload[len(payload)-1])
		if !timing.Sleep(ctx, time.Duration(1+shardIndex/onion.ClassCount)*step) {
			return ctx.Err()
		}
		mutex.Lock()
		defer mutex.Unlock()
		shardIndices = append(shardIndices, shardIndex)
		return nil
	}
	links.onRequest.Store(&hook)
	return func() []int {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Sorted(slices.Values(shardIndices))
	}
}

func TestMissingShardsAreFetchedOnceAndConcurrentlyDespiteARetry(t *testing.T) {
	runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
		// The four reads take 4 steps if they are concurrent, and 10 otherwise.
		const step = 500 * time.Millisecond
		block := c.CertifyBlocks(1, 2)[0]
		time.Sleep(blockCacheTimeout)
		client := connectRawClient(t, c, 0)
		otherClient := connectRawClient(t, c, 0)
		listReadShards := delayShardReads(links, step)
		class := findClass(false)
		first := client.newCircuit(validPath, class, firstHeight)
		client.sendMessages(first.open)
		time.Sleep(step * 5 / 2)

		retry := client.newCircuit(onion.Path{Middle: 3, Exit: validPath.Exit}, class, firstHeight)
		client.sendMessages(retry.open)
		cached := otherClient.newCircuit(validPath, findClass(true), firstHeight)
		otherClient.sendMessages(cached.open)
		time.Sleep(step / 2)
		if !otherClient.hasSamples(cached, block) {
			t.Error("a request for a cached class waits for the fetch")
		}
		time.Sleep(2 * step)
		if !client.hasSamples(first, block) || !client.hasSamples(retry, block) {
			t.Errorf("the request or its retry has no samples after %v", 5*step)
		}
		time.Sleep(10 * step)
		expected := []int{class.GetShard(0), class.GetShard(1), class.GetShard(2), class.GetShard(3)}
		if actual := listReadShards(); !slices.Equal(actual, expected) {
			t.Errorf("the exit read shards %v, expected %v", actual, expected)
		}
	})
}

func TestMiddleForwardsNoReplyForAPrunedBlockUnderAnyHeight(t *testing.T) {
	links := &interceptor{}
	configure := func(c *relaytest.Cluster) {
		c.Network.Retention = 10 * time.Second
		links.wrapRelays(c)
	}
	relaytest.RunCustomTest(t, configure, func(t *testing.T, c *relaytest.Cluster) {
		client := connectRawClient(t, c, 0)
		circuits := client.openCircuits(firstSpan, validPath)
		block := c.NewBlock(1, 0)
		push := interceptPush(c, links, block)
		links.injectFrames(push)
		client.waitForSamples(block, circuits...)
		middleClient := connectStandby(t, c, validPath.Middle)
		c.WaitUntil("the middle has pruned the block", func() bool { return middleClient.pollStatus().Pruned == 1 })

		replies := links.decodeReplies(push)
		for _, claimedHeight := range []uint64{1, 2} {
			replies.Height = claimedHeight
			push.payload = slices.Concat(replies.Encode()...)
			links.injectFrames(push)
			time.Sleep(answerDelay)
			if count := len(links.listSent(relayproto.KindEntryReplies)); count != 1 {
				t.Fatalf("claimedHeight %d: %d frames, expected only the one before pruning", claimedHeight, count)
			}
		}
		client.waitForSamples(c.CertifyBlock(2), circuits...)
	})
}
