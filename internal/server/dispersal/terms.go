package dispersal

import (
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/term"
)

func (r *Replica) serveTerms() (err error) {
	r.terms, err = term.NewServer(r.runtime, term.Ledger{IsCurrent: r.isCurrent, GetHead: r.ledger.Head, ListHeaders: r.listReportedHeaders})
	r.admission.getTermHeight = func() uint64 { return r.terms.GetFirstHeight() }
	return err
}

func (r *Replica) listReportedHeaders(firstHeight uint64, limit int) (headers []term.ReportedHeader) {
	for _, record := range r.listReportedRecords(firstHeight, limit) {
		reported := term.ReportedHeader{Header: record.Header}
		if record.Certificate != nil {
			reported.Age = max(r.ledger.GetAge(record), time.Second)
		}
		headers = append(headers, reported)
	}
	return headers
}

// IsAdmittedByTerm reports whether this server may cast a first vote for a header in its ledger, or witness it.
// No term stops the recovery of a block that was available.
func (r *Replica) IsAdmittedByTerm(blockHeader header.Header) bool {
	return r.terms.Admits(blockHeader) || r.WasCertified(blockHeader.Hash())
}

// fenceProducer refuses an uncertified header of a superseded producer process. The same header is admitted
// from any other source, so that it can be verified and rejected.
func (r *Replica) fenceProducer(c candidate) error {
	if c.fromProducer && c.record.Certificate == nil && r.terms.CheckHeader(c.record.Header) != nil {
		r.runtime.CountDrop("header_term")
		return &RefusalError{Height: c.record.Header.Height, Reason: "header_term"}
	}
	return nil
}

// copyTerm reports whether this server has the term of peer, whose tip reported isCurrent.
func (c *catchUp) copyTerm(peer roster.NodeID, isCurrent bool) bool {
	return c.hasAnswered(peer) && !isCurrent || c.replica.terms.CopyState(c.ctx, peer, isCurrent) == nil
}
