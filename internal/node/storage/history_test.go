package storage_test

import (
	"context"
	"encoding/binary"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/headersync"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

const (
	historyHead     = 2 * headersync.RecentHeightCount
	unsyncedMetric  = "dasnet_ledger_unsynced_heights"
	backlogMetric   = "dasnet_storage_repair_backlog"
	repairedMetric  = "dasnet_storage_repaired_blocks_total"
	decodingsMetric = "dasnet_storage_repair_decodings_total"
)

// runHistoryTest runs test in simulated time, with a History of heights and no node running.
func runHistoryTest(t *testing.T, storageCount int, heights []uint64, test func(*testing.T, *storagetest.Cluster, *storagetest.History)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := storagetest.NewCluster(t, storageCount)
		t.Cleanup(func() {
			cluster.StopNodes(cluster.ListNodes()...)
			cluster.Hub.SetConditions(transporttest.Conditions{})
			time.Sleep(time.Minute) // Emulated links deliver their data even after both ends have closed.
		})
		test(t, cluster, cluster.NewHistory(cluster.NewBlock(1, 0).Square, heights))
	})
}

func listOtherServers(cluster *storagetest.Cluster, node roster.NodeID) []roster.NodeID {
	return slices.DeleteFunc(slices.Concat(cluster.Storage, cluster.Relays), func(other roster.NodeID) bool { return other == node })
}

// answersLookup reports whether node gives any reply, which a reader takes as an absence unless it has the header.
func answersLookup(ctx context.Context, cluster *storagetest.Cluster, node roster.NodeID, kind transport.Kind, parameter []byte) bool {
	reader := cluster.Hub.NewReader()
	defer reader.Close()
	_, err := reader.Request(ctx, node, kind, append([]byte{1}, parameter...), 1<<20)
	return err == nil
}

func encodeHeight(height uint64) []byte { return binary.BigEndian.AppendUint64(nil, height) }

// startWithoutOldHeights starts node, whose peers withhold the pages below the recent heights, and waits until it has caught up.
func startWithoutOldHeights(cluster *storagetest.Cluster, history *storagetest.History, node roster.NodeID) {
	history.LowestHeight.Store(historyHead - headersync.RecentHeightCount + 2 - headersync.PageHeightCount)
	cluster.StartNodes(cluster.Producer, node)
	cluster.WaitUntil("the node has the recent heights", func() bool { return cluster.SumMetric(unsyncedMetric, node) > 0 })
}

func TestServerClaimsNoAbsenceAtTheOldHeightsThatItLacks(t *testing.T) {
	for _, node := range []roster.NodeID{{Role: roster.RoleStorage}, {Role: roster.RoleRelay}} {
		t.Run(node.String(), func(t *testing.T) {
			const lowestRecentHeight = historyHead - headersync.RecentHeightCount + 1
			runHistoryTest(t, 6, []uint64{5, lowestRecentHeight - headersync.PageHeightCount, lowestRecentHeight, historyHead}, func(t *testing.T, cluster *storagetest.Cluster, history *storagetest.History) {
				cluster.StartHistoryServers(history, listOtherServers(cluster, node)...)
				startWithoutOldHeights(cluster, history, node)
				_, err := cluster.FindHeight(t.Context(), node, lowestRecentHeight)
				cluster.RequireNoError(err)
				requireAnswers := func(answersOldHeights bool) {
					for _, lookup := range []struct {
						kind      transport.Kind
						parameter []byte
						isOld     bool
					}{
						{retrieval.KindGetLatest, nil, false},
						{retrieval.KindGetHeight, encodeHeight(historyHead - 1), false},
						{retrieval.KindListCertified, encodeHeight(lowestRecentHeight), false},
						{retrieval.KindGetHeight, encodeHeight(5), true},
						{retrieval.KindGetHeight, encodeHeight(6), true},
						{retrieval.KindListCertified, encodeHeight(0), true},
						{retrieval.KindWatchCertified, encodeHeight(5), true},
						{retrieval.KindGetEntry, make([]byte, len(header.Hash{})), true},
					} {
						if actual := answersLookup(t.Context(), cluster, node, lookup.kind, lookup.parameter); actual != (answersOldHeights || !lookup.isOld) {
							t.Errorf("kind %d for %x is answered: %t, while old heights are synchronized: %t", lookup.kind, lookup.parameter, actual, answersOldHeights)
						}
					}
				}
				time.Sleep(time.Minute)
				requireAnswers(false)

				history.LowestHeight.Store(0)
				cluster.WaitUntil("the node has every height", func() bool { return cluster.SumMetric(unsyncedMetric, node) == 0 })
				requireAnswers(true)
				_, err = cluster.FindHeight(t.Context(), node, 5)
				cluster.RequireNoError(err)
			})
		})
	}
}

