package budget

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

var roles = []roster.Role{roster.RoleProducer, roster.RoleStorage, roster.RoleRelay}

func newTestNetwork(limits roster.Parameters) *roster.Network {
	return &roster.Network{
		MaxBlockSize: limits.MaxBlockSize, MinBlockInterval: limits.MinBlockInterval, BurstBlockCount: limits.BurstBlockCount,
		MaxBytesPerSecond: limits.MaxBytesPerSecond, BurstSize: limits.BurstSize,
		Storage: make([]roster.Member, 200), Relays: make([]roster.Member, 128),
	}
}

// listTestNetworks returns the presets, the highest limits, and random valid ones.
func listTestNetworks() []*roster.Network {
	networks := []*roster.Network{newTestNetwork(roster.DefaultLimits), newTestNetwork(roster.LargeLimits), newTestNetwork(roster.Parameters{
		MaxBlockSize: square.MaxBlockLength, MinBlockInterval: time.Millisecond, BurstBlockCount: roster.MaxBurstBlockCount,
		MaxBytesPerSecond: 1 << 52, BurstSize: roster.MaxBurstSize,
	})}
	random := rand.New(rand.NewPCG(3, 4))
	for range 1000 {
		blockSize := 1 + random.IntN(square.MaxBlockLength>>random.IntN(20))
		networks = append(networks, newTestNetwork(roster.Parameters{
			MaxBlockSize: blockSize, MinBlockInterval: time.Millisecond << random.IntN(16), BurstBlockCount: 1 + random.IntN(roster.MaxBurstBlockCount),
			MaxBytesPerSecond: 1 << random.IntN(34), BurstSize: int64(blockSize) << random.IntN(6),
		}))
	}
	return networks
}

// A budget that grows, or a new one that a backlog fills, must take its memory from another.
func TestBudgetsOfABacklogFitTheResidentLimit(t *testing.T) {
	const subscriberCount = 1100 // The large load's 780, when over a quarter of the relays have failed.
	requireFit := func(network *roster.Network, block square.Geometry) {
		for _, role := range roles {
			if size := GetFootprint(network, role, block, subscriberCount).GetResidentSize(); size > ResidentLimit {
				t.Fatalf("%v needs %d MiB for %+v within %+v, expected at most %d", role, size/mebibyte, block, GetMaxLoad(network), ResidentLimit/mebibyte)
			}
		}
	}
	for _, network := range listTestNetworks() {
		for length := network.MaxBlockSize; length > 0; length = length * 7 / 8 {
			block, _ := square.NewGeometry(length)
			requireFit(network, block)
		}
	}
	withTLS := newTestNetwork(roster.LargeLimits)
	withTLS.Relays[0].LightURL = "wss://relay.test"
	requireFit(withTLS, GetMaxLoad(withTLS).Block)
}

func TestEveryLimitLeavesRoomForTheLargestBlockAndTheWindow(t *testing.T) {
	for _, network := range listTestNetworks() {
		for _, role := range roles[1:] {
			sizes := Derive(network, role)
			if min(sizes[Decoders], sizes[RecentBlocks]/2) < DispersalWindow || min(sizes[HistoricalBlocks], sizes[ShardWrites]/2, sizes[SavedRows]/2) < largestBlock {
				t.Errorf("%v has the budgets %v for %+v", role, sizes, GetMaxLoad(network))
			}
		}
	}
}

func TestStorageNodeKeepsTheBlocksOfThirtySecondsAtTheLargeLoad(t *testing.T) {
	const peakSize = (15 + 15/2) * largestBlock // One block per second for 15 s, and then one per 2 s.
	network := newTestNetwork(roster.LargeLimits)
	if size := Derive(network, roster.RoleStorage)[RecentBlocks]; size < peakSize {
		t.Errorf("the cache has %d MiB, expected at least %d", size/mebibyte, peakSize/mebibyte)
	}
}

func TestSmallBlocksBoundTheRate(t *testing.T) {
	limits := roster.LargeLimits
	limits.MaxBlockSize, limits.MinBlockInterval = mebibyte, 2*time.Second
	if load := GetMaxLoad(newTestNetwork(limits)); load.BytesPerSecond != mebibyte/2 || load.BurstSize != limits.BurstBlockCount*mebibyte {
		t.Errorf("the load is %+v, expected 512 KiB/s and a burst of %d MiB", load, limits.BurstBlockCount)
	}
}

// docs/deployment.md states this bound for the budgets that only floods, recoveries and catch-up fill.
func TestOtherBudgetsOfARelayTotalAtMostOneAndAHalfGiB(t *testing.T) {
	for _, network := range listTestNetworks() {
		sizes, total := Derive(network, roster.RoleRelay), int64(0)
		for _, share := range []Share{SavedRows, HistoricalBlocks, FetchedShards, MemberReplies, AnonymousReplies, RecoveryCells, Uploads, HeldReplies, Outboxes} {
			total += int64(sizes[share])
		}
		if total > 1536*mebibyte {
			t.Fatalf("the budgets total %d MiB for %+v, expected at most 1536", total/mebibyte, GetMaxLoad(network))
		}
	}
}

func TestEveryShareHasItsOwnName(t *testing.T) {
	isUsed := map[string]bool{"": true}
	for share := range shareCount {
		if isUsed[share.String()] {
			t.Errorf("share %d has the name %q, expected a distinct one", int(share), share)
		}
		isUsed[share.String()] = true
	}
}
