package dispersal

import (
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// UseSquare calls use with the square of a recently verified block, and
// reports whether there was one. The square is valid during the call. Unless it
// is already in use, or a relay's newest, it is extended again first.
func (r *Replica) UseSquare(hash header.Hash, use func(*square.Square)) bool {
	return r.cache.useSquare(hash, use)
}

// acceptBlock takes ownership of the verified square of blockHeader, caches it
// and calls OnBlock.
func (r *Replica) acceptBlock(blockHeader header.Header, extended *square.Square, isHistorical bool) error {
	block := newCachedBlock(blockHeader, extended, isHistorical)
	r.cache.addBlock(block)
	r.downloads.cancelDownload(block.hash)
	return r.announceBlock(block)
}

// announceBlock records a newly cached block, calls OnBlock, and ends the first
// use of its square.
func (r *Replica) announceBlock(block *cachedBlock) error {
	defer r.cache.retainSquare(block)
	shardRoots := block.roots.ShardRoots()
	record, _, err := r.storeCandidate(candidate{record: ledger.Record{Header: block.header, ShardRoots: &shardRoots, Verified: true}, origin: originData})
	if err != nil {
		return err
	}
	r.reportBlock(record, block.extended)
	if !block.isHistorical {
		r.peers.sendGossip(block.hash, KindBlockNotice, EncodeHash(block.hash))
	}
	return nil
}

func (r *Replica) handleBlockNotice(from roster.NodeID, hash header.Hash) {
	if d := r.downloads.getDownload(hash); d != nil && from != producerID {
		d.addHolder(from)
	}
}

func (r *Replica) reportBlock(record ledger.Record, extended *square.Square) {
	if r.events.OnBlock != nil {
		r.events.OnBlock(record, extended)
	}
}

// PublishBlock disperses a recovered block again, as the producer would, and
// returns after OnBlock. The caller keeps ownership of extended.
func (r *Replica) PublishBlock(blockHeader header.Header, extended *square.Square) {
	if err := r.publishBlock(blockHeader, extended.AppendBlock(nil)); err != nil {
		r.runtime.Logger.Warn("block not published", "height", blockHeader.Height, "error", err)
	}
}

func (r *Replica) publishBlock(blockHeader header.Header, block []byte) error {
	if _, _, err := r.storeCandidate(candidate{record: ledger.Record{Header: blockHeader}, origin: originData}); err != nil {
		return err
	}
	extended, err := blockHeader.Commitment.Extend(block)
	if err != nil {
		return err
	}
	if hash := blockHeader.Hash(); r.cache.getBlock(hash) == nil {
		assignRows(r.runtime, selectForwarders(r.peers, nil), blockHeader, encodePushedRows(extended), RowsRepair)
	}
	return r.acceptBlock(blockHeader, extended, false)
}
