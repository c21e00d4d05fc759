// Package packer lets the blobs of many tenants share blocks. It seals a block at once if the network's sustained rate admits
// one or the block is full, and otherwise collects what arrives meanwhile. docs/blobs.md states its guarantees.
package packer

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/node/producer/sequencer"
	"github.com/baltra/dasnet/internal/protocol/blob"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/service"
)

const standbyPollInterval = 100 * time.Millisecond

// Config holds the inputs of New.
type Config struct {
	Log       *blocklog.Log
	Sequencer *sequencer.Sequencer
	Fetcher   *retrieval.ChainFetcher
	// CertifyTimeout is the time after which a blob that makes no progress is refused.
	CertifyTimeout time.Duration
	// MaxBytes bounds the total length of the blobs that are being received or wait for a block.
	MaxBytes int
}

// Packer is safe for concurrent use.
//
// Invariant: a key is in at most one of unboundKeys and a live block of keys, and a block is
// sealed only in a term for which keys has the index of every recent block of the log.
type Packer struct {
	config  Config
	memory  *memoryTable
	indexes *indexStore
	// arrived signals that a blob was queued.
	arrived chan struct{}
	// sealedAt is when the latest block took its blobs. Only Run uses it.
	sealedAt time.Time

	mutex  sync.Mutex
	queues queueSet
	keys   keyTable
	// unboundKeys holds the blobs with a key that are queued or being sealed.
	unboundKeys map[header.KeyDigest]*pendingBlob
	// unanswered holds the sealed blobs without a key whose requests ended without a receipt. The same bytes join them.
	unanswered map[contentID]*pendingBlob
}

type contentID struct {
	namespace string
	hash      [sha256.Size]byte
}

// pendingBlob is a blob from the end of its upload until it has a block or an error. Packer.mutex guards it.
type pendingBlob struct {
	entry blob.Entry
	// upload is nil once done is closed.
	upload              *Upload
	queue               *queue
	isQueued, isOverdue bool
	waiterCount         int
	// done is closed when block and entry.Offset, or err, are set.
	done  chan struct{}
	block *indexedBlock
	err   error
}

// New opens the packer's files. The caller must call Run.
func New(host *service.Host, config Config) (*Packer, error) {
	indexes, err := openIndexStore(host, config)
	if err != nil {
		return nil, err
	}
	p := &Packer{
		config: config, memory: newMemoryTable(config.MaxBytes), indexes: indexes, arrived: make(chan struct{}, 1),
		queues: queueSet{}, keys: newKeyTable(), unboundKeys: map[header.KeyDigest]*pendingBlob{}, unanswered: map[contentID]*pendingBlob{},
	}
	host.Metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "dasnet_producer_queued_blob_bytes", Help: "Bytes of the blobs that are being received or wait for a block."},
		func() float64 { return float64(p.memory.countBytes()) }))
	return p, nil
}

// Run seals blocks in each term of the producer, until ctx ends.
func (p *Packer) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		term, err := p.config.Sequencer.WaitForTerm(ctx)
		if err != nil {
			p.runStandby(ctx)
			continue
		}
		p.adoptKeys(term.Context())
		for requiredLength := p.waitUntilDue(term.Context()); requiredLength > 0; requiredLength = p.waitUntilDue(term.Context()) {
			p.appendBlock(term, requiredLength)
		}
	}
	return nil
}

// runStandby refuses the queued blobs and follows the indexes of the active producer, while there is one.
func (p *Packer) runStandby(ctx context.Context) {
	var follower sync.WaitGroup
	defer follower.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	follower.Go(func() { p.indexes.followNetwork(ctx) })
	for refusal := p.config.Sequencer.CheckStandby(); refusal != nil && ctx.Err() == nil; refusal = p.config.Sequencer.CheckStandby() {
		p.mutex.Lock()
		for _, q := range p.queues {
			for _, pending := range slices.Clone(q.blobs) {
				p.queues.removeBlob(pending)
				p.finishLocked(pending, nil, refusal)
			}
		}
		p.mutex.Unlock()
		timing.Sleep(ctx, standbyPollInterval)
	}
}

// getLimits returns the sizes of the next block.
func (p *Packer) getLimits() limits {
	network := p.config.Sequencer.GetNetwork()
	sustainedLength := float64(network.MaxBytesPerSecond) * network.MinBlockInterval.Seconds()
	return limits{fullLength: int(max(1, min(float64(network.MaxBlockSize), sustainedLength))), maxLength: network.MaxBlockSize}
}

// getPartialDelay returns the time until a block that is not full may be sealed. While the burst is
// spent, such blocks leave a third of the sustained rate to refill it, or continuous traffic would keep it empty.
func (p *Packer) getPartialDelay() time.Duration {
	interval := p.config.Sequencer.GetNetwork().MinBlockInterval
	delay := time.Until(p.sealedAt.Add(interval))
	return max(delay, min(delay+interval/2, p.config.Sequencer.GetBurstRefillDelay()))
}

