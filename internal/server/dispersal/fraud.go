package dispersal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// fraudHedgeDelay is the wait before a proof is requested from twice as
	// many of the peers that announced it.
	fraudHedgeDelay = 200 * time.Millisecond
	// fallbackDelayPerMiB is how long a fallback proof waits, by its size, for a node with the
	// root list to find a smaller one. Every light node downloads whichever spreads first.
	fallbackDelayPerMiB = time.Second
	// maxFraudNoticesPerPeer bounds the table without letting one peer's false
	// notices displace those of another.
	maxFraudNoticesPerPeer = 32
)

// fraudPullTable tracks the announced fraud proofs that this node lacks.
type fraudPullTable struct {
	countDrop func(reason string)

	mutex        sync.Mutex
	announcers   map[header.Hash][]roster.NodeID // peers that were not asked yet
	noticeCounts map[roster.NodeID]int           // notices waiting or being requested
}

func newFraudPullTable(countDrop func(reason string)) *fraudPullTable {
	return &fraudPullTable{countDrop: countDrop, announcers: make(map[header.Hash][]roster.NodeID), noticeCounts: make(map[roster.NodeID]int)}
}

// addNotice reports whether the caller must start pulling the proof of hash.
func (t *fraudPullTable) addNotice(peer roster.NodeID, hash header.Hash) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	announcers, isPulling := t.announcers[hash]
	if slices.Contains(announcers, peer) {
		return false
	}
	if t.noticeCounts[peer] == maxFraudNoticesPerPeer {
		t.countDrop("fraud_notice_limit")
		return false
	}
	t.noticeCounts[peer]++
	t.announcers[hash] = slices.Insert(announcers, rand.IntN(len(announcers)+1), peer)
	return !isPulling
}

// takeAnnouncers releases the notices of the peers in previous, and removes and
// returns up to limit others. An empty result ends the pull.
func (t *fraudPullTable) takeAnnouncers(hash header.Hash, previous []roster.NodeID, limit int) []roster.NodeID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	announcers := t.announcers[hash]
	count := min(limit, len(announcers))
	t.announcers[hash] = announcers[count:]
	if count == 0 {
		previous = append(previous, announcers...)
		delete(t.announcers, hash)
	}
	for _, peer := range previous {
		t.noticeCounts[peer]--
	}
	return announcers[:count:count]
}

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

func (r *Replica) handleFraudNotice(from roster.NodeID, hash header.Hash) {
	if !r.isRejected(hash) && r.fraudPulls.addNotice(from, hash) {
		r.startTask(func() { r.pullFraudProof(hash) })
	}
}

func (r *Replica) pullFraudProof(hash header.Hash) {
	var asked []roster.NodeID
	for limit := 1; ; limit = 2 * len(asked) {
		if r.isRejected(hash) {
			limit = 0
		}
		asked = r.fraudPulls.takeAnnouncers(hash, asked, limit)
		r.peers.sendControl(asked, KindFraudRequest, EncodeHash(hash))
		if len(asked) == 0 || !timing.Sleep(r.ctx, fraudHedgeDelay) {
			return
		}
	}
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
		s.download.updateState(func() { s.download.isMisencoded = true })
	}
	if hasProof {
		s.publishFraud(fraud)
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
