package dispersal

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/peerset"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

func TestCombinedPrunedSetHasTheHeightsThatEnoughPeersHavePruned(t *testing.T) {
	const heightCount, peerCount = 8, 5
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		var sets []prunedSet
		var prunedCounts [heightCount]int
		for range random.IntN(peerCount + 1) {
			tip, isListed := dispersalproto.Inventory{PrunedHeight: random.Uint64N(heightCount)}, map[uint64]bool{}
			for range random.IntN(heightCount) { // A faulty peer lists heights repeatedly and in any order.
				height := random.Uint64N(heightCount)
				isListed[height] = true
				tip.Summaries = append(tip.Summaries, ledger.Summary{Height: height, Flags: ledger.FlagCertified | ledger.FlagShardRoots})
			}
			for height := range tip.PrunedHeight + 1 {
				if !isListed[height] {
					prunedCounts[height]++
				}
			}
			sets = append(sets, newPrunedSet(tip))
		}
		requiredCount := 1 + random.IntN(peerCount)
		combined := combinePrunedSets(sets, requiredCount)
		for height, count := range prunedCounts {
			if height > 0 && combined.containsHeight(uint64(height)) != (count >= requiredCount) {
				t.Fatalf("%v with requiredCount %d gives %v, but %d have pruned height %d", sets, requiredCount, combined, count, height)
			}
		}
	}
}

func TestEmptyDiskFetchesRecordsBelowThePrunedHeightBeforeReady(t *testing.T) {
	const retention = 20 * time.Second
	for _, recordCount := range []int{maxExceptionCount - 1, maxExceptionCount + 1} {
		t.Run(strconv.Itoa(recordCount), func(t *testing.T) {
			runConfiguredCluster(t, 6, func(network *roster.Network) { network.Retention = retention }, func(t *testing.T, c *cluster) {
				mergeRecord := func(height int) {
					record := ledger.Record{ShardRoots: new(square.ShardRoots)}
					commitment := square.Commitment{BlockLength: smallBlockLength, RowRoot: record.ShardRoots.ComputeRowRoot()}
					record.Header = header.Sign(c.network, c.keys[peerset.Producer], uint64(height), commitment)
					record.Certificate = c.certifyHeader(record.Header).Certificate
					for _, n := range c.nodes {
						_, _, err := n.ledger.Merge(record, nil)
						requireNoError(t, err)
					}
				}
				mergeRecord(3 * recordCount)
				time.Sleep(retention - time.Second)
				for index := range recordCount {
					mergeRecord(2*index + 1)
				}
				mergeRecord(3*recordCount + 1)
				time.Sleep(4 * time.Second)
				c.waitForNodes("pruned", time.Second, func(n *testNode) bool {
					return n.ledger.PrunedHeight() == uint64(3*recordCount) && n.countRecords() == recordCount+1
				})
				stopped, ids := c.excludeNodes(1)
				stopped[0].stop()
				n := c.startNode(ids[0], t.TempDir())
				<-n.Ready()
				if count := len(n.ledger.ListSummaries(1, uint64(2*recordCount), 2*recordCount)); count != recordCount {
					t.Errorf("%v is ready with %d records below the pruned height, expected %d", ids[0], count, recordCount)
				}
			})
		})
	}
}
