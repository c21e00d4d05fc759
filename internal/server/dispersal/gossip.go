package dispersal

import (
	"bytes"
	"errors"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/peerset"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

// storeCandidate admits c, forwards its new facts and reports them to Events.
func (r *Replica) storeCandidate(c admission.Candidate) (ledger.Record, ledger.Flags, error) {
	if err := r.fenceProducer(c); err != nil {
		return ledger.Record{}, 0, err
	}
	r.readmitHeader(c)
	record, added, err := r.admission.Admit(c)
	if refusal, refused := errors.AsType[*admission.RefusalError](err); refused {
		r.runtime.CountDrop(refusal.Reason)
	} else if err != nil {
		r.runtime.CountDrop("invalid_record")
	}
	if added == 0 {
		return record, 0, err
	}
	r.forwardFacts(record, added, c.Origin)
	if added.Has(ledger.FlagJointCertified) {
		r.metrics.jointCertificates.Inc()
	}
	if added.Has(ledger.FlagCertified) {
		r.downloads.UpdateCredit()
		r.reportStart(record)
	}
	if added.Has(ledger.FlagRejected) {
		r.downloads.Cancel(record.Header.Hash())
		r.fraudPulls.CancelPull(record.Header.Hash())
	}
	if added.Has(ledger.FlagHeader|ledger.FlagShardRoots) && r.events.OnHeader != nil {
		r.events.OnHeader(record)
	}
	if added.Has(ledger.FlagCertified) && r.events.OnCertificate != nil {
		r.events.OnCertificate(record)
	}
	if added.Has(ledger.FlagJointCertified) && r.events.OnJointCertificate != nil {
		r.events.OnJointCertificate(record)
	}
	r.reportRejection(record, added, c.FraudProof)
	return record, added, nil
}

func (r *Replica) forwardFacts(record ledger.Record, added ledger.Flags, source admission.Origin) {
	if added.Has(ledger.FlagRejected) {
		r.announceFraud(record, source)
		return
	}
	if source == admission.OriginSync {
		return
	}
	if !added.Has(ledger.FlagShardRoots) && source != admission.OriginLocal {
		record.ShardRoots = nil
	}
	switch payload := dispersalproto.EncodeRecord(record); {
	case source == admission.OriginLocal && added.Has(ledger.FlagCertified):
		r.peers.SendControl(slices.Concat(r.peers.Producers, r.peers.Relays, r.peers.Storage), dispersalproto.KindRecord, payload)
	case source == admission.OriginLocal && added.Has(ledger.FlagHeader):
		r.peers.SendControl(r.peers.ListConnected(), dispersalproto.KindRecord, payload)
	case source == admission.OriginLocal && added.Has(ledger.FlagRejectionCertified): // Light nodes wait for every relay.
		r.peers.SendControl(slices.Concat(r.peers.Relays, r.peers.SampleConnected(r.peers.Storage, peerset.GossipFanout)), dispersalproto.KindRecord, payload)
	case added.Has(ledger.FlagRejectionCertified): // A rejection has a deadline.
		r.peers.SendControl(r.peers.SampleEachRole(peerset.GossipFanout), dispersalproto.KindRecord, payload)
	case added.Has(dispersalproto.TransferableFlags):
		r.peers.SendGossip(record.Header.Hash(), dispersalproto.KindRecord, payload)
	}
}

func (r *Replica) handleRecord(from roster.NodeID, payload []byte) error {
	announced, err := dispersalproto.DecodeRecord(payload)
	if err != nil {
		return err
	}
	record, added, err := r.storeCandidate(admission.Candidate{Record: announced, Origin: admission.OriginGossip, FromProducer: from.Role == roster.RoleProducer})
	isAttempt := from.Role == roster.RoleProducer && announced.Certificate == nil
	// Only a certificate returns the credit of other blocks, and these may never get one.
	if isAttempt && r.runtime.Self.Role == roster.RoleStorage && (err != nil || record.Verified || record.Rejected) {
		r.runtime.Mesh.Send(from, dispersalproto.KindBlockCredit, transport.PriorityHigh, dispersalproto.EncodeHash(announced.Header.Hash()))
	}
	if err != nil {
		return admission.IgnoreRefusal(err)
	}
	switch {
	case isAttempt && record.Certificate != nil: // The producer missed the certificate.
		r.runtime.Mesh.Send(from, dispersalproto.KindRecord, transport.PriorityHigh, dispersalproto.EncodeRecord(record))
	case isAttempt || added.Has(ledger.FlagHeader|ledger.FlagCertified) && !record.Verified:
		if d := r.downloads.Start(record); d != nil {
			d.ResetBackoff()
		}
	}
	return nil
}

// OfferHeader admits a header that arrived outside dispersal, such as a vote's. If
// it is new, every server learns it and tries to get the block. The error is a
// *RefusalError if the header exceeds a limit.
func (r *Replica) OfferHeader(blockHeader header.Header) error {
	return r.admitOffer(admission.Candidate{Record: ledger.Record{Header: blockHeader}, Origin: admission.OriginLocal})
}

func (r *Replica) admitOffer(c admission.Candidate) error {
	record, added, err := r.storeCandidate(c)
	if added != 0 {
		r.downloads.Start(record)
	}
	return err
}

// RestoreHeader adds the header of a block that an earlier run of this node
// verified and stored, so that peers which catch up from this node learn it.
func (r *Replica) RestoreHeader(blockHeader header.Header) {
	_, _, _ = r.ledger.Merge(ledger.Record{Header: blockHeader, Verified: true}, nil) // It fails only if pruned.
}

// PublishCertificate stores a known header's certificate, which the caller has
// verified, and sends it to the producer and every server. It does nothing if
// the header is already certified.
func (r *Replica) PublishCertificate(hash header.Hash, certificate header.Certificate) {
	record, found := r.ledger.Get(hash)
	if !found {
		r.runtime.CountDrop("certificate_without_header")
		return
	}
	r.publishCandidate(admission.Candidate{Record: ledger.Record{Header: record.Header, Certificate: bytes.Clone(certificate)}})
}

// PublishJointCertificate stores and gossips the joint certificate of a certified record,
// which the caller has verified. It does nothing if the header already has one.
func (r *Replica) PublishJointCertificate(record ledger.Record, joint header.Certificate) {
	record.JointCertificate = joint
	r.publishCandidate(admission.Candidate{Record: dispersalproto.SelectProvableFields(record)})
}

func (r *Replica) publishCandidate(c admission.Candidate) {
	c.Origin = admission.OriginLocal
	if _, _, err := r.storeCandidate(c); err != nil {
		r.runtime.Logger.Warn("record not published", "error", err)
	}
}
