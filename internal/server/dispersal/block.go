package dispersal

import (
	"errors"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/server/blockcache"
	"github.com/baltra/dasnet/internal/server/broadcast"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// UseSquare is blockcache.Cache.UseSquare.
func (r *Replica) UseSquare(hash header.Hash, use func(*square.Square)) bool {
	return r.cache.UseSquare(hash, use)
}

// SetUnsampledBytes is download.Table.SetUnsampledBytes.
func (r *Replica) SetUnsampledBytes(size int) { r.downloads.SetUnsampledBytes(size) }

// GetRecentBlock is blockcache.Cache.GetRecentBlock.
func (r *Replica) GetRecentBlock(hash header.Hash, sampleCount int) (blockcache.RecentBlock, bool) {
	return r.cache.GetRecentBlock(hash, sampleCount)
}

// acceptBlock takes ownership of the verified square of blockHeader, caches it
// and calls OnBlock.
func (r *Replica) acceptBlock(blockHeader header.Header, extended *square.Square, isHistorical bool) error {
	block := r.cache.AddBlock(blockHeader, extended, isHistorical)
	r.downloads.Cancel(block.Hash)
	return r.announceBlock(block)
}

// announceBlock records a newly cached block, calls OnBlock, and ends the first
// use of its square.
func (r *Replica) announceBlock(block *blockcache.Block) error {
	defer r.cache.RetainSquare(block)
	shardRoots := block.Roots.ShardRoots()
	record, _, err := r.storeCandidate(admission.Candidate{Record: ledger.Record{Header: block.Header, ShardRoots: &shardRoots, Verified: true}, Origin: admission.OriginData})
	if err != nil {
		return err
	}
	r.reportBlock(record, block.Square())
	if !block.IsHistorical {
		r.peers.SendGossip(block.Hash, dispersalproto.KindBlockNotice, dispersalproto.EncodeHash(block.Hash))
	}
	return nil
}

func (r *Replica) reportBlock(record ledger.Record, extended *square.Square) {
	if r.events.OnBlock != nil {
		r.events.OnBlock(record, extended)
	}
}

// PublishBlock disperses a recovered block again, as the producer would, and
// returns after OnBlock. The caller keeps ownership of extended.
func (r *Replica) PublishBlock(blockHeader header.Header, extended *square.Square) {
	if err := r.publishBlock(blockHeader, extended); err != nil {
		r.runtime.Logger.Warn("block not published", "height", blockHeader.Height, "error", err)
	}
}

func (r *Replica) publishBlock(blockHeader header.Header, rebuilt *square.Square) error {
	if rebuilt.Commitment() != blockHeader.Commitment {
		return errors.New("the square does not match the header's commitment")
	}
	if _, _, err := r.storeCandidate(admission.Candidate{Record: ledger.Record{Header: blockHeader}, Origin: admission.OriginData}); err != nil {
		return err
	}
	if r.cache.GetBlock(blockHeader.Hash()) == nil {
		broadcast.Republish(r.runtime, blockHeader, rebuilt)
	}
	extended, err := blockHeader.Commitment.Extend(rebuilt.AppendBlock(nil)) // The cache owns this copy.
	if err != nil {
		return err
	}
	return r.acceptBlock(blockHeader, extended, false)
}

// PushBlock is broadcast.PushBlock.
func (r *Replica) PushBlock(blockHeader header.Header, extended *square.Square, nodes []roster.NodeID) {
	broadcast.PushBlock(r.runtime, nodes, blockHeader, extended)
}
