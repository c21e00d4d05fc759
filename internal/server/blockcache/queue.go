package blockcache

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/budget"
)

// blockQueue holds blocks, oldest first.
type blockQueue struct {
	blocks []*Block
	size   int // The sum of their getSize.
}

func (q *blockQueue) pushBlock(block *Block) {
	q.blocks, q.size = append(q.blocks, block), q.size+block.getSize()
}

func (q *blockQueue) popBlock() *Block {
	oldest := q.blocks[0]
	q.blocks[0] = nil
	q.blocks, q.size = q.blocks[1:], q.size-oldest.getSize()
	return oldest
}

// removeBlock does nothing if the queue lacks block.
func (q *blockQueue) removeBlock(block *Block) {
	if index := slices.Index(q.blocks, block); index >= 0 {
		q.blocks, q.size = slices.Delete(q.blocks, index, index+1), q.size-block.getSize()
	}
}

// blockClass holds the blocks that share one budget, and decides their eviction in constant time per block.
//
// A new block has a third of the budget in which to get its certificate. It is checked once, when it is the oldest of that
// third, and evicted if it has none. So blocks in flight stay, and uncertified blocks take at most a third from certified ones.
type blockClass struct {
	account *budget.Account
	// minLimit is the size that the class may have whatever other epochs use.
	minLimit int
	// Every block of certified is older than every block of unchecked.
	certified, unchecked blockQueue
}

func (c *blockClass) getSize() int { return c.certified.size + c.unchecked.size }

// getOldest returns nil if the class is empty.
func (c *blockClass) getOldest() *Block {
	if queue := c.getOldestQueue(); len(queue.blocks) > 0 {
		return queue.blocks[0]
	}
	return nil
}

func (c *blockClass) getOldestQueue() *blockQueue {
	if len(c.certified.blocks) > 0 {
		return &c.certified
	}
	return &c.unchecked
}

// trimBlocks removes and returns the blocks that have expired at now or exceed the budget. The newest one never exceeds it.
func (c *blockClass) trimBlocks(now time.Time, isCertified func(*Block) bool) (removed []*Block) {
	for oldest := c.getOldest(); oldest != nil && now.After(oldest.expiry); oldest = c.getOldest() {
		removed = append(removed, c.getOldestQueue().popBlock())
	}
	limit := max(c.account.GetLimit(), c.minLimit)
	for c.getSize() > limit && len(c.certified.blocks)+len(c.unchecked.blocks) > 1 {
		if len(c.unchecked.blocks) < 2 || c.unchecked.size <= max(limit/3, c.minLimit) {
			removed = append(removed, c.getOldestQueue().popBlock())
		} else if block := c.unchecked.popBlock(); isCertified(block) {
			c.certified.pushBlock(block)
		} else {
			removed = append(removed, block)
		}
	}
	c.account.SetUsedSize(c.getSize())
	return removed
}