// waitUntilDue returns the length that the rate limits must admit for the next block, or 0 once ctx has ended.
func (p *Packer) waitUntilDue(ctx context.Context) int {
	for ctx.Err() == nil {
		p.mutex.Lock()
		requiredLength, isFull := p.queues.measureDemand(p.getLimits())
		p.mutex.Unlock()
		switch delay := p.getPartialDelay(); {
		case requiredLength == 0:
			timing.WaitForSignal(ctx, p.arrived)
		case isFull || delay <= 0:
			return requiredLength
		default:
			timing.WaitForSignalOrTimeout(ctx, p.arrived, delay)
		}
	}
	return 0
}

func (p *Packer) appendBlock(term sequencer.Term, requiredLength int) {
	var sealed []*pendingBlob
	var index blob.Index
	var parts [][]byte
	block, err := p.config.Sequencer.AppendBlobBlock(term, requiredLength, func(admittedLength int) [][]byte {
		if sealed = p.takeBlobs(p.getLimits().getCapacity(requiredLength, admittedLength)); len(sealed) == 0 {
			return nil
		}
		p.sealedAt = time.Now()
		parts = [][]byte{nil}
		for _, pending := range sealed {
			index, parts = append(index, pending.entry), append(parts, pending.upload.data)
		}
		parts[0] = blob.EncodeIndex(index)
		return parts
	})
	p.finishSealing(sealed, index, block, err)
	if block != nil {
		offset, length := index.GetRange()
		p.indexes.saveIndex(block.ID, parts[0], offset+length)
	}
}

// takeBlobs returns the blobs of the next block, in the order of its index.
func (p *Packer) takeBlobs(capacity int) []*pendingBlob {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maxBlockLength := p.getLimits().maxLength // An epoch may have lowered it since a blob was queued.
	for _, q := range p.queues {
		for len(q.blobs) > 0 && getSoleLength(q.blobs[0].entry) > maxBlockLength {
			oversized := q.blobs[0]
			p.queues.removeBlob(oversized)
			p.finishLocked(oversized, nil, newTooLargeError(int64(oversized.entry.Length), blob.GetMaxLength(oversized.entry.Namespace, maxBlockLength)))
		}
	}
	taken := p.queues.takeBlobs(p.getLimits(), capacity, time.Now())
	slices.SortStableFunc(taken, func(left, right *pendingBlob) int { return compareNamespaces(left.entry, right.entry) })
	return taken
}

func compareNamespaces(left, right blob.Entry) int {
	return strings.Compare(left.Namespace, right.Namespace)
}

// finishSealing takes either the block of the sealed blobs or an error.
func (p *Packer) finishSealing(sealed []*pendingBlob, index blob.Index, block *blocklog.Block, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var indexed *indexedBlock
	if block != nil {
		indexed = p.addBlockLocked(block.ID, index)
		indexed.sealedAt = p.sealedAt
	}
	for position, pending := range sealed {
		pending.entry.Offset = index[position].Offset
		p.finishLocked(pending, indexed, err)
	}
}

// finishLocked takes a blob that is in no queue.
func (p *Packer) finishLocked(pending *pendingBlob, block *indexedBlock, err error) {
	pending.upload.Release()
	pending.upload, pending.block, pending.err = nil, block, err
	delete(p.unboundKeys, pending.entry.Key)
	close(pending.done)
}

// addBlockLocked binds the keys of a block, and forgets the blocks that are no longer recent.
func (p *Packer) addBlockLocked(id blocklog.ID, index blob.Index) *indexedBlock {
	indexed := p.keys.addBlock(id, index, p.isLive)
	p.keys.evictBlocks(p.isLive)
	maps.DeleteFunc(p.unanswered, func(_ contentID, pending *pendingBlob) bool {
		return pending.err != nil || pending.block != nil && pending.block.isEvicted
	})
	return indexed
}

// isLive reports whether block has neither expired nor been abandoned.
func (p *Packer) isLive(block *indexedBlock) bool { return p.config.Log.FindByID(block.ID) != nil }

// adoptKeys reads the indexes that earlier terms have added to the log, and answers the queued retries of their blobs.
func (p *Packer) adoptKeys(ctx context.Context) {
	var unknown []*blocklog.Block
	recent := p.indexes.listRecentBlocks()
	p.mutex.Lock()
	for _, block := range recent {
		if !p.keys.hasBlock(block.ID) {
			unknown = append(unknown, block)
		}
	}
	p.mutex.Unlock()
	p.indexes.loadIndexes(ctx, unknown, func(id blocklog.ID, index blob.Index) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.addBlockLocked(id, index)
	})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, pending := range p.unboundKeys {
		if bound, found := p.findBindingLocked(pending.entry.Key); found {
			p.queues.removeBlob(pending)
			pending.entry.Offset = int(bound.offset)
			p.finishLocked(pending, bound.block, bound.checkContent(pending.entry))
		}
	}
}

func (p *Packer) findBindingLocked(key header.KeyDigest) (binding, bool) {
	bound, found := p.keys.bindings[key]
	return bound, found && p.isJoinable(bound.block, int(bound.offset))
}

// isJoinable reports whether the blob at offset has its receipt or may get it.
func (p *Packer) isJoinable(indexed *indexedBlock, offset int) bool {
	block := p.config.Log.FindByID(indexed.ID)
	if block == nil {
		return false
	}
	_, err := p.config.Log.CheckReceipt(block, offset)
	return err == nil
}
