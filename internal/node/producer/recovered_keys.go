package producer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/reservation"
	"github.com/baltra/dasnet/internal/square"
)

// recoveredBlock is a block that has reservations, but no file or receipt on this disk.
type recoveredBlock struct {
	blockID
	keys        []keyDigest
	recordedAt  time.Time
	isDelivered bool
}

// recoverKeys learns the reservations of other processes, and returns the highest reserved height.
// It skips the heights below firstHeight. The caller holds the sequencer.
func (p *producer) recoverKeys(ctx context.Context, firstHeight uint64, checkQuorum func(func(roster.NodeID) bool) error) (reservedHeight uint64, err error) {
	fetched, err := p.fetchRecords(ctx, firstHeight, checkQuorum)
	if err != nil {
		return 0, err
	}
	records := slices.Concat(p.reservations.ListRecords(0), fetched)
	if err := errors.Join(p.reservations.WriteRecords(fetched), p.reservations.SyncFile()); err != nil {
		p.runtime.Logger.Warn("cannot write the local copy of the reservations", "error", err)
	}
	p.pending.mergeRecords(records)
	for _, record := range fetched {
		reservedHeight = max(reservedHeight, record.Height)
	}
	return reservedHeight, nil
}

// getFirstUnsettledHeight returns the lowest height of which servers may have records that this disk lacks.
func (p *producer) getFirstUnsettledHeight() uint64 {
	records := p.reservations.ListRecords(0)
	isDelivered := map[uint64]bool{}
	for _, record := range records {
		isDelivered[record.Height] = isDelivered[record.Height] || record.IsDelivered
	}
	var height uint64
	for _, record := range records {
		// Another process may have used a height without a record. A full table has evicted the lowest ones.
		if record.Height > height+1 && (height > 0 || len(records) < reservation.MaxRecordCount) {
			break
		}
		if height = record.Height; !isDelivered[height] {
			break
		}
	}
	for _, block := range p.pending.listBlocks() {
		height = min(height, block.file.Height)
	}
	return height
}

// resynchronizeState learns the heights and keys of another process, once one has shown
// up since the start. The caller holds the sequencer.
func (p *producer) resynchronizeState(ctx context.Context) error {
	if !p.hasLostHeight.Swap(false) && p.store.lastHeight.getHeight() < p.nextHeight {
		return nil
	}
	reservedHeight, err := p.recoverKeys(ctx, 0, p.runtime.Network.CheckWitnessQuorum)
	if err != nil {
		p.hasLostHeight.Store(true)
		return fmt.Errorf("%w: no height was assigned, because the keys of another producer process are unknown", errTimeout)
	}
	if latest, err := p.fetcher.FindLatest(ctx); err == nil {
		_ = p.adoptHeights(p.getNetworkHeight(latest), latest) // pollNetworkHeight repeats a failed write.
	}
	p.nextHeight = max(p.nextHeight, reservedHeight+1, p.store.lastHeight.getHeight()+1)
	return nil
}

// mergeRecords adds the keys and deliveries of records to the blocks on this disk, and replaces s.recovered with the other blocks.
func (s *pendingSet) mergeRecords(records []reservation.Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	local := maps.Clone(s.blocks)
	for _, block := range s.certified {
		local[block.file.Hash] = block
	}
	clear(s.recovered)
	for hash, group := range groupRecordsByHash(records) {
		if block := local[hash]; block != nil {
			block.mergeRecordsLocked(group)
		} else if !s.abandoned[hash] {
			s.addRecoveredBlockLocked(group)
		}
	}
	for _, block := range s.certified {
		s.removeSupersededKeysLocked(block, records)
	}
}

// addRecoveredBlockLocked takes one group of groupRecordsByHash.
func (s *pendingSet) addRecoveredBlockLocked(group []reservation.Record) {
	latest := slices.MaxFunc(group, func(left, right reservation.Record) int { return left.Time.Compare(right.Time) })
	block := &recoveredBlock{blockID: blockID{latest.Height, latest.Hash}, recordedAt: latest.Time, isDelivered: latest.IsDelivered}
	getDeliveryTime := func(block *recoveredBlock) time.Time {
		if block.isDelivered && time.Since(block.recordedAt) <= s.maxReceiptAge {
			return block.recordedAt
		}
		return time.Time{}
	}
	for _, record := range group {
		key := keyDigest(record.KeyDigest)
		if key.isZero() {
			continue
		}
		block.keys = append(block.keys, key)
		// A key has several heights if its block was moved, or if its receipt expired.
		if other := s.recovered[key]; other == nil || cmp.Or(getDeliveryTime(block).Compare(getDeliveryTime(other)),
			cmp.Compare(block.Height, other.Height), block.recordedAt.Compare(other.recordedAt)) > 0 {
			s.recovered[key] = block
		}
	}
}

// takeRecoveredBlock removes and returns the recovered block that a submission with key repeats, or nil.
func (p *producer) takeRecoveredBlock(commitment square.Commitment, key keyDigest) (*recoveredBlock, error) {
	s := p.pending
	s.mutex.Lock()
	defer s.mutex.Unlock()
	block := s.recovered[key]
	if block == nil {
		return nil, nil
	}
	isSame := p.computeBlockID(block.Height, commitment) == block.blockID
	// An undelivered block may have been certified long after its reservation.
	if time.Since(block.recordedAt) > s.maxReceiptAge && (block.isDelivered || !isSame) {
		return nil, nil
	}
	if !isSame {
		return nil, fmt.Errorf("%w, at height %d", errKeyReused, block.Height)
	}
	block.keys = slices.DeleteFunc(block.keys, func(key keyDigest) bool { return s.recovered[key] != block })
	for _, key := range block.keys {
		delete(s.recovered, key)
	}
	return block, nil
}

// restoreInto makes block, which has the same bytes, continue as if it had been on this disk. runRetries then looks up its certificate.
func (r *recoveredBlock) restoreInto(block *pendingBlock) {
	block.isRestored, block.isRecovered, block.attemptCount, block.retryAt = true, true, 0, time.Time{}
	if block.isDelivered = r.isDelivered; r.isDelivered {
		block.certifiedAt = r.recordedAt
	}
	for _, key := range r.keys {
		block.addKey(key)
	}
}
