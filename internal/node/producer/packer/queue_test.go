package packer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/blob"
	"github.com/baltra/dasnet/internal/protocol/header"
)

var testLimits = limits{fullLength: 8 << 20, maxLength: 32 << 20}

func (s queueSet) addBlobs(tenant string, count, length int) {
	for range count {
		s.addBlob(tenant, &pendingBlob{entry: blob.Entry{Namespace: tenant, Length: length}})
	}
}

// takeBlock takes the next block that has blobs, while the rate limits admit only what it requires.
func (s queueSet) takeBlock(now time.Time) (taken []*pendingBlob) {
	for len(taken) == 0 && len(s) > 0 {
		requiredLength, _ := s.measureDemand(testLimits)
		taken = s.takeBlobs(testLimits, testLimits.getCapacity(requiredLength, requiredLength), now)
	}
	return taken
}

func TestTenantWithinItsShareWaitsAtMostOneBlock(t *testing.T) {
	for _, backlogLength := range []int{1, 4000, 1 << 20, 5 << 20, 9 << 20, blob.GetMaxLength("backlog", testLimits.maxLength)} {
		for _, demand := range [][2]int{{1, 1}, {1000, 1}, {30, 100_000}, {1, 20 << 20}} {
			queues := queueSet{}
			queues.addBlobs("backlog", 100+100_000/backlogLength, backlogLength)
			for round := range 4 {
				queues.addBlobs("other", demand[0], demand[1])
				for block := range 2 {
					queues.takeBlock(time.Unix(int64(2*round+block), 0))
				}
				if queues["other"] != nil {
					t.Errorf("%d of %d blobs of %d bytes wait after two blocks, beside blobs of %d", len(queues["other"].blobs), demand[0], demand[1], backlogLength)
				}
			}
		}
	}
}

func TestBlocksAreValidAndEveryQueueDrainsInOrder(t *testing.T) {
	for seed := range uint64(20) {
		random, queues := rand.New(rand.NewPCG(seed, 0)), queueSet{}
		expected, actual := map[string][]*pendingBlob{}, map[string][]*pendingBlob{}
		for index := range 1 + random.IntN(40) {
			tenant := fmt.Sprintf("%0*d", 1+random.IntN(blob.MaxNamespaceLength), index)
			maxLength := min(1<<random.IntN(26), blob.GetMaxLength(tenant, testLimits.maxLength))
			for range 1 + random.IntN(min(600, 64<<20/maxLength)) {
				queues.addBlobs(tenant, 1, 1+random.IntN(maxLength))
			}
			expected[tenant] = slices.Clone(queues[tenant].blobs)
		}
		for blockCount := 0; len(queues) > 0; blockCount++ {
			var index blob.Index
			for _, pending := range queues.takeBlock(time.Unix(int64(blockCount), 0)) {
				index, actual[pending.entry.Namespace] = append(index, pending.entry), append(actual[pending.entry.Namespace], pending)
			}
			slices.SortStableFunc(index, compareNamespaces)
			encoded := blob.EncodeIndex(index)
			offset, length := index.GetRange()
			if _, err := blob.DecodeIndex(encoded, offset+length); err != nil || offset+length > testLimits.maxLength {
				t.Fatalf("seed %d: a block has %d bytes and error %v", seed, offset+length, err)
			}
		}
		for tenant := range expected {
			if !slices.Equal(actual[tenant], expected[tenant]) {
				t.Errorf("seed %d: tenant %s has other blobs, or another order", seed, tenant)
			}
		}
	}
}

func TestBacklogsGetEqualBytes(t *testing.T) {
	queues, takenBytes := queueSet{}, map[string]int{}
	for _, length := range []int{10_000, 100_000, 1_000_000} {
		queues.addBlobs(fmt.Sprint(length), 200<<20/length, length)
	}
	for block := range 30 {
		for _, pending := range queues.takeBlock(time.Unix(int64(block), 0)) {
			takenBytes[pending.entry.Namespace] += pending.entry.Length
		}
	}
	for tenant, byteCount := range takenBytes {
		if share := float64(byteCount) / float64(30*testLimits.fullLength); share < 0.23 || share > 0.43 {
			t.Errorf("the tenant with blobs of %s bytes has %.2f of the capacity, expected about a third", tenant, share)
		}
	}
}

func TestKeyTableKeepsTheNewestBlocks(t *testing.T) {
	table, isLive := newKeyTable(), func(*indexedBlock) bool { return true }
	for height := uint64(recentBlockCount + 10); height > 0; height-- {
		table.addBlock(blocklog.ID{Height: height}, blob.Index{{Key: header.HashKey(fmt.Sprint(height))}, {Key: header.HashKey("repeated")}, {}}, isLive)
		table.evictBlocks(isLive)
	}
	_, hasOldKey := table.bindings[header.HashKey("10")]
	if hasOldKey || len(table.bindings) != recentBlockCount+1 || table.bindings[header.HashKey("repeated")].block.Height != recentBlockCount+10 {
		t.Errorf("the table has %d keys, and that of height 10: %t", len(table.bindings), hasOldKey)
	}
}

// Whole blobs cannot fill a share exactly, so a tenant loses part of its share in each block.
func TestBlobsThatExceedAShareTogetherWaitAtMostOneBlock(t *testing.T) {
	for seed := range uint64(200) {
		random, queues := rand.New(rand.NewPCG(seed, 1)), queueSet{}
		queues.addBlobs("backlog", 400, 150_000)
		queues.addBlobs("other", 1+random.IntN(3), 1+random.IntN(testLimits.fullLength/3-100))
		for block := range 2 {
			queues.addBlobs("steady", 20, 100_000)
			queues.takeBlock(time.Unix(int64(block), 0))
		}
		if queues["other"] != nil {
			t.Fatalf("seed %d: %d blobs of %d bytes wait after two blocks", seed, len(queues["other"].blobs), queues["other"].blobs[0].entry.Length)
		}
	}
}
