// Package verdict holds a light node's blocks, and verifies everything that a verdict rests on: headers,
// certificates, samples, fraud proofs and retention. No other package can change the status of a block.
package verdict

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/store"
)

const (
	// MaxHeadersPerHeight bounds the uncertified headers of a height. Rejected and certified ones each get as many more slots.
	MaxHeadersPerHeight = 8
	// MaxCertifiedPerHeight, which servers enforce too, bounds the pairings that colluding storage nodes can cause.
	MaxCertifiedPerHeight = 4
	// RecentHeightCount is the least number of heights, from the head down, that relays serve from memory.
	RecentHeightCount = lightproto.RecentHeightCount
	// maxPendingCount bounds the blocks whose shard roots and samples are in memory.
	maxPendingCount = 512
)

// Scope says which blocks the node answers for.
type Scope interface {
	// FirstHeight returns the lowest height that the node follows, or 0.
	FirstHeight() uint64
	IsOnDemand() bool
	// IsFollowed reports whether the node samples height without being asked to.
	IsFollowed(height uint64) bool
	IsRequested(height uint64, hash header.Hash) bool
}

// Hooks connects a Table to the parts that build on it.
type Hooks struct {
	GetScope func() Scope
	// HandleHead precedes the advance of the head to height.
	HandleHead func(height uint64)
	// HandleCertificate follows the verification of a block's joint certificate, and HandleVerdict its final verdict.
	HandleCertificate, HandleVerdict func(*Block)
	// HandleResampling must request the samples of class again, on a new path.
	HandleResampling func(b *Block, class onion.Class)
}

// Table holds the blocks within the node's retention.
type Table struct {
	*step.Environment
	hooks       Hooks
	store       *store.Store
	connections *connections.Table

	blocks         map[header.Hash]*Block
	blocksByHeight map[uint64][]*Block
	// batchVerified is set by VerifyCertificates for one link message.
	batchVerified map[header.Hash]*lightproto.Announcement
	// pending holds the blocks that are being sampled, in ascending order of height.
	pending        []*Block
	head           uint64
	headAdvancedAt time.Time // From the wall clock.
	anchor         liveAnchor
	recent         lightproto.RecentHeights
	retentionEvidence
}

// New returns an empty Table.
func New(environment *step.Environment, stored *store.Store, table *connections.Table, hooks Hooks) *Table {
	return &Table{
		Environment: environment, hooks: hooks, store: stored, connections: table,
		blocks: map[header.Hash]*Block{}, blocksByHeight: map[uint64][]*Block{},
	}
}

// Head returns the highest height with a verified joint certificate.
func (t *Table) Head() uint64 { return t.head }

// EstimateHead trusts the entry's pruned height until a block confirms the node's own head,
// because a network that was idle for its whole retention has no certificate left to show.
// Before an epoch's first block, it returns the height below that.
func (t *Table) EstimateHead() uint64 {
	head := max(t.head, max(t.Network.FirstHeight, 1)-1)
	if t.connections.HasEntry() && t.liveHeight == 0 {
		return max(head, t.connections.Entry().PrunedHeight)
	}
	return head
}

// LowerHead follows the discovery that the network uses heights again, from the certified height on.
func (t *Table) LowerHead(height uint64) {
	t.head, t.headAdvancedAt, t.liveHeight, t.anchor = height, t.WallTime, 0, liveAnchor{}
	t.recent = lightproto.RecentHeights{}
}

// IsOldHeight reports whether relays no longer serve height from memory.
func (t *Table) IsOldHeight(height uint64) bool { return height < t.recent.FindLowest(t.head, t.Now) }

// Find returns nil if the node holds no header with hash.
func (t *Table) Find(hash header.Hash) *Block { return t.blocks[hash] }

// All yields the blocks in any order.
func (t *Table) All() iter.Seq[*Block] { return maps.Values(t.blocks) }

// List returns the blocks in ascending order of height.
func (t *Table) List() (blocks []*Block) {
	for _, height := range slices.Sorted(maps.Keys(t.blocksByHeight)) {
		blocks = append(blocks, t.blocksByHeight[height]...)
	}
	return blocks
}

// HasBlock reports whether isMatch is true for a block at height.
func (t *Table) HasBlock(height uint64, isMatch func(*Block) bool) bool {
	return slices.ContainsFunc(t.blocksByHeight[height], isMatch)
}

// SelectBlock returns the first header at height that was found available. Failing
// that it prefers a certified header, then a rejected one. It returns nil without any.
func (t *Table) SelectBlock(height uint64) *Block {
	if blocks := t.blocksByHeight[height]; len(blocks) > 0 {
		return slices.MaxFunc(blocks, func(a, b *Block) int { return a.getPrecedence() - b.getPrecedence() })
	}
	return nil
}

// GetHeightStatus returns the status of SelectBlock.
func (t *Table) GetHeightStatus(height uint64) Status {
	if b := t.SelectBlock(height); b != nil {
		return b.status
	}
	return StatusUnknown
}

// Pending returns the blocks that are being sampled, in ascending order of height. The caller must not modify the slice.
func (t *Table) Pending() []*Block { return t.pending }

// ListPending returns the part of Pending that lies within heights.
func (t *Table) ListPending(heights onion.HeightRange) []*Block {
	return t.pending[t.findPending(heights.First):t.findPending(heights.Last+1)]
}

// findPending returns the index of the first pending block at or above height.
func (t *Table) findPending(height uint64) int {
	index, _ := slices.BinarySearchFunc(t.pending, height, func(b *Block, height uint64) int { return cmp.Compare(b.Height, height) })
	return index
}

func (t *Table) addBlock(hash header.Hash, height uint64) *Block {
	b := &Block{Hash: hash, Height: height, FirstSeen: t.store.GetTimestamp(), storedCellCount: -1}
	t.blocks[hash], t.blocksByHeight[height] = b, append(t.blocksByHeight[height], b)
	return b
}

// RemoveBlock forgets b, and deletes its record.
func (t *Table) RemoveBlock(b *Block) {
	t.stopSampling(b)
	delete(t.blocks, b.Hash)
	if t.blocksByHeight[b.Height] = step.RemoveElement(t.blocksByHeight[b.Height], b); len(t.blocksByHeight[b.Height]) == 0 {
		delete(t.blocksByHeight, b.Height)
	}
	if b.storedCellCount >= 0 {
		t.store.Put(store.GetBlockKey(b.Hash), nil)
	}
}

// SuspendBlock stores the pending block b, and ends its sampling until it is announced again.
func (t *Table) SuspendBlock(b *Block) {
	t.SaveBlock(b)
	t.stopSampling(b)
}

func (t *Table) stopSampling(b *Block) { b.Sampling, t.pending = nil, step.RemoveElement(t.pending, b) }

func (t *Table) finishBlock(b *Block, status Status) {
	b.isFirstAvailable = status == StatusAvailable && t.GetHeightStatus(b.Height) != StatusAvailable
	b.status, b.FirstSeen = status, t.store.GetTimestamp()
	t.SuspendBlock(b)
	t.hooks.HandleVerdict(b)
}
