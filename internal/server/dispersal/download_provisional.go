package dispersal

import (
	"errors"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
)

// errHeaderNotStored ends the provisional download of a valid block.
var errHeaderNotStored = errors.New("the ledger has no record of the decoded block")

// startProvisionalDownload collects a block whose header was refused with admissionError because its height is full.
// Otherwise a few other headers would keep a mis-encoded block from being rejected. The ledger gets the header only with
// a fraud proof or a certificate, which have their own slots. It returns nil for any other error, and over its rate limit.
func (r *Replica) startProvisionalDownload(blockHeader header.Header, admissionError error) (*download, error) {
	refusal, isRefused := errors.AsType[*RefusalError](admissionError)
	if !isRefused || refusal.Reason != "header_count_limit" || r.downloads.provisionalTokens.Tokens() < 1 {
		return nil, ignoreRefusal(admissionError)
	}
	if err := blockHeader.Verify(r.runtime.Network); err != nil {
		return nil, err
	}
	return r.startDownloadWith(blockHeader, func(d *download) {
		d.isProvisional = true
		r.downloads.provisionalTokens.Allow()
	}), nil
}

// canContinueWithoutRecord keeps a mis-encoded block for as long as a record would, because servers that return need its rows to vote.
func (r *Replica) canContinueWithoutRecord(state progress) bool {
	idleTime := time.Since(state.lastData)
	return state.isProvisional && (idleTime <= decoderIdleTimeout || state.isMisencoded && idleTime <= r.runtime.Network.Retention)
}

// lacksRecord reports whether d is still provisional.
func (r *Replica) lacksRecord(d *download) bool {
	if !d.getProgress().isProvisional {
		return false
	}
	_, found := r.ledger.Get(d.hash)
	return !found
}

// HasProvisionalDownload reports whether this node collects the block of hash although the ledger refused its header.
func (r *Replica) HasProvisionalDownload(hash header.Hash) bool {
	d := r.downloads.getDownload(hash)
	return d != nil && d.getProgress().isProvisional
}
