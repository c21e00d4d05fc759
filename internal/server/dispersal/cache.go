package dispersal

import (
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	blockCacheLifetime = 60 * time.Second
	// In a burst, a storage node keeps its blocks and decoders within
	// maxStorageBufferBytes by dropping blocks after minBlockLifetime.
	minBlockLifetime      = 30 * time.Second
	maxStorageBufferBytes = 176 << 20
	maxCachedCount        = 1024
	// maxRecentBytes holds the largest blocks at one per 4 s for blockCacheLifetime.
	maxRecentBytes = 16 * square.MaxBlockLength
	// Blocks fetched for old heights have their own budgets, so that repair and
	// catch-up cannot evict recent ones.
	maxStorageHistoricalBytes = square.MaxBlockLength
	maxRelayHistoricalBytes   = 4 * square.MaxBlockLength

	maxConcurrentExtensions = 2
	// idleSquareLifetime lets consecutive uses of an old block share one extension.
	idleSquareLifetime = 1500 * time.Millisecond

	// A block that expires within reserveHorizon provides the buffer of the next one.
	reserveHorizon     = 3 * time.Second
	decoderBufferCount = 3
	squareBufferCount  = 6
	expectedBlockSize  = 8 << 20
)

// blockCache holds the blocks verified in the last blockCacheLifetime.
type blockCache struct {
	ledger             *ledger.Ledger
	pinsNewest         bool
	maxHistoricalBytes int
	lifetime           time.Duration
	extensionSlots     chan struct{}
	sampled            sampledSquares

	mutex  sync.RWMutex
	blocks []*cachedBlock // oldest first
	// The cache is a user of the squares of pinned and idle. Either may be nil.
	pinned     *cachedBlock // a relay's newest block
	idle       *cachedBlock // the most recently used other block
	idleExpiry time.Time
}

func newBlockCache(role roster.Role, records *ledger.Ledger, retention time.Duration) *blockCache {
	c := &blockCache{
		ledger: records, lifetime: min(blockCacheLifetime, retention),
		maxHistoricalBytes: maxStorageHistoricalBytes, extensionSlots: make(chan struct{}, maxConcurrentExtensions),
	}
	if role == roster.RoleRelay {
		c.pinsNewest, c.maxHistoricalBytes = true, maxRelayHistoricalBytes
	}
	return c
}

// getBlock returns nil if the block is not cached.
func (c *blockCache) getBlock(hash header.Hash) *cachedBlock {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, block := range slices.Backward(c.blocks) {
		if block.hash == hash {
			return block
		}
	}
	return nil
}

// addBlock replaces any earlier copy. No other goroutine may know block yet.
func (c *blockCache) addBlock(block *cachedBlock) {
	block.expiry = time.Now().Add(c.lifetime)
	c.mutex.Lock()
	c.blocks = append(slices.DeleteFunc(c.blocks, func(other *cachedBlock) bool { return other.hash == block.hash }), block)
	c.evictLocked(block.isHistorical)
	var unpinned *cachedBlock
	if c.pinsNewest && !block.isHistorical {
		block.userCount++
		unpinned, c.pinned = c.pinned, block
	}
	c.mutex.Unlock()
	if unpinned != nil {
		unpinned.releaseSquare()
	}
}

// evictLocked enforces the budget of one class of blocks. It evicts uncertified
// blocks before certified ones, the oldest first, and never the newest.
func (c *blockCache) evictLocked(isHistorical bool) {
	excessBytes, excessCount := -maxRecentBytes, -maxCachedCount
	if isHistorical {
		excessBytes = -c.maxHistoricalBytes
	}
	for _, block := range c.blocks {
		if block.isHistorical == isHistorical {
			excessBytes += block.header.Commitment.Geometry().QuadrantSize()
			excessCount++
		}
	}
	newest := c.blocks[len(c.blocks)-1]
	for _, evictsCertified := range []bool{false, true} {
		c.blocks = slices.DeleteFunc(c.blocks, func(block *cachedBlock) bool {
			if excessBytes <= 0 && excessCount <= 0 || block.isHistorical != isHistorical || block == newest {
				return false
			}
			if record, _ := c.ledger.Get(block.hash); record.Certificate != nil && !evictsCertified {
				return false
			}
			excessBytes -= block.header.Commitment.Geometry().QuadrantSize()
			excessCount--
			return true
		})
	}
}

