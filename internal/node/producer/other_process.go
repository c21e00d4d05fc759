package producer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/server/reservation"
	"github.com/baltra/dasnet/internal/square"
)

var errKeyReserved = errors.New("another producer process has reserved its key")

// fetchReservations returns the records of a quorum of storage nodes from firstHeight on.
func (p *producer) fetchReservations(ctx context.Context, firstHeight uint64, timeout time.Duration) ([]reservation.Record, error) {
	if err := p.checkStorageQuorum(p.runtime.Mesh.IsConnected); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return p.fetchRecords(ctx, firstHeight, p.checkStorageQuorum)
}

// checkKeysUnreserved returns errKeyReserved if the bytes of block have another height under one of its keys.
func (p *producer) checkKeysUnreserved(ctx context.Context, block *pendingBlock, current receipt, timeout time.Duration) error {
	isOwn := func(record reservation.Record) bool { return record.Hash == block.file.Hash }
	records := p.reservations.ListRecords(0)
	if len(current.keys) == 0 || slices.ContainsFunc(records, isOwn) && !block.isRestored {
		return nil
	}
	// An unnoticed process continued above the highest certified height, which was at most pipelineDepth below block.
	firstHeight := max(p.getFirstUnsettledHeight(), block.file.Height-min(block.file.Height, 2*pipelineDepth))
	fetched, err := p.fetchReservations(ctx, firstHeight, timeout)
	if err != nil {
		return err
	}
	records = append(records, fetched...)
	// A block with a record of its own may have been dispersed, so only a sent receipt supersedes it.
	hasOwnRecord := slices.ContainsFunc(records, isOwn)
	cutoff := time.Now().Add(-max(0, time.Since(block.submittedAt)) - p.pending.maxReceiptAge)
	for _, record := range records {
		if !isOwn(record) && (record.IsDelivered || !hasOwnRecord) && record.Time.After(cutoff) &&
			slices.Contains(current.keys, keyDigest(record.KeyDigest)) && !p.pending.isAbandoned(record.Hash) &&
			p.computeBlockID(record.Height, current.header.Commitment).Hash == record.Hash {
			return fmt.Errorf("%w, at height %d", errKeyReserved, record.Height)
		}
	}
	return nil
}

// refreshDeliveries learns whether another process has sent the receipt of a block that a submission
// would join only by its commitment. It has no effect unless a quorum of storage nodes is connected.
func (p *producer) refreshDeliveries(ctx context.Context, commitment square.Commitment, key keyDigest) {
	s := p.pending
	s.mutex.Lock()
	blocks := slices.DeleteFunc(s.listJoinableLocked(), func(block *pendingBlock) bool {
		return block.header.Commitment != commitment || block.isDelivered || slices.Contains(block.keys, key)
	})
	s.mutex.Unlock()
	if len(blocks) == 0 {
		return
	}
	records, _ := p.fetchReservations(ctx, slices.MinFunc(blocks, compareHeights).file.Height, retryLookupTimeout)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, block := range blocks {
		for _, record := range records {
			if record.Hash == block.file.Hash && record.IsDelivered && !block.hasOwnDeliveryRecord.Load() {
				block.mergeRecordLocked(record)
			}
		}
	}
}
