package gateway

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	// DefaultCacheBytes is the default size of the block cache.
	DefaultCacheBytes = budget.GatewayCacheSize
	// cacheLifetime serves the readers that follow the head. It is short, so that a block's loss shows in the replies.
	cacheLifetime = 30 * time.Second
	// minCachedSize is what a block counts as at least, which bounds the number of blocks.
	minCachedSize = 16 << 10
)

// errLoadAbandoned makes one of the waiting reads load the block itself.
var errLoadAbandoned = errors.New("the client that loaded the block has left")

// cachedBlock is a load. Its other fields are set before done is closed.
type cachedBlock struct {
	hash     header.Hash
	done     chan struct{}
	data     []byte
	err      error
	loadedAt time.Time
	// counter is the value of an entry of addToCounter.
	counter atomic.Int64
}

func (b *cachedBlock) getSize() int { return max(len(b.data), minCachedSize) }

// blockCache lets concurrent reads of a block share one load, and keeps the newest verified blocks. Blocks are read-only.
type blockCache struct {
	capacity int

	mutex  sync.Mutex
	blocks map[header.Hash]*cachedBlock
	// loaded holds the blocks whose load has succeeded, the oldest first. size is their total.
	loaded list.List
	size   int
}

func newBlockCache(capacity int) *blockCache {
	return &blockCache{capacity: capacity, blocks: map[header.Hash]*cachedBlock{}}
}

// getBlock calls load, which must end with ctx, unless the block is cached or another call is loading it.
func (c *blockCache) getBlock(ctx context.Context, hash header.Hash, load func() ([]byte, error)) ([]byte, error) {
	for {
		block, isNew := c.findOrAddBlock(hash)
		if isNew {
			data, err := load()
			if err != nil && ctx.Err() != nil {
				c.finishLoad(block, nil, errLoadAbandoned)
			} else {
				c.finishLoad(block, data, err)
			}
			return data, err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-block.done:
		}
		if !errors.Is(block.err, errLoadAbandoned) {
			return block.data, block.err
		}
	}
}

// hasBlock reports whether getBlock would not call its load function.
func (c *blockCache) hasBlock(hash header.Hash) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evictLocked()
	return c.blocks[hash] != nil
}

// addToCounter returns the sum of the amounts under key. The sum is evicted like a block, so before any that is loaded later.
func (c *blockCache) addToCounter(key header.Hash, amount int) int {
	entry, isNew := c.findOrAddBlock(key)
	if isNew {
		c.finishLoad(entry, nil, nil)
	}
	return int(entry.counter.Add(int64(amount)))
}

func (c *blockCache) findOrAddBlock(hash header.Hash) (block *cachedBlock, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evictLocked()
	if block = c.blocks[hash]; block != nil {
		return block, false
	}
	c.blocks[hash] = &cachedBlock{hash: hash, done: make(chan struct{})}
	return c.blocks[hash], true
}

func (c *blockCache) finishLoad(block *cachedBlock, data []byte, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	block.data, block.err, block.loadedAt = data, err, time.Now()
	close(block.done)
	if err != nil {
		delete(c.blocks, block.hash)
		return
	}
	c.loaded.PushBack(block)
	c.size += block.getSize()
	c.evictLocked()
}

// evictExpired frees the memory of an idle gateway.
func (c *blockCache) evictExpired() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evictLocked()
}

func (c *blockCache) evictLocked() {
	for element := c.loaded.Front(); element != nil; element = c.loaded.Front() {
		oldest := element.Value.(*cachedBlock)
		if c.size <= c.capacity && time.Since(oldest.loadedAt) < cacheLifetime {
			return
		}
		c.loaded.Remove(element)
		c.size -= oldest.getSize()
		delete(c.blocks, oldest.hash)
	}
}
