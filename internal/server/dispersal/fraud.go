package dispersal

import (
	"bytes"
	"errors"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/download"
	"github.com/baltra/dasnet/internal/server/peerset"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// announceFraud notifies every relay, because light nodes wait for them. Storage
// nodes learn of the proof by gossip, and from its finder if their votes can still replace it.
func (r *Replica) announceFraud(record ledger.Record, source admission.Origin) {
	hash, storageCount := record.Header.Hash(), peerset.GossipFanout
	if source == admission.OriginLocal && record.Certificate == nil {
		storageCount = len(r.peers.Storage)
	} else if source == admission.OriginLocal {
		// The relays ask the finder at the same time as its light nodes. Their copies bypass the pacer, so it must leave room for them.
		r.runtime.GetPacer().ReserveSustained(len(r.peers.Relays) * r.ledger.GetFraudProofSize(hash))
	}
	recipients := append(r.peers.SampleConnected(r.peers.Relays, len(r.peers.Relays)), r.peers.SampleConnected(r.peers.Storage, storageCount)...)
	r.peers.SendControl(recipients, dispersalproto.KindFraudNotice, dispersalproto.EncodeHash(hash))
}

func (r *Replica) handleFraudProof(from roster.NodeID, payload []byte) error {
	message, err := dispersalproto.DecodeBlockMessage(payload)
	if err != nil {
		return err
	}
	if len(message.Body) == 0 {
		return errors.New("fraud proof is empty")
	}
	_, _, err = r.storeCandidate(admission.Candidate{Record: ledger.Record{Header: message.Header}, FraudProof: message.Body, FromProducer: from.Role == roster.RoleProducer})
	if errors.As(err, new(*admission.RefusalError)) && from.Role != roster.RoleProducer { // Other announcers' copies would be refused too.
		r.fraudPulls.SuspendPull(message.Header.Hash())
	}
	return admission.IgnoreRefusal(err)
}

// reportRejection passes the facts in added that reject record to Events. proof is set if they include one.
func (r *Replica) reportRejection(record ledger.Record, added ledger.Flags, proof []byte) {
	if added.Has(ledger.FlagRejected) && r.events.OnFraud != nil {
		r.events.OnFraud(record, bytes.Clone(proof))
	}
	if added.Has(ledger.FlagRejected) && !square.IsCompactProofSize(len(proof)) {
		r.reportMisencoded(record.Header)
	}
	if added.Has(ledger.FlagRejectionCertified) && r.events.OnRejectionCertificate != nil {
		r.events.OnRejectionCertificate(record)
	}
}

func (r *Replica) reportMisencoded(rejected header.Header) {
	if r.events.OnMisencoded != nil {
		r.events.OnMisencoded(rejected)
	}
}

func (r *Replica) handleMisencoded(d *download.Download, isFirst bool) {
	if r.reportMisencoded(d.Header()); isFirst {
		r.fraudFiles.Save(d)
	}
}

// IsMisencoded is fraud.Files.IsMisencoded.
func (r *Replica) IsMisencoded(hash header.Hash) bool { return r.fraudFiles.IsMisencoded(hash) }

// PruneMisencoded is fraud.Files.PruneMisencoded.
func (r *Replica) PruneMisencoded() []header.Header { return r.fraudFiles.PruneMisencoded() }

func (r *Replica) publishDecodedFraud(rejected header.Header, found *square.FraudError) {
	if !found.IsFallback() {
		r.PublishFraud(rejected, found.Proof)
	} else if _, isScheduled := r.fallbackProofs.LoadOrStore(rejected.Hash(), nil); !isScheduled {
		r.startTask(func() {
			defer r.fallbackProofs.Delete(rejected.Hash())
			if timing.Sleep(r.ctx, budget.GetFallbackProofDelay(len(found.Proof))) {
				r.PublishFraud(rejected, found.Proof)
			}
		})
	}
}

// PublishFraud verifies and stores a fraud proof, and announces it to every
// server. It does nothing if the header is already rejected.
func (r *Replica) PublishFraud(blockHeader header.Header, proof []byte) {
	r.publishCandidate(admission.Candidate{Record: ledger.Record{Header: blockHeader}, FraudProof: proof})
}

// PublishRejectionCertificate verifies, stores and gossips a certificate. It does nothing if the header has one.
// A certificate only informs light nodes: no server stops downloading, serving or recovering a block because of it.
func (r *Replica) PublishRejectionCertificate(rejected header.Header, certificate header.RejectionCertificate) {
	r.publishCandidate(admission.Candidate{Record: ledger.Record{Header: rejected, RejectionCertificate: certificate}})
}

// AnnounceUnlisted tells peer of the evidence against the header of hash, if no inventory lists it.
func (r *Replica) AnnounceUnlisted(peer roster.NodeID, hash header.Hash) (isUnlisted bool) {
	if !r.ledger.IsUnlisted(hash) {
		return false
	}
	if record, _ := r.ledger.Get(hash); record.RejectionCertificate != nil {
		r.peers.SendControl([]roster.NodeID{peer}, dispersalproto.KindRecord, dispersalproto.EncodeRecord(record))
	} else {
		r.peers.SendControl([]roster.NodeID{peer}, dispersalproto.KindFraudNotice, dispersalproto.EncodeHash(hash))
	}
	return true
}
