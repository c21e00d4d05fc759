package upload

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

// A node offers at most MaxOfferCount headers per OfferInterval to one relay. Half are the newest, and half are random.
const MaxOfferCount, OfferInterval = 32, 10 * time.Second

const incarnationsKey, incarnationsVersion = "incarnations", 1

// offerSchedule decides which headers the node offers, so that recovery starts even if every server lost them.
// No status shows which headers an entry has between its oldest record and its head. But relays lose records
// only if they restart, so the node offers all of its headers whenever it cannot exclude that all signers of a block did.
type offerSchedule struct {
	// knownIncarnations holds the hints at which the node last queued all headers, or nil. They are stored once the queue is empty.
	knownIncarnations []onion.Incarnation
	needsSaving       bool
	queued            []*verdict.Block
	// offerAt is the earliest time of the next offers.
	offerAt time.Time
}

// LoadIncarnations ignores an unreadable or damaged value, after which the node offers all headers.
func (u *Uploader) LoadIncarnations() {
	value, _ := u.store.Get(incarnationsKey)
	reader := wire.NewCheckedReader(value)
	reader.ExpectVersion(incarnationsVersion)
	incarnations := make([]onion.Incarnation, len(u.Network.Relays))
	for index := range incarnations {
		incarnations[index] = onion.Incarnation(reader.ReadUint32())
	}
	if reader.Finish() == nil {
		u.knownIncarnations = incarnations
	}
}

func (u *Uploader) saveIncarnations() {
	value := []byte{incarnationsVersion}
	for _, incarnation := range u.knownIncarnations {
		value = binary.BigEndian.AppendUint32(value, uint32(incarnation))
	}
	u.store.Put(incarnationsKey, wire.AppendChecksum(value))
}

// haveRelaysRestarted reports whether a relay has restarted since knownIncarnations, and those that have restarted
// or are down may include all signers of a joint certificate. The others may never have received its header.
func (u *Uploader) haveRelaysRestarted() bool {
	if u.knownIncarnations == nil {
		return true
	}
	restartCount, downCount := 0, 0
	for relayIndex, incarnation := range u.failover.Incarnations() {
		if incarnation == 0 {
			downCount++
		} else if incarnation != u.knownIncarnations[relayIndex] {
			restartCount++
		}
	}
	return restartCount > 0 && restartCount+downCount >= u.Network.RelayQuorum()
}

// queueOffers queues the blocks with stored cells for which isLacking is true, newest first.
func (u *Uploader) queueOffers(isLacking func(*verdict.Block) bool) {
	for b := range u.blocks.All() {
		if b.HasStoredCells() && isLacking(b) {
			u.queued = append(u.queued, b)
		}
	}
	slices.SortFunc(u.queued, func(a, b *verdict.Block) int {
		return cmp.Or(cmp.Compare(b.Height, a.Height), slices.Compare(a.Hash[:], b.Hash[:]))
	})
	u.queued = slices.Compact(u.queued)
}

// HandleHints follows each Hints. isNewEntry is set for those that accept a subscription.
func (u *Uploader) HandleHints(isNewEntry bool) {
	entry, hasRestarted := u.connections.Entry(), u.haveRelaysRestarted()
	if hasRestarted {
		u.knownIncarnations, u.needsSaving = u.failover.Incarnations(), true
	} else if !isNewEntry {
		return
	}
	if isNewEntry || len(u.queued) == 0 {
		u.offerAt = u.Now
	}
	// Unlike a followed block, a requested one tells the entry what the user was interested in.
	u.queueOffers(func(b *verdict.Block) bool {
		return hasRestarted && !b.IsRequested || b.Height > entry.Head || b.Height < entry.OldestHeight
	})
	u.sendOffers(entry)
	// Every node asks, so the query does not show whether it holds a requested block.
	u.connections.SendMessage(entry, &lightproto.GetMissingHeights{})
}

// HandleRefusal offers the followed blocks above the head of a relay that has no time for the node yet, so that no recovery waits for admissions.
func (u *Uploader) HandleRefusal(c *connections.Connection, refusal *lightproto.Refusal) {
	if (refusal.Reason == lightproto.RefusalBusy || refusal.Reason == lightproto.RefusalNotReady) && u.HasPassed(u.offerAt) {
		u.queueOffers(func(b *verdict.Block) bool { return !b.IsRequested && b.Height > c.Head })
		u.sendOffers(c)
	}
}

// HandleMissingHeights queues the available blocks that the entry lacks between its oldest record and its head.
func (u *Uploader) HandleMissingHeights(ranges []onion.HeightRange) {
	if len(u.queued) == 0 {
		u.offerAt = u.Now
	}
	u.queueOffers(func(b *verdict.Block) bool {
		return b.IsAvailable() && slices.ContainsFunc(ranges, func(heights onion.HeightRange) bool { return heights.Contains(b.Height) })
	})
}

// Advance sends the offers that are due. It requires an entry.
func (u *Uploader) Advance() {
	if u.sendOffers(u.connections.Entry()); u.needsSaving && len(u.queued) == 0 {
		u.needsSaving = false
		u.saveIncarnations()
	}
}

// ScheduleTicks registers the uploader's deadline.
func (u *Uploader) ScheduleTicks() {
	if len(u.queued) > 0 {
		u.ScheduleTick(u.offerAt)
	}
}

func (u *Uploader) sendOffers(c *connections.Connection) {
	if len(u.queued) == 0 || !u.HasPassed(u.offerAt) {
		return
	}
	u.offerAt = u.AddJitter(OfferInterval)
	u.queued = slices.DeleteFunc(u.queued, func(b *verdict.Block) bool { return b.IsRejected() || u.blocks.Find(b.Hash) != b })
	for count := 0; count < MaxOfferCount && len(u.queued) > 0; count++ {
		index := 0
		if count >= MaxOfferCount/2 {
			index = u.Random.IntN(len(u.queued))
		}
		if record, err := u.store.ReadRecord(u.queued[index].Hash); err == nil {
			u.connections.SendMessage(c, &lightproto.Offer{Header: record.Header, Certificate: record.Certificate})
		}
		u.queued = slices.Delete(u.queued, index, index+1)
	}
}
