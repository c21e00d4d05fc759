package producer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/server/reservation"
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
