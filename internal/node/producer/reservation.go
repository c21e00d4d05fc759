package producer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/reservation"
)

// reserveHeightTimeout bounds an attempt of runRetries to reserve a height.
const reserveHeightTimeout = 10 * time.Second

// errHeightRefused is not authenticated: see isHeightContested.
var errHeightRefused = errors.New("a storage node has another header at this height")

// signRecords returns one record for each key of current, or one without a key.
func (p *producer) signRecords(id blockID, current receipt) (records []reservation.Record) {
	record := reservation.Record{Height: id.Height, Hash: id.Hash, Time: time.Now(), IsDelivered: current.isDelivered}
	if current.isDelivered {
		record.Time = current.certifiedAt
	}
	if len(current.keys) == 0 {
		current.keys = []keyDigest{{}}
	}
	for _, key := range current.keys {
		record.KeyDigest = key
		records = append(records, record.Sign(p.runtime.Network, p.runtime.Key))
	}
	return records
}

// serveRecords lets servers copy the keys that they, or the producer, did not reserve under an earlier release.
func (p *producer) serveRecords(receipts []receipt) {
	hasRecord := map[blockID]bool{}
	for _, record := range p.reservations.ListRecords(0) {
		hasRecord[blockID{record.Height, record.Hash}] = true
	}
	var missing []reservation.Record
	for _, restored := range receipts {
		if id := getBlockID(restored.header); len(restored.keys) > 0 && !hasRecord[id] {
			missing = append(missing, p.signRecords(id, restored)...)
		}
	}
	reservation.ServeCopies(p.runtime.Mesh, p.reservations, missing)
}

func (p *producer) checkStorageQuorum(isPresent func(roster.NodeID) bool) error {
	return p.runtime.Network.CheckCount(roster.RoleStorage, p.runtime.Network.Quorum(), isPresent)
}

// storeReservation returns nil once a witness quorum has the height of id and keys. Any two
// of them intersect, so at most one header of a height is reserved, and every later start finds it.
func (p *producer) storeReservation(ctx context.Context, id blockID, keys []keyDigest, timeout time.Duration) error {
	if err := p.runtime.Network.CheckWitnessQuorum(p.runtime.Mesh.IsConnected); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return p.storeRecords(ctx, p.signRecords(id, receipt{keys: keys}))
}

// reserveHeight reports whether the signed header of block may leave this process. It abandons the height if another
// header has it. With isStale, another process may have run unnoticed, so it also does if a key of block has another height.
func (p *producer) reserveHeight(ctx context.Context, block *pendingBlock, isStale bool, timeout time.Duration) bool {
	if block.isReserved.Load() {
		return true
	}
	current, _ := p.pending.copyReceipt(block)
	var err error
	if isStale {
		err = p.checkKeysUnreserved(ctx, block, current, timeout)
	}
	if err == nil {
		err = p.storeReservation(ctx, block.file.blockID, current.keys, timeout)
	}
	if errors.Is(err, errHeightRefused) && block.isRestored {
		// An earlier process has reserved and dispersed a header that servers know, so it may still be certified.
		lookupCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if _, lookupErr := p.fetcher.FindSignedHeader(lookupCtx, block.file.Hash); !errors.Is(lookupErr, retrieval.ErrNotFound) {
			err = lookupErr
		}
	}
	if err == nil {
		block.isReserved.Store(true)
	} else if errors.Is(err, errKeyReserved) || errors.Is(err, errHeightRefused) && p.isHeightContested(ctx, block.file.blockID) {
		p.abandonHeight(block, err)
	} else {
		p.runtime.Logger.Warn("cannot reserve a height", "height", block.file.Height, "error", err)
	}
	return err == nil
}

