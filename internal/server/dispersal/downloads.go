package dispersal

import (
	"context"
	"errors"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/download"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// provisionalRate bounds the new provisional downloads per second.
const provisionalRate = 1

func (r *Replica) newDownloadTable() *download.Table {
	return download.NewTable(download.Config{
		Runtime: r.runtime, Tasks: r.tasks, Peers: r.peers, Ledger: r.ledger, Cache: r.cache, Limiter: r.admission.Blocks,
		Events: download.Events{
			AdmitPush:     r.admitPush,
			HasShards:     func(blockHeader header.Header) bool { return r.source.GetHeldShards(blockHeader) != 0 },
			OnBlock:       r.announceBlock,
			OnFraud:       r.publishDecodedFraud,
			OnMisencoded:  r.handleMisencoded,
			OnUnavailable: r.handleUnavailable,
		},
	})
}

// admitPush stores the header of pushed data and starts its download.
func (r *Replica) admitPush(from roster.NodeID, prefix dispersalproto.BlockPrefix) (*download.Download, error) {
	record, _, err := r.storeCandidate(admission.Candidate{Record: ledger.Record{Header: prefix.Header}, Origin: admission.OriginData, FromProducer: from.Role == roster.RoleProducer})
	switch {
	case err != nil:
		return r.startProvisionalDownload(prefix.Header, err)
	case record.Verified && record.Certificate != nil && prefix.Flags&dispersalproto.RowsRepair == 0:
		return nil, nil
	}
	return r.downloads.Start(record), nil
}

// startProvisionalDownload collects a block whose header was refused with admissionError because its height is full.
// Otherwise a few other headers would keep a mis-encoded block from being rejected. The ledger gets the header only with
// a fraud proof or a certificate, which have their own slots. It returns nil for any other error, and over its rate limit.
func (r *Replica) startProvisionalDownload(blockHeader header.Header, admissionError error) (*download.Download, error) {
	refusal, isRefused := errors.AsType[*admission.RefusalError](admissionError)
	if !isRefused || refusal.Reason != "header_count_limit" || r.provisionalTokens.Tokens() < 1 {
		return nil, admission.IgnoreRefusal(admissionError)
	}
	if err := blockHeader.Verify(r.runtime.Network); err != nil {
		return nil, err
	}
	d, isNew := r.downloads.StartProvisional(blockHeader)
	if isNew {
		r.provisionalTokens.Allow()
	}
	return d, nil
}

// HasProvisionalDownload reports whether this node collects the block of hash although the ledger refused its header.
func (r *Replica) HasProvisionalDownload(hash header.Hash) bool {
	d := r.downloads.Get(hash)
	return d != nil && d.IsProvisional()
}

// IsOverRateLimit is blocklimit.Limiter.IsOverRateLimit.
func (r *Replica) IsOverRateLimit(hash header.Hash) bool {
	return r.admission.Blocks.IsOverRateLimit(hash)
}

// handleUnavailable tries the shards on the peers' disks before it reports that the block is unavailable.
func (r *Replica) handleUnavailable(ctx context.Context, record ledger.Record, hasStoredShards bool) {
	if !hasStoredShards {
		r.reportUnavailable(record)
		return
	}
	call := r.startBlockFetch(record.Header)
	r.startTask(func() {
		if r.waitForFetch(ctx, call) != nil && ctx.Err() == nil {
			r.reportUnavailable(record)
		}
	})
}
