package blockcache

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square/erasure"
)

// A server writes the buffers of blocks before it needs them and then reuses them, because
// the first access to a page can cost more than its verification. See journal/server-memory.md.
const (
	decoderBufferCount = 3
	squareBufferCount  = 6
	expectedBlockSize  = 8 << 20
	// reservedBufferCount holds a decoder and 36 s of blocks of expectedBlockSize at one per 4 s.
	reservedBufferCount = 12

	// A block that expires within reserveHorizon provides the buffer of the next one.
	reserveHorizon = 3 * time.Second
	// The next buffer is written once the work on the last block is over. For blocks above expectedBlockSize
	// it is written after largeReserveDelay, which still leaves a call per second time before a block 2 s later.
	largeReserveDelay = 250 * time.Millisecond
)

// The buffer pool belongs to the process, so each reservation happens once.
var (
	firstReservation        sync.Once
	hasRemainingReservation atomic.Bool
)

func getFirstBufferCount(role roster.Role) int {
	if role == roster.RoleStorage {
		return decoderBufferCount
	}
	return squareBufferCount
}

// ReserveFirstBuffers prepares the tables and the memory of a process's first block.
func ReserveFirstBuffers(runtime *service.Runtime) {
	if runtime.Network.MaxBlockSize >= expectedBlockSize {
		erasure.BuildTables()
		firstReservation.Do(func() { reserveFirstBuffers(runtime) })
	}
}

func reserveFirstBuffers(runtime *service.Runtime) {
	size := getSustainedSize(runtime.Network)
	if size <= expectedBlockSize {
		bufferpool.Reserve(expectedBlockSize, getFirstBufferCount(runtime.Self.Role))
		return
	}
	// One square, or two decoders. Their hashes have expectedBlockSize for every larger block.
	bufferpool.Reserve(size, 4)
	bufferpool.Reserve(expectedBlockSize, 2)
}

func getSustainedSize(network *roster.Network) int {
	return budget.GetMaxLoad(network).SustainedBlock.QuadrantSize()
}

// ReserveRemainingBuffers adds one buffer per second, so that the start is not delayed, until hasReceivedData.
// For larger blocks, ReserveFirstBuffers has filled the pool.
func ReserveRemainingBuffers(ctx context.Context, runtime *service.Runtime, hasReceivedData func() bool) {
	if runtime.Network.MaxBlockSize < expectedBlockSize || getSustainedSize(runtime.Network) > expectedBlockSize || hasRemainingReservation.Swap(true) {
		return
	}
	for count := getFirstBufferCount(runtime.Self.Role) + 1; count <= reservedBufferCount; count++ {
		if !timing.Sleep(ctx, time.Second) || hasReceivedData() {
			return
		}
		bufferpool.Reserve(expectedBlockSize, count)
	}
}

// ReserveNextBuffers prepares the memory of the next block while the cache grows.
func (c *Cache) ReserveNextBuffers(now time.Time) {
	c.mutex.RLock()
	size, count, delay := c.newestSize, decoderBufferCount, idleSquareLifetime
	if size > expectedBlockSize {
		delay = largeReserveDelay
	}
	oldest, hasRoom := c.recent.getOldest(), c.recent.getSize()+size <= c.recent.account.GetLimit()
	switch {
	case oldest == nil || !hasRoom || oldest.expiry.Sub(now) <= reserveHorizon || now.Sub(c.newestTime) <= delay:
		count = 0
	case c.pinned != nil || c.idle != nil: // Its square provides all but the buffer of the block.
		count = 1
	}
	c.mutex.RUnlock()
	bufferpool.Reserve(size, count)
}

// ReclaimBuffers lets the decoder of a block at height reuse the memory of expired
// blocks and of the squares of lower heights.
func (c *Cache) ReclaimBuffers(height uint64) {
	isLower := func(block *Block) bool { return block.Header.Height < height }
	c.releaseSquareIf(&c.idle, isLower)
	c.releaseSquareIf(&c.pinned, isLower)
	c.ExpireBlocks(time.Now())
}