func TestEmptyDiskVotesAtNewHeightsButNotAtOldOnesUntilItHasThem(t *testing.T) {
	runHistoryTest(t, 6, []uint64{5, historyHead}, func(t *testing.T, cluster *storagetest.Cluster, history *storagetest.History) {
		node := cluster.Storage[0]
		cluster.StartHistoryServers(history, listOtherServers(cluster, node)...)
		startWithoutOldHeights(cluster, history, node)
		cluster.WaitUntilReady(node)
		// A certified offer is exempt from every rule but that no other header of its height is certified.
		conflicting := cluster.NewBlock(5, 1)
		cluster.OfferCertifiedHeader(conflicting)
		time.Sleep(time.Second)
		cluster.DisperseBlock(conflicting)
		cluster.WaitForCustody(conflicting, node)
		cluster.DisperseBlock(cluster.NewBlock(historyHead+1, 0))
		time.Sleep(10 * time.Second)
		if voteCount, backlog := cluster.SumMetric(votesMetric, node), cluster.SumMetric(backlogMetric, node); voteCount != 1 || backlog == 0 {
			t.Fatalf("the node has cast %d votes and reports a backlog of %d, expected 1 and a positive one", voteCount, backlog)
		}
		history.LowestHeight.Store(0)
		cluster.WaitUntil("the node abstains", func() bool {
			return cluster.SumMetric(`dasnet_storage_abstentions_total{reason="other_header_certified"}`, node) > 0
		})
	})
}

// Every peer but one lacks the heights below a full page, as servers do that are catching up themselves.
func TestOldHeightsAreSkippedOnlyOnTheWordOfAQuorum(t *testing.T) {
	const pageEnd = historyHead - headersync.RecentHeightCount
	heights := slices.Concat([]uint64{5}, storagetest.ListHeights(pageEnd-headersync.PageHeightCount+1, pageEnd), []uint64{historyHead})
	runHistoryTest(t, 6, heights, func(t *testing.T, cluster *storagetest.Cluster, complete *storagetest.History) {
		node, holder := cluster.Relays[0], cluster.Storage[5]
		partial := storagetest.NewHistoryOfRecords(complete.Square, complete.Records[1:])
		cluster.StartHistoryServers(partial, slices.Concat(cluster.Storage[:5], cluster.Relays[1:])...)
		startWithoutOldHeights(cluster, partial, node)
		cluster.StopNodes(slices.Concat(cluster.Storage[2:], cluster.Relays[2:])...)
		partial.LowestHeight.Store(0)
		time.Sleep(time.Minute)
		if answersLookup(t.Context(), cluster, node, retrieval.KindGetHeight, encodeHeight(5)) {
			t.Fatal("the node reports height 5 as absent on the word of two storage nodes and a relay")
		}
		cluster.StartHistoryServers(complete, holder)
		time.Sleep(time.Minute)
		if answersLookup(t.Context(), cluster, node, retrieval.KindGetHeight, encodeHeight(4)) {
			t.Fatal("the node reports height 4 as absent on the word of three storage nodes and a relay")
		}
		cluster.StartHistoryServers(partial, cluster.Storage[2:4]...)
		cluster.WaitUntil("the node has every height", func() bool { return cluster.SumMetric(unsyncedMetric, node) == 0 })
		_, err := cluster.FindHeight(t.Context(), node, 5)
		cluster.RequireNoError(err)
	})
}

