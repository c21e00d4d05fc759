package verdict

import (
	"math/bits"
	"time"

	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/store"
)

// SaveBlock writes the record of the pending block b, if it has a final status or more cells than before.
func (t *Table) SaveBlock(b *Block) {
	if b.status == StatusUnknown && (b.storedCellCount >= 0 && b.storedShards == b.verifiedShards || t.store.IsUnreadable(store.GetBlockKey(b.Hash))) {
		return
	}
	b.storedShards = b.verifiedShards
	record := retained.Record{Header: b.header, Status: uint8(b.status), FirstSeen: b.FirstSeen}
	if b.isFirstAvailable {
		record.Status |= store.FirstAvailableFlag
	}
	if b.isRejectionCertified {
		record.Status |= store.RejectionCertifiedFlag
	}
	if b.IsRequested {
		record.Status |= store.RequestedFlag
	}
	mask, maskWithCertificate := b.selectStoredShards(0), b.selectStoredShards(len(b.certificate))
	if bits.OnesCount32(maskWithCertificate) >= bits.OnesCount32(mask) || t.Secret.PrefersCertificate(b.Hash, b.Geometry()) {
		mask, record.Certificate = maskWithCertificate, b.certificate
	}
	for shardIndex, sample := range b.samples {
		if mask>>shardIndex&1 == 1 {
			record.Samples[shardIndex] = sample
		}
	}
	if cellCount := bits.OnesCount32(mask); b.status != StatusUnknown || cellCount >= b.storedCellCount {
		b.storedCellCount = cellCount
		t.store.Put(store.GetBlockKey(b.Hash), record.Encode(b.shardRoots))
	}
}

// selectStoredShards returns the mask of the samples that fit in a record beside a certificate of certificateSize bytes.
func (s *Sampling) selectStoredShards(certificateSize int) (mask uint32) {
	for _, shardIndex := range s.retentionOrder {
		if s.samples[shardIndex] != nil && retained.Fits(s.Geometry(), mask|1<<shardIndex, certificateSize) {
			mask |= 1 << shardIndex
		}
	}
	return mask
}

// LoadBlocks loads the record of every block without a final verdict. It returns the blocks that now have one, and all stored keys.
func (t *Table) LoadBlocks() (decided []*Block, keys []string, err error) {
	isDecided := map[string]bool{}
	for hash, b := range t.blocks {
		isDecided[store.GetBlockKey(hash)] = b.status != StatusUnknown
	}
	keys, err = t.store.LoadRecords(isDecided, func(record *retained.Record) { decided = t.restoreBlock(decided, record) })
	return decided, keys, err
}

// LoadUnreadableBlocks is LoadBlocks for the records that could not be read.
func (t *Table) LoadUnreadableBlocks() (decided []*Block) {
	t.store.RetryUnreadableRecords(func(record *retained.Record) { decided = t.restoreBlock(decided, record) })
	return decided
}

// restoreBlock repeats a verdict that the node has stored, and appends its block to decided if it is final.
func (t *Table) restoreBlock(decided []*Block, record *retained.Record) []*Block {
	b := t.blocks[record.Header.Hash()]
	if b == nil {
		b = t.addBlock(record.Header.Hash(), record.Header.Height)
	}
	b.status, b.FirstSeen, b.storedCellCount = Status(record.Status&store.StatusMask), record.FirstSeen, bits.OnesCount32(record.ShardMask())
	b.isFirstAvailable = b.IsAvailable() && record.Status&store.FirstAvailableFlag != 0
	b.IsRequested, b.isRejectionCertified = record.Status&store.RequestedFlag != 0, record.Status&store.RejectionCertifiedFlag != 0
	if b.IsAvailable() && b.Height > t.head {
		t.head, t.headAdvancedAt = b.Height, b.FirstSeen
	}
	if b.status == StatusUnknown {
		return decided
	}
	t.stopSampling(b)
	return append(decided, b)
}

// FindNewestTimestamp returns the highest FirstSeen, or zero without a block.
func (t *Table) FindNewestTimestamp() (newest time.Time) {
	for _, b := range t.blocks {
		newest = step.SelectLater(newest, b.FirstSeen)
	}
	return newest
}
