// Package blockcache keeps recently verified blocks in memory, and their extended squares while they are in use.
package blockcache

import (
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
	maxConcurrentExtensions = 2
	// idleSquareLifetime lets consecutive uses of an old block share one extension.
	idleSquareLifetime = 1500 * time.Millisecond
)

// RecordReader is the part of ledger.Ledger that a Cache reads.
type RecordReader interface {
	Get(header.Hash) (ledger.Record, bool)
}

// Cache holds the blocks verified in the last budget.BlockLifetime, or within a shorter retention. It is safe for concurrent use.
type Cache struct {
	ledger         RecordReader
	pinsNewest     bool
	lifetime       time.Duration
	extensionSlots chan struct{}
	sampled        sampledBlocks

	mutex  sync.RWMutex
	blocks map[header.Hash]*Block
	// Blocks fetched for old heights have their own budget, so that repair and catch-up cannot evict recent ones.
	recent, historical blockClass
	// newestSize and newestTime describe the last block that was added.
	newestSize int
	newestTime time.Time
	// The cache is a user of the squares of pinned and idle. Either may be nil.
	pinned     *Block // a relay's newest block
	idle       *Block // the most recently used other block
	idleExpiry time.Time
}

// New returns an empty Cache. records tells it which blocks are certified.
func New(runtime *service.Runtime, records RecordReader) *Cache {
	budgets := runtime.Budgets
	return &Cache{
		ledger: records, pinsNewest: runtime.Self.Role == roster.RoleRelay, lifetime: min(budget.BlockLifetime, runtime.Network.Retention),
		extensionSlots: make(chan struct{}, maxConcurrentExtensions), blocks: map[header.Hash]*Block{},
		sampled:    sampledBlocks{squareAccount: budgets.Get(budget.SampledSquares), parityAccount: budgets.Get(budget.ParityRows)},
		recent:     blockClass{account: budgets.Get(budget.RecentBlocks), minLimit: budget.DispersalWindow},
		historical: blockClass{account: budgets.Get(budget.HistoricalBlocks)},
	}
}

// GetBlock returns nil if the block is not cached.
func (c *Cache) GetBlock(hash header.Hash) *Block {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.blocks[hash]
}

// AddBlock takes ownership of the verified square of blockHeader. The caller is its first user, and must call RetainSquare.
func (c *Cache) AddBlock(blockHeader header.Header, extended *square.Square, isHistorical bool) *Block {
	block := newBlock(blockHeader, extended, isHistorical)
	c.insertBlock(block)
	return block
}

// insertBlock replaces any earlier copy. No other goroutine may know block yet.
func (c *Cache) insertBlock(block *Block) {
	c.mutex.Lock()
	now := time.Now()
	block.expiry, c.newestSize, c.newestTime = now.Add(c.lifetime), block.getSize(), now
	if earlier := c.blocks[block.Hash]; earlier != nil {
		c.getClass(earlier).certified.removeBlock(earlier)
		c.getClass(earlier).unchecked.removeBlock(earlier)
	}
	c.blocks[block.Hash] = block
	c.getClass(block).unchecked.pushBlock(block)
	var unpinned *Block
	if c.pinsNewest && !block.IsHistorical {
		block.userCount++
		unpinned, c.pinned = c.pinned, block
	}
	c.mutex.Unlock()
	if unpinned != nil {
		unpinned.releaseSquare()
	}
	c.trimBlocks(now)
}

func (c *Cache) getClass(block *Block) *blockClass {
	if block.IsHistorical {
		return &c.historical
	}
	return &c.recent
}

// trimBlocks frees the blocks that have expired at now or exceed their budgets.
func (c *Cache) trimBlocks(now time.Time) {
	c.mutex.Lock()
	removed := append(c.recent.trimBlocks(now, c.isCertified), c.historical.trimBlocks(now, c.isCertified)...)
	for _, block := range removed {
		delete(c.blocks, block.Hash)
	}
	c.mutex.Unlock()
	for _, block := range removed {
		block.recycleData()
	}
}

func (c *Cache) isCertified(block *Block) bool {
	record, _ := c.ledger.Get(block.Hash)
	return record.Certificate != nil
}

// ExpireBlocks frees the blocks and squares whose lifetime has ended at now, and follows a budget that has shrunk.
func (c *Cache) ExpireBlocks(now time.Time) {
	c.releaseSquareIf(&c.idle, func(*Block) bool { return now.After(c.idleExpiry) })
	c.releaseSquareIf(&c.pinned, func(block *Block) bool { return now.After(block.expiry) })
	c.sampled.expireSamplingData(now)
	c.trimBlocks(now)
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
