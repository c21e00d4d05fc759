package blocklog

import (
	"cmp"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/term"
	"github.com/baltra/dasnet/internal/server/witness"
)

// AdoptKeys adds, as missing blocks, the unexpired keys that an election or a seal of network has learned and this disk lacks.
func (l *Log) AdoptKeys(network *roster.Network, outcome term.Outcome) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, reported := range outcome.Headers {
		// A block without a certificate may still get one, and its receipt may be sent up to the margin after that.
		lifetime := network.Retention
		if reported.Age > 0 {
			lifetime = GetMaxReceiptAge(network) + witness.GetReceiptMargin(network) - reported.Age
		}
		if signed := reported.Header; signed.KeyDigest != (header.KeyDigest{}) && lifetime > 0 && l.findLocked(GetID(signed)) == nil {
			block := newBlock(signed)
			block.WasCertified = reported.Age > 0
			_, signer := l.findSigner(block)
			block.isForeign = signer != roster.NodeID{Role: roster.RoleProducer, Index: int(signed.ProducerIndex)}
			l.insertMissingLocked(block, lifetime)
		}
	}
	l.adoptReservationsLocked(network, outcome.Reservations)
}

func (l *Log) insertMissingLocked(block *Block, lifetime time.Duration) {
	block.IsRestored, block.SignedAt, block.requiresKey, block.expiresAt = true, time.Now(), true, time.Now().Add(lifetime)
	l.insertLocked(block)
}

// adoptReservationsLocked adds the keys of headers of version 1. A sent receipt belongs only to the keys of its
// delivered reservations, and it takes its keys from every other block.
func (l *Log) adoptReservationsLocked(network *roster.Network, reservations []term.Reservation) {
	isSent, sentBlocks := map[header.Hash]bool{}, map[header.KeyDigest]header.Hash{}
	slices.SortFunc(reservations, func(left, right term.Reservation) int {
		return cmp.Or(cmp.Compare(left.Height, right.Height), right.Time.Compare(left.Time))
	})
	for _, reservation := range reservations {
		if reservation.IsDelivered {
			if isSent[reservation.Hash] = true; time.Since(reservation.Time) <= GetMaxReceiptAge(network) {
				sentBlocks[reservation.KeyDigest] = reservation.Hash
			}
		}
	}
	for _, reservation := range reservations {
		lifetime := network.Retention - time.Since(reservation.Time)
		if reservation.IsDelivered {
			lifetime = GetMaxReceiptAge(network) - time.Since(reservation.Time)
		}
		block := l.findLocked(ID{reservation.Height, reservation.Hash})
		if block != nil && reservation.IsDelivered {
			block.requiresKey = true
		}
		if reservation.IsDelivered != isSent[reservation.Hash] || lifetime <= 0 || reservation.KeyDigest == (header.KeyDigest{}) {
			continue
		}
		if block == nil {
			block = &Block{ID: ID{reservation.Height, reservation.Hash}, Epoch: network.Epoch, key: reservation.KeyDigest}
			l.insertMissingLocked(block, lifetime)
		}
		block.addKey(reservation.KeyDigest)
	}
	for _, block := range l.blocks {
		if block.Term == 0 && block.state != StateDelivered {
			block.keys = slices.DeleteFunc(slices.Clone(block.keys), func(key header.KeyDigest) bool {
				hash, found := sentBlocks[key]
				return found && hash != block.Hash
			})
		}
	}
}