func (c *blockCache) expireBlocks(now time.Time) {
	c.releaseSquareIf(&c.idle, func(*cachedBlock) bool { return now.After(c.idleExpiry) })
	c.releaseSquareIf(&c.pinned, func(block *cachedBlock) bool { return now.After(block.expiry) })
	var expired []*cachedBlock
	c.mutex.Lock()
	c.blocks = slices.DeleteFunc(c.blocks, func(block *cachedBlock) bool {
		if !now.After(block.expiry) {
			return false
		}
		expired = append(expired, block)
		return true
	})
	remaining := slices.Clone(c.blocks)
	c.mutex.Unlock()
	c.sampled.expireSamplingData(remaining, now)
	for _, block := range expired {
		block.recycleData()
	}
}

// reclaimBuffers lets the decoder of a block at height reuse the memory of expired
// blocks and of the squares of lower heights. blockBytes is the size of all blocks
// that are being decoded.
func (c *blockCache) reclaimBuffers(height uint64, blockBytes int) {
	isLower := func(block *cachedBlock) bool { return block.header.Height < height }
	c.releaseSquareIf(&c.idle, isLower)
	c.releaseSquareIf(&c.pinned, isLower)
	now := time.Now()
	if !c.pinsNewest {
		c.shortenLifetimes(now, maxStorageBufferBytes-decoderBufferCount*blockBytes)
	}
	c.expireBlocks(now)
}

// shortenLifetimes marks the oldest blocks as expired until the others fit in
// maxBytes, but none that is younger than minBlockLifetime.
func (c *blockCache) shortenLifetimes(now time.Time, maxBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, block := range slices.Backward(c.blocks) {
		maxBytes -= block.header.Commitment.Geometry().QuadrantSize()
		if age := c.lifetime - block.expiry.Sub(now); maxBytes < 0 && age >= minBlockLifetime {
			block.expiry = time.Time{}
		}
	}
}

var firstReservation sync.Once

// reserveFirstBuffers prepares the memory of a process's first block.
func reserveFirstBuffers(runtime *service.Runtime) {
	count := squareBufferCount
	if runtime.Self.Role == roster.RoleStorage {
		count = decoderBufferCount
	}
	if runtime.Network.MaxBlockSize >= expectedBlockSize {
		firstReservation.Do(func() { bufferpool.Reserve(expectedBlockSize, count) })
	}
}

// reserveBuffers prepares the memory of the next block while the cache grows.
func (c *blockCache) reserveBuffers(now time.Time) {
	var size, count int
	c.mutex.RLock()
	if len(c.blocks) > 0 && c.idle == nil && c.blocks[0].expiry.Sub(now) > reserveHorizon {
		newest := c.blocks[len(c.blocks)-1]
		if age := c.lifetime - newest.expiry.Sub(now); age > idleSquareLifetime {
			size, count = newest.header.Commitment.Geometry().QuadrantSize(), decoderBufferCount
		}
		if c.pinned != nil { // Its square provides all but the buffer of the block.
			count = min(count, 1)
		}
	}
	c.mutex.RUnlock()
	bufferpool.Reserve(size, count)
}

func (c *blockCache) useSquare(hash header.Hash, use func(*square.Square)) bool {
	block := c.getBlock(hash)
	if block == nil {
		return false
	}
	extended, err := block.acquireSquare(c.extensionSlots)
	if err != nil {
		return false
	}
	use(extended)
	c.retainSquare(block)
	return true
}

// retainSquare takes over the caller's use of the block's square.
func (c *blockCache) retainSquare(block *cachedBlock) {
	released := block
	c.mutex.Lock()
	if block != c.pinned {
		released, c.idle, c.idleExpiry = c.idle, block, time.Now().Add(idleSquareLifetime)
	}
	c.mutex.Unlock()
	if released != nil {
		released.releaseSquare()
	}
}

// releaseSquareIf clears slot, which is pinned or idle, if its block satisfies
// shouldRelease. It calls shouldRelease under the mutex.
func (c *blockCache) releaseSquareIf(slot **cachedBlock, shouldRelease func(*cachedBlock) bool) {
	var released *cachedBlock
	c.mutex.Lock()
	if *slot != nil && shouldRelease(*slot) {
		released, *slot = *slot, nil
	}
	c.mutex.Unlock()
	if released != nil {
		released.releaseSquare()
	}
}
