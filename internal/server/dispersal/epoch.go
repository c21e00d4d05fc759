package dispersal

import (
	"math"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/agreement"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// joinAgreement makes this server take part in the decision of the link that ends its epoch, and tells the runtime what the epoch holds.
func (r *Replica) joinAgreement(dataPaths ...string) (err error) {
	r.agreement, err = agreement.NewServer(r.runtime, agreement.Ledger{
		IsCurrent: r.syncer.IsCurrent, GetHighestHeight: r.getHighestHeight, GetHeightLimit: r.getHeightLimit,
	})
	if err != nil {
		return err
	}
	r.runtime.Epoch.GetRetention, r.runtime.Epoch.DataPaths = r.getRetention, dataPaths
	if r.runtime.Self.Role == roster.RoleStorage {
		r.runtime.Epoch.SubmitProposal = r.agreement.Submit
	}
	return nil
}

// getHighestHeight includes every height that this server has voted for, has witnessed or knows to be certified.
func (r *Replica) getHighestHeight() uint64 {
	highest := max(r.ledger.Head(), r.admission.CertifiedOffers.GetHighest().Header.Height)
	for _, record := range r.listReportedRecords(highest+1, math.MaxInt) {
		highest = max(highest, record.Header.Height)
	}
	return highest
}

func (r *Replica) getHeightLimit() uint64 {
	if head := r.ledger.Head(); head > 0 {
		return header.GetHeightLimit(r.runtime.Network, head, r.ledger.HeadAge())
	}
	return 0
}

func (r *Replica) getRetention() service.Retention {
	wasCaughtUp, head := r.GetUnsyncedHeight() == 0, r.ledger.Head()
	// A renewed block outlives the higher ones.
	hasBlocks := r.ledger.PrunedHeight() < head || slices.ContainsFunc(r.ledger.ListSummaries(1, head, math.MaxInt), ledger.Summary.IsCertifiedBlock)
	return service.Retention{HasBlocks: hasBlocks, IsCaughtUp: wasCaughtUp}
}

func (r *Replica) getEpochStatus() retrieval.EpochStatus {
	link, isDecided := r.agreement.GetSuccessor()
	return retrieval.EpochStatus{Successor: link, IsUndecided: !isDecided, LowestRetainedEpoch: r.runtime.GetLowestRetainedNetwork().Epoch}
}

// isAdmittedByEpoch reports whether blockHeader may still be certified in this epoch, or already is.
func (r *Replica) isAdmittedByEpoch(blockHeader header.Header) bool {
	if r.agreement.Admits(blockHeader.Height) {
		return true
	}
	record, _ := r.ledger.Get(blockHeader.Hash())
	return record.Certificate != nil
}

// reportStart closes the earlier epochs with a certified record of this one.
func (r *Replica) reportStart(record ledger.Record) {
	if record.Certificate != nil && r.runtime.Chain.GetProgress().StartedEpoch < r.runtime.Network.Epoch {
		r.startTask(func() { r.runtime.Chain.RecordStart(record.Header, record.Certificate) })
	}
}
