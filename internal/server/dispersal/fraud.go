package dispersal

import (
	"bytes"
	"errors"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

// fallbackDelayPerMiB is how long a fallback proof waits, by its size, for a node with the
// root list to find a smaller one. Every light node downloads whichever spreads first.
const fallbackDelayPerMiB = time.Second

func (r *Replica) isRejected(hash header.Hash) bool {
	record, _ := r.ledger.Get(hash)
	return record.Rejected
}

func (r *Replica) hasRejectionCertificate(hash header.Hash) bool {
	record, _ := r.ledger.Get(hash)
	return record.RejectionCertificate != nil
}

// announceFraud notifies every relay, because light nodes wait for them. Storage
// nodes learn of the proof from its finder or by gossip.
func (r *Replica) announceFraud(hash header.Hash, source origin) {
	storageCount := gossipFanout
	if source == originLocal {
		storageCount = len(r.peers.storage)
	}
	recipients := append(r.peers.sampleConnected(r.peers.relays, len(r.peers.relays)), r.peers.sampleConnected(r.peers.storage, storageCount)...)
	r.peers.sendControl(recipients, KindFraudNotice, EncodeHash(hash))
}

func (r *Replica) handleFraudRequest(from roster.NodeID, hash header.Hash) {
	proof, hasProof := r.ledger.GetFraudProof(hash)
	if record, found := r.ledger.Get(hash); found && hasProof {
		r.runtime.Mesh.Send(from, KindFraudProof, transport.PriorityHigh, encodeBlockPrefix(record.Header, 0), proof)
	}
}

func (r *Replica) handleFraudProof(from roster.NodeID, payload []byte) error {
	message, err := DecodeBlockMessage(payload)
	if err != nil {
		return err
	}
	if len(message.Body) == 0 {
		return errors.New("fraud proof is empty")
	}
	_, _, err = r.storeCandidate(candidate{record: ledger.Record{Header: message.Header}, fraudProof: message.Body, fromProducer: from == producerID})
	if errors.As(err, new(*RefusalError)) && from != producerID { // Other announcers' copies would be refused too.
		r.suspendFraudPull(message.Header.Hash())
	}
	return ignoreRefusal(err)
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

// reportFraud acts on a result of Decoder.Decode that shows an incorrect encoding, and ignores any other.
func (s *scheduler) reportFraud(decodeError error) {
	fraud, hasProof := errors.AsType[*square.FraudError](decodeError)
	if errors.Is(decodeError, square.ErrUnprovable) || hasProof && !square.IsCompactProofSize(len(fraud.Proof)) {
		s.replica.reportMisencoded(s.download.header)
		if !s.download.getProgress().isMisencoded {
			s.replica.startTask(func() {
				s.replica.saveMisencoded(s.download.header)
				s.replica.saveRowFile(s.download)
			})
		}
		s.download.updateState(func() { s.download.isMisencoded = true })
	}
	if hasProof {
		s.publishFraud(fraud)
	}
}

// sendMisencodedRow gives one relay a row of a mis-encoded block that no inventory lists. If all relays
// have missed or lost the block, that one pulls the other rows, and its requests for votes inform the rest.
func (r *Replica) sendMisencodedRow(d *download) {
	d.decoderMutex.RLock()
	defer d.decoderMutex.RUnlock()
	for rowIndex := 0; d.decoder != nil && rowIndex < d.geometry.Width(); rowIndex++ {
		if row, found := d.decoder.GetHalfRow(rowIndex); found {
			sendRows(r.runtime, r.peers.sampleConnected(r.peers.relays, 1), d.header, RowsRepair, [][]byte{row.Append(nil)})
			return
		}
	}
}

func (s *scheduler) publishFraud(fraud *square.FraudError) {
	r, rejected := s.replica, s.download.header
	if !fraud.IsFallback() {
		r.PublishFraud(rejected, fraud.Proof)
	} else if !s.hasFallbackProof {
		s.hasFallbackProof = true
		r.startTask(func() {
			if timing.Sleep(r.ctx, scaleByMiB(fallbackDelayPerMiB, len(fraud.Proof))) {
				r.PublishFraud(rejected, fraud.Proof)
			}
		})
	}
}

// PublishFraud verifies and stores a fraud proof, and announces it to every
// server. It does nothing if the header is already rejected.
func (r *Replica) PublishFraud(blockHeader header.Header, proof []byte) {
	r.publishCandidate(candidate{record: ledger.Record{Header: blockHeader}, fraudProof: proof})
}

// PublishRejectionCertificate verifies, stores and gossips a certificate. It does nothing if the header has one.
// A certificate only informs light nodes: no server stops downloading, serving or recovering a block because of it.
func (r *Replica) PublishRejectionCertificate(rejected header.Header, certificate header.RejectionCertificate) {
	r.publishCandidate(candidate{record: ledger.Record{Header: rejected, RejectionCertificate: certificate}})
}