// A third of each role missed a block, and another third lost its disks. The holders leave after they have completed the start quorum.
func TestServersThatLackAHeightDoNotConfirmItsAbsenceToEachOther(t *testing.T) {
	for name, height := range map[string]uint64{"Old": 5, "Recent": historyHead - 2*headersync.PageHeightCount} {
		t.Run(name, func(t *testing.T) {
			runHistoryTest(t, 6, []uint64{height, historyHead}, func(t *testing.T, cluster *storagetest.Cluster, history *storagetest.History) {
				nodes, holders := slices.Concat(cluster.Storage[:4], cluster.Relays[:4]), slices.Concat(cluster.Storage[4:], cluster.Relays[4:])
				history.LowestHeight.Store(historyHead - headersync.TipHeightCount)
				if name == "Old" {
					history = storagetest.NewHistoryOfRecords(history.Square, slices.Insert(history.Records, 1,
						cluster.NewHistory(history.Square, []uint64{headersync.RecentHeightCount - headersync.PageHeightCount}).Records...))
					history.LowestHeight.Store(headersync.RecentHeightCount - headersync.PageHeightCount + 1)
				}
				cluster.StartHistoryServers(history, holders...)
				cluster.StartNodes(nodes...)
				time.Sleep(2 * headersync.RequestTimeout)
				cluster.StopNodes(holders...)
				time.Sleep(time.Minute)
				for _, node := range cluster.Storage[:4] {
					if answersLookup(t.Context(), cluster, node, retrieval.KindGetHeight, encodeHeight(height)) {
						t.Errorf("%v reports the certified height %d as absent", node, height)
					}
				}
				history.LowestHeight.Store(0)
				cluster.StartHistoryServers(history, holders...)
				time.Sleep(2 * headersync.PageInterval)
				for _, node := range cluster.Storage[:4] {
					_, err := cluster.FindHeight(t.Context(), node, height)
					cluster.RequireNoError(err)
					if !answersLookup(t.Context(), cluster, node, retrieval.KindGetHeight, encodeHeight(height+1)) {
						t.Errorf("%v gives no answer for the unused height %d", node, height+1)
					}
				}
			})
		})
	}
}

func TestStorageNodesThatRestartTogetherPassAnOldUnusedHeightWithAThirdDown(t *testing.T) {
	runHistoryTest(t, 6, []uint64{5, historyHead}, func(t *testing.T, cluster *storagetest.Cluster, history *storagetest.History) {
		nodes, failed := slices.Concat(cluster.Storage[:4], cluster.Relays[:4]), slices.Concat(cluster.Storage[4:], cluster.Relays[4:])
		cluster.StartHistoryServers(history, failed...)
		cluster.StartNodes(nodes...)
		time.Sleep(time.Minute)
		restarted := cluster.Storage[:2]
		cluster.StopNodes(slices.Concat(failed, restarted)...)
		cluster.StartNodes(restarted...)
		cluster.WaitUntilReady(restarted...)
		time.Sleep(time.Minute)
		for _, node := range restarted {
			if count := cluster.SumMetric(unsyncedMetric, node); count != 0 || !answersLookup(t.Context(), cluster, node, retrieval.KindGetHeight, encodeHeight(6)) {
				t.Errorf("%v has %d unsynced heights, or gives no answer for the unused height 6", node, count)
			}
		}
	})
}

// Operators replace the next disks once the backlog is 0.
func TestBacklogIsPositiveUntilTheOldBlocksAreRepaired(t *testing.T) {
	runHistoryTest(t, 6, []uint64{5, historyHead}, func(t *testing.T, cluster *storagetest.Cluster, history *storagetest.History) {
		node := cluster.Storage[0]
		cluster.StartHistoryServers(history, listOtherServers(cluster, node)...)
		startWithoutOldHeights(cluster, history, node)
		cluster.WaitUntil("the recent block is repaired", func() bool { return cluster.SumMetric(repairedMetric, node) == 1 })
		history.LowestHeight.Store(0)
		cluster.WaitUntil("the backlog is 0", func() bool { return cluster.SumMetric(backlogMetric, node) == 0 })
		if repairedCount := cluster.SumMetric(repairedMetric, node); repairedCount != 2 {
			t.Errorf("the backlog is 0 with %d repaired blocks, expected 2", repairedCount)
		}
	})
}

func TestCatchUpStoresNoInvalidCertificateOfABatch(t *testing.T) {
	runHistoryTest(t, 6, storagetest.ListHeights(1, 64), func(t *testing.T, cluster *storagetest.Cluster, history *storagetest.History) {
		node := cluster.Relays[0]
		history.Records[9].JointCertificate = history.Records[10].JointCertificate
		cluster.StartHistoryServers(history, listOtherServers(cluster, node)...)
		cluster.StartNodes(node)
		time.Sleep(time.Second)
		for height, isExpected := range map[uint64]bool{9: true, 10: false} {
			if _, err := cluster.FindHeight(t.Context(), node, height); (err == nil) != isExpected {
				t.Errorf("the lookup of height %d returned %v, expected a success: %t", height, err, isExpected)
			}
		}
	})
}

