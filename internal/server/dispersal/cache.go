package dispersal

import (
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	blockCacheLifetime = 60 * time.Second
	maxCachedCount     = 1024
	// maxRecentBytes holds the 304 MiB that the default rate limits admit in blockCacheLifetime, which padding can double.
	maxRecentBytes = 20 * square.MaxBlockLength
	// Blocks fetched for old heights have their own budgets, so that repair and
	// catch-up cannot evict recent ones.
	maxStorageHistoricalBytes = square.MaxBlockLength
	maxRelayHistoricalBytes   = 4 * square.MaxBlockLength

	maxConcurrentExtensions = 2
	// idleSquareLifetime lets consecutive uses of an old block share one extension.
	idleSquareLifetime = 1500 * time.Millisecond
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
	block.creationTime, block.expiry = time.Now(), time.Now().Add(c.lifetime)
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
			excessBytes += block.getSize()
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
			excessBytes -= block.getSize()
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
