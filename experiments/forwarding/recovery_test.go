package forwarding

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/producer/sender"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/ranking"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

var (
	lostCount      = flag.Int("lost", 3, "blocks that collectors publish in TestWave")
	lostInterval   = flag.Duration("lost-interval", 570*time.Millisecond, "time between those")
	collectorCount = flag.Int("collectors", 2, "storage nodes that publish each of them")
	newBlockDelay  = flag.Duration("new-delay", 2*time.Second, "time from the first of them to the first of the -steady new blocks")
)

// TestWave disperses rebuilt blocks beside new ones, after the loss of every ledger. The servers' replicas are real,
// so each takes up to 1 GiB with -block-mib 32. A block is certified one round trip after a quorum has verified it.
func TestWave(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, *storageCount, *relayCount)
	network.MaxBytesPerSecond, network.BurstSize, network.BurstBlockCount = 18<<20, 768<<20, 24
	data := make([]byte, *blockMiB<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	extended, err := square.Extend(data)
	requireNoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		hub, sim, producerID := transporttest.NewHub(network), new(simulation), roster.NodeID{Role: roster.RoleProducer}
		t.Cleanup(func() { // Emulated links deliver their data even after both ends have closed.
			hub.SetConditions(transporttest.Conditions{})
			time.Sleep(time.Minute)
		})
		var headers []header.Header
		for height := range uint64(*lostCount + *steadyCount) {
			headers, sim.blocks = append(headers, header.Sign(network, keys[producerID], height+1, extended.Commitment())), append(sim.blocks, new(blockTimes))
		}
		producer := servicetest.NewRuntime(t, hub, network, keys[producerID], t.TempDir())
		blockSender := sender.New(producer, func(header.Header, header.Certificate) {})
		producer.Mesh.(service.ManagedMesh).Start()

		var tasks sync.WaitGroup
		var replicas []*dispersal.Replica
		var runtimes []*service.Runtime
		ctx, cancel := context.WithCancel(t.Context())
		defer tasks.Wait()
		defer cancel()
		for index, id := range network.ListNodes(roster.RoleStorage, roster.RoleRelay) {
			runtime := servicetest.NewRuntime(t, hub, network, keys[id], t.TempDir())
			shards, err := shardstore.Open(t.TempDir(), shardstore.Options{})
			requireNoError(t, err)
			replica, err := dispersal.NewReplica(runtime, shards, dispersal.Events{OnBlock: func(record ledger.Record, _ *square.Square) {
				sim.record(record.Header.Height, func(b *blockTimes) *[]time.Duration {
					if id.Role == roster.RoleRelay {
						return &b.relays
					}
					if hash := record.Header.Hash(); len(b.storage)+1 == network.Quorum() {
						time.AfterFunc(150*time.Millisecond, func() {
							replicas[index].PublishCertificate(hash, headertest.Certify(t, network, keys, hash))
						})
					}
					return &b.storage
				})
			}})
			requireNoError(t, err)
			replicas, runtimes = append(replicas, replica), append(runtimes, runtime)
			runtime.Mesh.(service.ManagedMesh).Start()
			tasks.Go(func() { _ = replica.Run(ctx) })
		}
		hub.SetConditions(newConditions(network.ListNodes(roster.RoleStorage)))
		for _, lost := range headers[:*lostCount] {
			requireNoError(t, replicas[len(replicas)-1].OfferCertifiedHeader(lost, headertest.CertifyJoint(t, network, keys, lost.Hash())))
		}
		time.Sleep(10 * time.Second)

		start := time.Now()
		for index, signed := range headers {
			if newIndex := index - *lostCount; newIndex >= 0 {
				sim.blocks[index].start = start.Add(*newBlockDelay + time.Duration(newIndex)**interval)
				time.AfterFunc(time.Until(sim.blocks[index].start), func() { blockSender.Disperse(signed, extended, 0) })
				continue
			}
			sim.blocks[index].start = start
			for _, collector := range ranking.RankStorageNodes(*storageCount, signed.Hash(), 0)[:*collectorCount] {
				time.AfterFunc(time.Duration(index)**lostInterval, func() { replicas[collector.Index].PublishBlock(signed, extended) })
			}
		}
		isPending := func(b *blockTimes) bool { return len(b.storage)+len(b.relays) < len(replicas) }
		for isRunning := true; isRunning && time.Since(start) < 45*time.Second; {
			time.Sleep(time.Second)
			sim.mutex.Lock()
			isRunning = slices.ContainsFunc(sim.blocks, isPending)
			sim.mutex.Unlock()
		}
		sim.mutex.Lock()
		defer sim.mutex.Unlock()
		fmt.Println("height; ms (median/last) until storage nodes and relays have the block, from the wave's start or the new block's submission; servers")
		for index, b := range sim.blocks {
			fmt.Printf("%2d %12s %12s %3d\n", index+1, formatQuantiles(b.storage), formatQuantiles(b.relays), len(b.storage)+len(b.relays))
		}
		var evictedCount, pulledBytes float64
		for _, runtime := range runtimes {
			evictedCount += servicetest.ReadMetric(t, runtime, "dasnet_dropped_total", "decoder_evicted")
			pulledBytes += servicetest.ReadMetric(t, runtime, "dasnet_dispersal_pulled_bytes_total", "")
		}
		fmt.Printf("%.0f decoders evicted, %.0f MiB pulled\n", evictedCount, pulledBytes/(1<<20))
	})
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