func TestRepairIsPipelinedAndDownloadsOnlyCustodyShards(t *testing.T) {
	const blockCount, roundTrip = 24, 240 * time.Millisecond
	runHistoryTest(t, 12, nil, func(t *testing.T, cluster *storagetest.Cluster, _ *storagetest.History) {
		extended, err := square.Extend(make([]byte, 96<<10))
		cluster.RequireNoError(err)
		node, history := cluster.Storage[0], cluster.NewHistory(extended, storagetest.ListHeights(1, blockCount))
		cluster.StartHistoryServers(history, listOtherServers(cluster, node)...)
		cluster.Hub.SetConditions(transporttest.Conditions{Delay: roundTrip / 2})
		cluster.StartNodes(node)
		cluster.WaitUntil("repair has begun", func() bool { return cluster.SumMetric(repairedMetric, node) > 0 })
		time.Sleep(4 * roundTrip)
		// The two newest blocks are downloaded whole, as those of a live dispersal.
		if count := cluster.SumMetric(repairedMetric, node); count < blockCount-2 {
			t.Errorf("%d of %d blocks are repaired within 4 round trips of the first", count, blockCount)
		}
		for _, record := range history.Records[:blockCount-2] {
			cluster.WaitForCustody(storagetest.Block{Header: record.Header, Square: extended}, node)
		}
		receivedSize := int(cluster.GetRuntime(node).Mesh.(service.ManagedMesh).GetStatistics().ReceivedBytes)
		if storedSize := sumFileSizes(cluster, cluster.GetPath(node, storage.ShardDirectoryName)); receivedSize > storedSize*3/2 {
			t.Errorf("the node has received %d bytes and stores %d", receivedSize, storedSize)
		}
	})
}

func TestRepairDecodesABlockOnlyIfNoCustodianSuppliesAShard(t *testing.T) {
	// Of 12 nodes, each shard of node 0 is also with two of the nodes 1, 2, 10 and 11, and its shard 0 with the last two.
	for name, test := range map[string]struct {
		lying, silent, stopped []int
		expectsDecoding        bool
	}{
		"lying and silent custodian": {lying: []int{2}, silent: []int{10}},
		"only lying custodians":      {lying: []int{10, 11}, expectsDecoding: true},
		"no custodian":               {stopped: []int{10, 11}, expectsDecoding: true},
	} {
		t.Run(name, func(t *testing.T) {
			runHistoryTest(t, 12, []uint64{1, 2, 3, 4, 100}, func(t *testing.T, cluster *storagetest.Cluster, history *storagetest.History) {
				node, conditions := cluster.Storage[0], transporttest.Conditions{}
				history.AlterShard = func(server roster.NodeID, shard []byte) {
					if slices.Contains(test.lying, server.Index) {
						shard[0] ^= 1
					}
				}
				cluster.StartHistoryServers(history, slices.DeleteFunc(listOtherServers(cluster, node), func(server roster.NodeID) bool {
					return slices.Contains(test.stopped, server.Index)
				})...)
				cluster.StartNodes(node)
				for _, index := range test.silent {
					conditions.Paused = append(conditions.Paused, cluster.Storage[index])
				}
				cluster.Hub.SetConditions(conditions)
				for _, record := range history.Records[:4] {
					cluster.WaitForCustody(storagetest.Block{Header: record.Header, Square: history.Square}, node)
				}
				if count := cluster.SumMetric(decodingsMetric, node); (count > 0) != test.expectsDecoding {
					t.Errorf("%d blocks were decoded, expected any: %t", count, test.expectsDecoding)
				}
			})
		})
	}
}

func TestNodeWhoseShardDirectoryIsAFileIsNotReady(t *testing.T) {
	storagetest.RunTest(t, func(_ *testing.T, cluster *storagetest.Cluster) {
		node := cluster.Storage[0]
		cluster.RemovePath(storage.ShardDirectoryName, node)
		cluster.RequireNoError(os.WriteFile(cluster.GetPath(node, storage.ShardDirectoryName), nil, 0o600))
		cluster.WaitUntil("the node is not ready", func() bool { return !cluster.IsReady(node) })
		cluster.RemovePath(storage.ShardDirectoryName, node)
		cluster.WaitUntilReady(node)
	})
}
