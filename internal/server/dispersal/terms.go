package dispersal

import (
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/server/term"
)

func (r *Replica) serveTerms() (err error) {
	r.terms, err = term.NewServer(r.runtime, term.Ledger{
		IsCurrent: r.syncer.IsCurrent, GetHead: r.ledger.Head, ListHeaders: r.listReportedHeaders, OnWriteFailure: r.events.OnTermWriteFailure,
		GetGeneration: func() uint64 {
			generation, _ := r.ledger.GetGeneration()
			return generation
		},
	})
	return err
}

// PersistTerm is term.Server.PersistState.
func (r *Replica) PersistTerm() error { return r.terms.PersistState() }

func (r *Replica) listReportedHeaders(firstHeight uint64, limit int) (headers []term.ReportedHeader) {
	for _, record := range r.listReportedRecords(firstHeight, limit) {
		reported := term.ReportedHeader{Header: record.Header, MayHaveVotes: record.Verified}
		if record.Certificate != nil {
			reported.Age = max(r.ledger.GetAge(record), time.Second)
		}
		headers = append(headers, reported)
	}
	return headers
}

// IsAdmittedByTerm reports whether this server may cast a first vote for a header in its ledger, or witness it.
// The end of the epoch restricts it like a term. Neither stops the recovery of a block that was available.
func (r *Replica) IsAdmittedByTerm(blockHeader header.Header) bool {
	if r.terms.IsSealed() { // No allocation follows a seal, and the next epoch keeps exactly the certified blocks.
		record, _ := r.ledger.Get(blockHeader.Hash())
		return record.Certificate != nil || r.WasCertified(blockHeader.Hash())
	}
	return r.terms.Admits(blockHeader) && r.isAdmittedByEpoch(blockHeader) || r.WasCertified(blockHeader.Hash())
}

// fenceProducer refuses an uncertified header of a superseded producer process, or beyond the end of the epoch.
// The same header is admitted from any other source, so that it can be verified and rejected.
func (r *Replica) fenceProducer(c admission.Candidate) error {
	var reason string
	switch {
	case !c.FromProducer || c.Record.Certificate != nil:
		return nil
	case r.terms.IsSealed() && r.IsAdmittedByTerm(c.Record.Header): // The receipt of a certified block may still need witnesses.
		return nil
	case r.terms.CheckHeader(c.Record.Header) != nil:
		reason = "header_term"
	case !r.isAdmittedByEpoch(c.Record.Header):
		reason = "header_epoch"
	default:
		return nil
	}
	r.runtime.CountDrop(reason)
	return &admission.RefusalError{Height: c.Record.Header.Height, Reason: reason}
}