// reserveRestoredKeys stores the keys of a certified block from a release without reservations. It returns false if it must be repeated.
func (p *producer) reserveRestoredKeys(ctx context.Context, block *pendingBlock) bool {
	current, _ := p.pending.copyReceipt(block)
	hasRecord := slices.ContainsFunc(p.reservations.ListRecords(block.file.Height), func(record reservation.Record) bool { return record.Hash == block.file.Hash })
	if !block.isRestored || block.isRecovered || len(current.keys) == 0 || hasRecord {
		return true
	}
	err := p.storeReservation(ctx, block.file.blockID, current.keys, retryDelayStep)
	return err == nil || errors.Is(err, errHeightRefused)
}

// isHeightContested reports whether a server proves that the producer has signed or reserved another header at the height of id.
func (p *producer) isHeightContested(ctx context.Context, id blockID) bool {
	ctx, cancel := context.WithTimeout(ctx, reserveHeightTimeout)
	defer cancel()
	if _, err := p.fetcher.FindConflict(ctx, id.Height, id.Hash); err == nil {
		return true
	}
	records, _ := p.fetchRecords(ctx, id.Height, p.runtime.Network.CheckWitnessQuorum)
	return slices.ContainsFunc(records, func(record reservation.Record) bool { return record.Height == id.Height && record.Hash != id.Hash })
}

// waitForWritableQuorum returns nil once a witness quorum has a slot on disk for each delivered record of keys.
// A refusal counts too, because servers refuse no delivered record.
func (p *producer) waitForWritableQuorum(ctx context.Context, block *pendingBlock, keys []keyDigest) error {
	records := p.signRecords(block.file.blockID, receipt{keys: keys})
	if err := p.requestFromQuorum(ctx, p.runtime.Network.CheckWitnessQuorum, func(ctx context.Context, node roster.NodeID) error {
		_, err := reservation.StoreRecords(ctx, p.runtime.Mesh, node, records)
		return err
	}); err != nil {
		return newUnconfirmedError(block, err)
	}
	return nil
}

// storeDelivery returns nil once a witness quorum knows that the receipt of block may have been sent.
func (p *producer) storeDelivery(ctx context.Context, block *pendingBlock, delivered receipt) error {
	if !slices.Contains(delivered.ownDeliveryTimes, delivered.certifiedAt.UnixMilli()) {
		// Another disk may list certifiedAt as a failed delivery.
		delivered.certifiedAt = delivered.certifiedAt.Add(foreignDeliveryOffset)
	}
	records := p.signRecords(block.file.blockID, delivered)
	if err := p.storeRecords(ctx, records); err != nil {
		return newUnconfirmedError(block, err)
	}
	if err := p.deliveries.WriteRecords(records); err != nil {
		p.runtime.Logger.Warn("cannot write the local copy of a delivered record", "error", err)
	}
	return nil
}

// fetchRecords returns the servers' records from firstHeight on, and an error unless checkQuorum accepts those that answered.
func (p *producer) fetchRecords(ctx context.Context, firstHeight uint64, checkQuorum func(func(roster.NodeID) bool) error) ([]reservation.Record, error) {
	collector := reservation.NewCollector(p.runtime.Mesh, p.runtime.Network, firstHeight)
	err := p.requestFromQuorum(ctx, checkQuorum, collector.FetchRecords)
	return collector.ListRecords(), err
}

// requestFromQuorum returns nil once checkQuorum accepts the servers for which sendRequest has succeeded.
func (p *producer) requestFromQuorum(ctx context.Context, checkQuorum func(func(roster.NodeID) bool) error, sendRequest func(context.Context, roster.NodeID) error) error {
	network := p.runtime.Network
	answered := dispersal.Replication{
		Nodes: network.ListNodes(roster.RoleStorage, roster.RoleRelay), Preferred: network.ListNodes(roster.RoleStorage),
		StoreAt:      sendRequest,
		IsSufficient: func(answered roster.NodeSet) bool { return checkQuorum(answered.Has) == nil },
	}.Run(ctx)
	return checkQuorum(answered.Has)
}
