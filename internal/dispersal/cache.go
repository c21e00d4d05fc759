package dispersal

import (
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/ledger"
	"github.com/baltra/dasnet/internal/roster"
	"github.com/baltra/dasnet/internal/square"
)

const (
	blockCacheLifetime = 60 * time.Second
	maxCachedCount     = 1024
	// maxRecentBytes holds the largest blocks at one per 4 s for blockCacheLifetime.
	maxRecentBytes = 16 * square.MaxBlockLength
	// Blocks fetched for old heights have their own budgets, so that repair and
	// catch-up cannot evict recent ones.
	maxStorageHistoricalBytes = square.MaxBlockLength
	maxRelayHistoricalBytes   = 4 * square.MaxBlockLength

	// maxSpareBufferCount bounds the buffers of expired blocks that await reuse.
	maxSpareBufferCount = 2

	maxConcurrentExtensions = 2
	maxIdleSquareCount      = 1
	// idleSquareLifetime also keeps the copy of a new block out of its square off the critical path.
	idleSquareLifetime = 1500 * time.Millisecond
)

// blockCache holds the blocks verified in the last blockCacheLifetime.
type blockCache struct {
	ledger             *ledger.Ledger
	pinsNewest         bool
	maxHistoricalBytes int
	lifetime           time.Duration
	extensionSlots     chan struct{}
	spareBuffers       chan []byte

	mutex  sync.RWMutex
	blocks []*cachedBlock // oldest first
	pinned *cachedBlock   // the block whose square the cache itself uses
	idle   []idleSquare   // other squares that the cache uses, least recently used first
}

type idleSquare struct {
	block  *cachedBlock
	expiry time.Time
}

func newBlockCache(role roster.Role, records *ledger.Ledger, retention time.Duration) *blockCache {
	c := &blockCache{
		ledger: records, lifetime: min(blockCacheLifetime, retention),
		maxHistoricalBytes: maxStorageHistoricalBytes, extensionSlots: make(chan struct{}, maxConcurrentExtensions),
		spareBuffers: make(chan []byte, maxSpareBufferCount),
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
	block.expiry, block.spareBuffers = time.Now().Add(c.lifetime), c.spareBuffers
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
			excessBytes += block.header.Commitment.BlockLength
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
			excessBytes -= block.header.Commitment.BlockLength
			excessCount--
			return true
		})
	}
}

// expireBlocks also copies the pinned block out of its square, so that the
// copy is not made on the critical path of the next block.
func (c *blockCache) expireBlocks(now time.Time) {
	c.releaseIdleSquares(now)
	var expired []*cachedBlock
	c.mutex.Lock()
	c.blocks = slices.DeleteFunc(c.blocks, func(block *cachedBlock) bool {
		if !now.After(block.expiry) {
			return false
		}
		expired = append(expired, block)
		return true
	})
	pinned := c.pinned
	isExpired := pinned != nil && now.After(pinned.expiry)
	if isExpired {
		c.pinned = nil
	}
	c.mutex.Unlock()
	for _, block := range expired {
		block.recycleData()
	}
	if isExpired {
		pinned.releaseSquare()
	} else if pinned != nil {
		pinned.mutex.Lock()
		defer pinned.mutex.Unlock()
		pinned.getDataLocked()
	}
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
	c.mutex.Lock()
	index := slices.IndexFunc(c.idle, func(idle idleSquare) bool { return idle.block == block })
	if index >= 0 {
		c.idle = slices.Delete(c.idle, index, index+1)
	}
	isKept := index >= 0 || block != c.pinned
	if isKept {
		c.idle = append(c.idle, idleSquare{block, time.Now().Add(idleSquareLifetime)})
	}
	c.mutex.Unlock()
	if index >= 0 || !isKept {
		block.releaseSquare()
	}
	c.releaseIdleSquares(time.Now())
}

func (c *blockCache) releaseIdleSquares(now time.Time) {
	var released []*cachedBlock
	c.mutex.Lock()
	for len(c.idle) > maxIdleSquareCount || (len(c.idle) > 0 && now.After(c.idle[0].expiry)) {
		released = append(released, c.idle[0].block)
		c.idle = slices.Delete(c.idle, 0, 1)
	}
	c.mutex.Unlock()
	for _, block := range released {
		block.releaseSquare()
	}
}
