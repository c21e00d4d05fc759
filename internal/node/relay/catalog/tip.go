package catalog

import (
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// tipLifetime bounds how long a tip lists records that have been pruned.
const tipLifetime = time.Second

// tip caches the newest records, which every joining light node asks each of its relays about.
// It never lacks a fact that the ledger held when getTip was called. Its lists must not be modified.
type tip struct {
	sequence  uint64
	expiresAt time.Time
	// listSummaries starts at firstHeight, which is header.HeightWindow below the head.
	firstHeight   uint64
	listSummaries func() []ledger.Summary
	// listCertified covers the newest header.HeightWindow heights.
	listCertified func() []ledger.Record
}

func (c *Catalog) getTip() *tip {
	sequence, now := c.ledger.GetSequence(), time.Now()
	if cached := c.tip.Load(); cached != nil && cached.sequence == sequence && now.Before(cached.expiresAt) {
		return cached
	}
	head := c.ledger.JointHead()
	created := &tip{sequence: sequence, expiresAt: now.Add(tipLifetime), firstHeight: max(head, header.HeightWindow+1) - header.HeightWindow}
	created.listSummaries = sync.OnceValue(func() []ledger.Summary {
		return c.ledger.ListSummaries(created.firstHeight, header.MaxHeight, maxListedRecordCount)
	})
	created.listCertified = sync.OnceValue(func() []ledger.Record {
		return ListCertified(c.ledger, max(head, header.HeightWindow)-header.HeightWindow+1, head)
	})
	c.tip.Store(created)
	return created
}
