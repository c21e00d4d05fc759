package producer

import (
	"context"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/reservation"
	"github.com/baltra/dasnet/internal/square"
)

// foreignDeliveryOffset is added to the time of another process's delivered record before it is stored again.
const foreignDeliveryOffset = time.Millisecond

// refreshDeliveries learns which receipts another process has sent, before a submission joins an undelivered
// block with commitment. It has no effect unless a quorum of storage nodes is connected.
func (p *producer) refreshDeliveries(ctx context.Context, commitment square.Commitment) {
	s := p.pending
	s.mutex.Lock()
	blocks := slices.DeleteFunc(s.listJoinableLocked(), func(block *pendingBlock) bool {
		return block.header.Commitment != commitment || block.isDelivered
	})
	s.mutex.Unlock()
	if len(blocks) > 0 {
		records, _ := p.fetchReservations(ctx, slices.MinFunc(blocks, compareHeights).file.Height, retryLookupTimeout)
		p.mergeDeliveries(records, blocks...)
	}
}

// fetchDeliveries is refreshDeliveries for a certified block, and fails without a witness quorum.
func (p *producer) fetchDeliveries(ctx context.Context, block *pendingBlock) error {
	records, err := p.fetchRecords(ctx, block.file.Height, p.runtime.Network.CheckWitnessQuorum)
	if err != nil {
		return newUnconfirmedError(block, err)
	}
	p.mergeDeliveries(records, block)
	return nil
}

func (p *producer) mergeDeliveries(records []reservation.Record, blocks ...*pendingBlock) {
	s, groups := p.pending, groupRecordsByHash(records)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, block := range blocks {
		if group := groups[block.file.Hash]; len(group) > 0 && group[0].IsDelivered {
			block.mergeRecordsLocked(group)
		}
		if s.removeSupersededKeysLocked(block, records) {
			p.hasLostHeight.Store(true)
		}
	}
}

// groupRecordsByHash omits the undelivered records of a header that has delivered ones:
// the process that sent the receipt did not know their keys, so the receipt is not theirs.
func groupRecordsByHash(records []reservation.Record) map[header.Hash][]reservation.Record {
	groups := map[header.Hash][]reservation.Record{}
	for _, record := range records {
		if group := groups[record.Hash]; len(group) == 0 || group[0].IsDelivered == record.IsDelivered {
			groups[record.Hash] = append(group, record)
		} else if record.IsDelivered {
			groups[record.Hash] = []reservation.Record{record}
		}
	}
	return groups
}

// mergeRecordsLocked takes the group of b from groupRecordsByHash. If another process has
// sent the receipt, only the keys of group remain. The caller holds pendingSet.mutex.
func (b *pendingBlock) mergeRecordsLocked(group []reservation.Record) {
	// An earlier record may be that of a failed delivery.
	slices.SortFunc(group, func(left, right reservation.Record) int { return right.Time.Compare(left.Time) })
	index := slices.IndexFunc(group, func(record reservation.Record) bool {
		return record.IsDelivered && !slices.Contains(b.ownDeliveryTimes, record.Time.UnixMilli())
	})
	isKnown := b.isDeliveredElsewhere || b.isDelivered && len(b.ownDeliveryTimes) == 0
	if index >= 0 && !isKnown {
		if !b.isDelivered {
			b.certifiedAt, b.retriedAt = group[index].Time, time.Time{}
		}
		b.isDelivered, b.isDeliveredElsewhere, b.keys = true, true, nil
	}
	for _, record := range group {
		b.addKey(record.KeyDigest)
	}
}

// removeSupersededKeysLocked removes, from a certified block with an unsent receipt,
// each key for which records show an unexpired receipt of another header.
func (s *pendingSet) removeSupersededKeysLocked(block *pendingBlock, records []reservation.Record) (isRemoved bool) {
	if block.certificate == nil || block.isDelivered {
		return false
	}
	for _, record := range records {
		index := slices.Index(block.keys, keyDigest(record.KeyDigest))
		if index >= 0 && record.IsDelivered && record.Hash != block.file.Hash && !s.abandoned[record.Hash] && time.Since(record.Time) <= s.maxReceiptAge {
			block.keys, isRemoved = slices.Delete(block.keys, index, index+1), true
			block.supersededKeys = append(block.supersededKeys, record.KeyDigest)
		}
	}
	return isRemoved
}

// hasDeliveredRecord reports whether a witness quorum has stored that the receipt of block was sent for key.
// It is false for a submission without a key, and for a key that joined during the delivery to another.
func (p *producer) hasDeliveredRecord(block *pendingBlock, key keyDigest) bool {
	return !key.isZero() && p.pending.isDelivered(block) &&
		slices.ContainsFunc(p.deliveries.ListRecords(block.file.Height), func(record reservation.Record) bool {
			return record.IsDelivered && record.Hash == block.file.Hash && record.KeyDigest == key
		})
}

// ownsReceipt reports whether a submission with key that has joined block may still get its receipt.
func (s *pendingSet) ownsReceipt(block *pendingBlock, key keyDigest) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Contains(block.keys, key) || key.isZero() && !block.isDeliveredElsewhere
}

// getNextDeliveryTime returns a time whose record replaces those of the failed deliveries, even if the clock was set back.
func (r *receipt) getNextDeliveryTime() time.Time {
	now := time.Now()
	if count := len(r.ownDeliveryTimes); count > 0 {
		if earliest := time.UnixMilli(r.ownDeliveryTimes[count-1]).Add(2 * foreignDeliveryOffset); earliest.After(now) {
			return earliest
		}
	}
	return now
}

// addOwnDeliveryTime returns the new ownDeliveryTimes of block.
func (s *pendingSet) addOwnDeliveryTime(block *pendingBlock, deliveredAt time.Time) []int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	block.ownDeliveryTimes = append(block.ownDeliveryTimes, deliveredAt.UnixMilli())
	return block.ownDeliveryTimes
}
