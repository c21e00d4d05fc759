package sampler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/lightproto"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// recoveryCallLifetime is how long cells wait for a circuit, and how long a repeated call is ignored.
	recoveryCallLifetime = 8 * time.Second
	maxRecoveryCallCount = 32
	// maxOfferCount bounds the headers offered on one connection. Half are the newest, and half are random.
	maxOfferCount = 32
)

type recoveryCall struct {
	cells    map[int]square.ProvenCell // Not uploaded yet, by shard index.
	deadline time.Time
}

func (s *Sampler) handleRecoveryCall(hash header.Hash) {
	b := s.blocks[hash]
	if b == nil || b.storedCellCount <= 0 || s.recoveryCalls[hash] != nil || len(s.recoveryCalls) >= maxRecoveryCallCount {
		return
	}
	call := &recoveryCall{deadline: s.now.Add(recoveryCallLifetime)}
	s.recoveryCalls[hash] = call
	record, err := s.readRecord(getBlockKey(hash))
	if err == nil {
		call.cells, err = record.ProveCells(func(shardIndex int) int { return s.Secret.DeriveCellIndex(record.Header, shardIndex) })
	}
	if err != nil {
		s.Logger.Warn("cannot read retained cells", "height", b.height, "error", err)
	}
}

// uploadCalledCells sends each cell through its own shard's circuit, so that no exit links two of them.
func (s *Sampler) uploadCalledCells() {
	for hash, call := range s.recoveryCalls {
		for shardIndex, cell := range call.cells {
			if c := s.findSubscription(shardIndex); c != nil && c.uploadCount < math.MaxUint16 {
				c.uploadCount++
				s.sendMessage(s.primary, &lightproto.Upload{CircuitID: c.id, Packet: c.keys.SealUpload(c.uploadCount, cell.Append(hash[:]))})
				delete(call.cells, shardIndex)
			}
		}
		if s.isDue(call.deadline) {
			delete(s.recoveryCalls, hash)
		}
	}
}

// offerHeaders gives an entry headers that it lacks, so that recovery starts even if every server lost them.
func (s *Sampler) offerHeaders(c *connection) {
	var lacking []*block
	for _, b := range s.blocks {
		if b.storedCellCount > 0 && b.status != StatusRejected && (b.height > c.hello.Head || b.height < c.hello.Oldest) {
			lacking = append(lacking, b)
		}
	}
	slices.SortFunc(lacking, func(a, b *block) int { return cmp.Compare(b.height, a.height) })
	older := lacking[min(len(lacking), maxOfferCount/2):]
	s.Random.Shuffle(len(older), func(i, j int) { older[i], older[j] = older[j], older[i] })
	for _, b := range lacking[:min(len(lacking), maxOfferCount)] {
		if record, err := s.readRecord(getBlockKey(b.hash)); err == nil {
			s.sendMessage(c, &lightproto.Offer{Header: record.Header})
		}
	}
}
