package dispersal

import (
	"context"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/download"
	"github.com/baltra/dasnet/internal/server/headersync"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// downloadedHeightCount is the number of newest certified heights whose
// blocks are downloaded when anti-entropy finds them.
const downloadedHeightCount = 2

func (r *Replica) newSyncer() *headersync.Syncer {
	return headersync.New(headersync.Config{
		Runtime: r.runtime, Tasks: r.tasks, Peers: r.peers, Ledger: r.ledger, Admission: r.admission,
		StoreCandidate: func(candidate admission.Candidate) error {
			_, _, err := r.storeCandidate(candidate)
			return err
		},
		OnSummary: r.reconcileSummary,
		CopyTerm: func(ctx context.Context, peer roster.NodeID, isCurrent bool) error {
			if err := r.terms.CopyState(ctx, peer, isCurrent); err != nil {
				return err
			}
			return r.agreement.CopyState(ctx, peer, isCurrent)
		},
		OnReady: func() { SaveRosterDigest(r.runtime) },
	})
}

// reconcileSummary fetches a missing fraud proof, and downloads a block that is
// among the newest or still needs a certificate.
func (r *Replica) reconcileSummary(peer roster.NodeID, summary ledger.Summary, head uint64) {
	record, found := r.ledger.Get(summary.Hash)
	if summary.Flags.Has(ledger.FlagRejected) && !r.ledger.IsPruned(summary.Height, summary.Hash) {
		r.fraudPulls.HandleNotice(peer, summary.Hash)
		return
	}
	if !found || record.Verified {
		return
	}
	d, isMissed := r.downloads.Get(summary.Hash), false
	isNewest := record.Certificate != nil && record.Header.Height+downloadedHeightCount > head
	if d == nil && (isNewest || record.Certificate == nil && r.downloads.Count() < download.MaxCount/2) {
		d, isMissed = r.downloads.Start(record), true
	}
	if d != nil && summary.Flags.Has(ledger.FlagVerified) {
		if d.AddHolder(peer); isMissed {
			d.MarkMissed()
		}
	}
}

func (r *Replica) serveRecords(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
	hashes, err := dispersalproto.DecodeHashList(payload)
	if err != nil {
		return nil, err
	}
	var records []ledger.Record
	for _, hash := range hashes {
		if record, found := r.ledger.Get(hash); found {
			records = append(records, dispersalproto.SelectProvableFields(record))
		} else if d := r.downloads.Get(hash); d != nil && d.IsMisencoded() {
			records = append(records, ledger.Record{Header: d.Header()}) // A peer needs it for its rejection vote.
		}
	}
	return wire.AppendList(nil, records, ledger.Record.Append), nil
}

// IsAboveHeightLimit is admission.Controller.IsAboveHeightLimit.
func (r *Replica) IsAboveHeightLimit(height uint64) bool {
	return r.admission.IsAboveHeightLimit(height)
}

func (r *Replica) listReportedRecords(firstHeight uint64, limit int) []ledger.Record {
	return r.admission.ListReportedRecords(firstHeight, limit, r.events.HasSigned)
}
