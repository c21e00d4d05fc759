package dispersal

import (
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/producer/sender"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	coded "github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

var (
	storageCount = flag.Int("storage", 9, "number of storage nodes")
	relayCount   = flag.Int("relays", 6, "number of relays")
	blockKiB     = flag.Int("block-kib", 64, "block length in KiB")
	megabitRate  = flag.Int64("mbit", 250, "uplink and downlink of each node in Mbit/s")
	runCount     = flag.Int("runs", 1, "blocks per protocol and condition, at most 5")
)

type completion struct {
	server roster.NodeID
	header header.Header
	time   time.Time
}

// testbed runs both protocols on one mesh, with the real transport and decoder.
// Its clock is simulated: latencies include delay, bandwidth and timeouts, but no CPU time.
type testbed struct {
	t           *testing.T
	network     *roster.Network
	producerKey *roster.PrivateKey
	hub         *transporttest.Hub
	meshes      []service.ManagedMesh // the producer first
	trees       []*Node               // the producer first
	sender      *sender.Sender
	completions chan completion
	random      *rand.ChaCha8
}

func (b *testbed) startNode(key *roster.PrivateKey) {
	runtime := servicetest.NewRuntime(b.t, b.hub, b.network, key, b.t.TempDir())
	mesh := runtime.Mesh.(service.ManagedMesh)
	defer mesh.Start()
	onBlock := func(blockHeader header.Header) { b.completions <- completion{runtime.Self, blockHeader, time.Now()} }
	b.meshes, b.trees = append(b.meshes, mesh), append(b.trees, NewNode(b.t.Context(), mesh, b.network, onBlock))
	if key.Role == roster.RoleProducer {
		b.sender = sender.New(runtime, func(header.Header, header.Certificate) {})
		return
	}
	shards, err := shardstore.Open(b.t.TempDir(), shardstore.Options{})
	if err != nil {
		b.t.Fatal(err)
	}
	replica, err := coded.NewReplica(runtime, shards, coded.Events{OnBlock: func(record ledger.Record, _ *square.Square) { onBlock(record.Header) }})
	if err != nil {
		b.t.Fatal(err)
	}
	var task sync.WaitGroup
	task.Go(func() { _ = replica.Run(b.t.Context()) })
	b.t.Cleanup(task.Wait)
}

// getTraffic returns the bytes that the producer sent and that all servers received, in block lengths.
func (b *testbed) getTraffic() (sent, received float64) {
	blockLength := float64(*blockKiB << 10)
	for _, mesh := range b.meshes[1:] {
		received += float64(mesh.GetStatistics().ReceivedBytes)
	}
	return float64(b.meshes[0].GetStatistics().SentBytes) / blockLength, received / blockLength
}

type protocol struct {
	name     string
	height   *uint64
	disperse func(header.Header, *square.Square)
}

// measureBlock returns the time until the last running server verified a new
// block. The fault hits a random third of the storage nodes as sending begins.
func (b *testbed) measureBlock(p protocol, conditions transporttest.Conditions, fault string) (latency time.Duration, sent, received float64) {
	data := make([]byte, *blockKiB<<10)
	_, _ = b.random.Read(data)
	extended, err := square.Extend(data)
	if err != nil {
		b.t.Fatal(err)
	}
	*p.height++
	blockHeader := header.Sign(b.network, b.producerKey, *p.height, extended.Commitment())
	var failed []roster.NodeID
	if fault != "none" {
		for _, index := range rand.New(b.random).Perm(*storageCount)[:*storageCount-b.network.Quorum()] {
			failed = append(failed, roster.NodeID{Role: roster.RoleStorage, Index: index})
		}
	}
	if fault == "pause" {
		conditions.Paused = failed
	}
	b.hub.SetConditions(conditions)
	defer b.restoreLinks()
	initialSent, initialReceived := b.getTraffic()
	start := time.Now()
	p.disperse(blockHeader, extended)
	if fault == "crash" {
		b.hub.Partition(failed)
	}
	runningCount := *storageCount + *relayCount - len(failed)
	for completedCount := 0; completedCount < runningCount; {
		select {
		case event := <-b.completions:
			if event.header == blockHeader && !slices.Contains(failed, event.server) {
				completedCount, latency = completedCount+1, event.time.Sub(start)
			}
		case <-time.After(15 * time.Second):
			b.t.Fatalf("%s with fault %s reached %d of %d servers", p.name, fault, completedCount, runningCount)
		}
	}
	time.Sleep(300 * time.Millisecond) // Redundant rows are still in transit.
	sent, received = b.getTraffic()
	return latency, sent - initialSent, (received - initialReceived) / float64(runningCount)
}

func (b *testbed) restoreLinks() {
	b.hub.SetConditions(transporttest.Conditions{})
	b.hub.Heal()
	time.Sleep(3 * time.Second) // The failed nodes catch up.
}

func TestCompareProtocols(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, *storageCount, *relayCount)
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := &testbed{
					t: t, network: network, producerKey: keys[producerID], hub: transporttest.NewHub(network),
					completions: make(chan completion, 4*len(keys)), random: rand.NewChaCha8([32]byte{}),
				}
				for _, id := range network.ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay) {
					b.startNode(keys[id])
				}
				b.compareProtocols(transporttest.Conditions{Delay: roundTrip / 2, BitsPerSecond: *megabitRate * 1e6})
			})
		})
	}
}

func (b *testbed) compareProtocols(conditions transporttest.Conditions) {
	for _, node := range b.trees {
		// The product's minimum at 2 MiB, or the three hops by which the header precedes the rows.
		node.StallTimeout.Store(int64(max(76*time.Millisecond, 3*conditions.Delay)))
	}
	var codedHeight, treeHeight uint64
	protocols := []protocol{
		{"coded", &codedHeight, func(h header.Header, s *square.Square) { b.sender.Disperse(h, s, 0) }},
		{"4 trees", &treeHeight, func(h header.Header, s *square.Square) { b.trees[0].Disperse(h, s, 4) }},
		{"12 trees", &treeHeight, func(h header.Header, s *square.Square) { b.trees[0].Disperse(h, s, 12) }},
	}
	b.measureBlock(protocols[0], conditions, "none") // The product learns its stall timeout.
	for _, fault := range []string{"none", "crash", "pause"} {
		for _, p := range protocols {
			var latencies []int64
			var maxSent, maxReceived float64
			for range *runCount {
				latency, sent, received := b.measureBlock(p, conditions, fault)
				latencies, maxSent, maxReceived = append(latencies, latency.Milliseconds()), max(maxSent, sent), max(maxReceived, received)
			}
			b.t.Logf("fault %-5s %-8s last server %4d ms, producer sent %.2f x, mean server received %.2f x", fault, p.name, latencies, maxSent, maxReceived)
		}
	}
}
