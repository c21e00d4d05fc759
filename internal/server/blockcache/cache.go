// Package blockcache keeps recently verified blocks in memory, and their extended squares while they are in use.
package blockcache

import (
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// Lifetime is how long a block is cached, unless the retention is shorter.
	Lifetime       = budget.BlockLifetime
	maxCachedCount = 1024
	// maxRecentBytes holds the 304 MiB that the default rate limits admit in Lifetime, which padding can double.
	maxRecentBytes = 20 * square.MaxBlockLength
	// Blocks fetched for old heights have their own budgets, so that repair and
	// catch-up cannot evict recent ones.
	maxStorageHistoricalBytes = square.MaxBlockLength
	maxRelayHistoricalBytes   = 4 * square.MaxBlockLength

	maxConcurrentExtensions = 2
	// idleSquareLifetime lets consecutive uses of an old block share one extension.
	idleSquareLifetime = 1500 * time.Millisecond
)

// RecordReader is the part of ledger.Ledger that a Cache reads.
type RecordReader interface {
	Get(header.Hash) (ledger.Record, bool)
}

// Cache holds the blocks verified in the last Lifetime. It is safe for concurrent use.
type Cache struct {
	ledger             RecordReader
	pinsNewest         bool
	maxHistoricalBytes int
	lifetime           time.Duration
	extensionSlots     chan struct{}
	sampled            sampledSquares

	mutex  sync.RWMutex
	blocks []*Block // oldest first
	// The cache is a user of the squares of pinned and idle. Either may be nil.
	pinned     *Block // a relay's newest block
	idle       *Block // the most recently used other block
	idleExpiry time.Time
}

// New returns an empty Cache. records tells it which blocks are certified.
func New(runtime *service.Runtime, records RecordReader) *Cache {
	return newCache(runtime.Self.Role, records, runtime.Network.Retention)
}

func newCache(role roster.Role, records RecordReader, retention time.Duration) *Cache {
	c := &Cache{
		ledger: records, lifetime: min(Lifetime, retention),
		maxHistoricalBytes: maxStorageHistoricalBytes, extensionSlots: make(chan struct{}, maxConcurrentExtensions),
	}
	if role == roster.RoleRelay {
		c.pinsNewest, c.maxHistoricalBytes = true, maxRelayHistoricalBytes
	}
	return c
}

// GetBlock returns nil if the block is not cached.
func (c *Cache) GetBlock(hash header.Hash) *Block {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, block := range slices.Backward(c.blocks) {
		if block.Hash == hash {
			return block
		}
	}
	return nil
}

// AddBlock takes ownership of the verified square of blockHeader. The caller is its first user, and must call RetainSquare.
func (c *Cache) AddBlock(blockHeader header.Header, extended *square.Square, isHistorical bool) *Block {
	block := newBlock(blockHeader, extended, isHistorical)
	c.insertBlock(block)
	return block
}

// insertBlock replaces any earlier copy. No other goroutine may know block yet.
func (c *Cache) insertBlock(block *Block) {
	block.creationTime, block.expiry = time.Now(), time.Now().Add(c.lifetime)
	c.mutex.Lock()
	c.blocks = append(slices.DeleteFunc(c.blocks, func(other *Block) bool { return other.Hash == block.Hash }), block)
	c.evictLocked(block.IsHistorical)
	var unpinned *Block
	if c.pinsNewest && !block.IsHistorical {
		block.userCount++
		unpinned, c.pinned = c.pinned, block
	}
	c.mutex.Unlock()
	if unpinned != nil {
		unpinned.releaseSquare()
	}
}

// evictLocked enforces the budget of one class of blocks. It evicts the oldest first, and never the newest.
// Uncertified blocks go before certified ones while they hold over a third of the budget, so that those in flight stay.
func (c *Cache) evictLocked(isHistorical bool) {
	excessBytes, excessCount := -maxRecentBytes, -maxCachedCount
	if isHistorical {
		excessBytes = -c.maxHistoricalBytes
	}
	uncertifiedExcessBytes, uncertifiedExcessCount := excessBytes/3, excessCount/3
	for _, block := range c.blocks {
		if block.IsHistorical == isHistorical {
			excessBytes += block.getSize()
			excessCount++
		}
	}
	if excessBytes <= 0 && excessCount <= 0 {
		return
	}
	for _, block := range c.blocks {
		if block.IsHistorical == isHistorical && !c.isCertifiedLocked(block) {
			uncertifiedExcessBytes += block.getSize()
			uncertifiedExcessCount++
		}
	}
	newest := c.blocks[len(c.blocks)-1]
	for _, evictsCertified := range []bool{false, true} {
		c.blocks = slices.DeleteFunc(c.blocks, func(block *Block) bool {
			if excessBytes <= 0 && excessCount <= 0 || block.IsHistorical != isHistorical || block == newest {
				return false
			}
			if !evictsCertified && (block.isCertified || uncertifiedExcessBytes <= 0 && uncertifiedExcessCount <= 0) {
				return false
			}
			uncertifiedExcessBytes -= block.getSize()
			uncertifiedExcessCount--
			excessBytes -= block.getSize()
			excessCount--
			return true
		})
	}
}

// isCertifiedLocked remembers a certificate. A full cache would otherwise read every record for each new block.
func (c *Cache) isCertifiedLocked(block *Block) bool {
	if !block.isCertified {
		record, _ := c.ledger.Get(block.Hash)
		block.isCertified = record.Certificate != nil
	}
	return block.isCertified
}

// ExpireBlocks frees the blocks and squares whose lifetime has ended at now.
func (c *Cache) ExpireBlocks(now time.Time) {
	c.releaseSquareIf(&c.idle, func(*Block) bool { return now.After(c.idleExpiry) })
	c.releaseSquareIf(&c.pinned, func(block *Block) bool { return now.After(block.expiry) })
	var expired []*Block
	c.mutex.Lock()
	c.blocks = slices.DeleteFunc(c.blocks, func(block *Block) bool {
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

// UseSquare calls use with the square of a cached block, and reports whether there was one. The square
// is valid during the call. Unless it is already in use, or a relay's newest, it is extended again first.
func (c *Cache) UseSquare(hash header.Hash, use func(*square.Square)) bool {
	block := c.GetBlock(hash)
	if block == nil {
		return false
	}
	extended, err := block.acquireSquare(c.extensionSlots)
	if err != nil {
		return false
	}
	use(extended)
	c.RetainSquare(block)
	return true
}

// RetainSquare takes over the caller's use of the block's square.
func (c *Cache) RetainSquare(block *Block) {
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
func (c *Cache) releaseSquareIf(slot **Block, shouldRelease func(*Block) bool) {
	var released *Block
	c.mutex.Lock()
	if *slot != nil && shouldRelease(*slot) {
		released, *slot = *slot, nil
	}
	c.mutex.Unlock()
	if released != nil {
		released.releaseSquare()
	}
}
