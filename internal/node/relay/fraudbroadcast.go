package relay

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// A relay writes evidence to its subscribers within subscriberSpread, which paces their requests for the proof,
	// and to its other connections within the following standbySpread.
	subscriberSpread, standbySpread = 500 * time.Millisecond, time.Second
	// A relay with more standbys than maxStandbyWriteRate per second allows takes up to maxStandbySpread. Each light node
	// has 11 standbys, so these writes are most of the cost of a series of mis-encoded blocks, which then share them.
	maxStandbyWriteRate, maxStandbySpread = 2000, 4 * time.Second
	// It writes to at least minFraudWriteCount connections per fraudWriteInterval.
	minFraudWriteCount, fraudWriteInterval = 64, 50 * time.Millisecond
	// maxRecentEvidenceCount is the number of notices that a light node serves first on each connection.
	maxRecentEvidenceCount = 2 * header.HeightWindow
	// The delay between the repetitions of unlisted evidence on one link doubles within these bounds.
	minUnlistedRepeatDelay, maxUnlistedRepeatDelay = 2 * time.Second, time.Minute
)

// newEvidence returns the message that tells a light node of the rejection of a header, or nil if there is none.
// It prefers a compact proof to a certificate, and that to a large proof.
func (e *entry) newEvidence(summary ledger.Summary) lightproto.Message {
	proofSize := 0
	if summary.Flags.Has(ledger.FlagRejected) {
		proofSize = e.ledger.GetFraudProofSize(summary.Hash)
	}
	if hasCredibleRejection(summary.Flags) && !square.IsCompactProofSize(proofSize) {
		if record, _ := e.ledger.Get(summary.Hash); record.RejectionCertificate != nil {
			return &lightproto.Rejection{Header: record.Header, Certificate: record.RejectionCertificate}
		}
	}
	if proofSize == 0 {
		return nil
	}
	return &lightproto.FraudNotice{Height: summary.Height, HeaderHash: summary.Hash, ProofSize: proofSize}
}

// hasCredibleRejection reports whether flags include a rejection certificate that no other fact contradicts.
func hasCredibleRejection(flags ledger.Flags) bool {
	return flags.Has(ledger.FlagRejectionCertified) && !flags.Has(ledger.FlagVerified|ledger.FlagJointCertified)
}

// handleFraudProof reports whether the relay needs a certificate in place of a compact proof.
func (e *entry) handleFraudProof(record ledger.Record) (needsCertificate bool) {
	notice, isNotice := e.newEvidence(record.Summarize()).(*lightproto.FraudNotice)
	switch {
	case !isNotice:
	case !e.isProofCostly(record.Summarize(), min(notice.ProofSize, square.MaxCompactProofSize)):
		e.broadcastNotice(notice)
	case square.IsCompactProofSize(notice.ProofSize):
		go e.broadcastUnlessCertified(notice, certificateTimeout)
		return true
	default:
		go e.broadcastUnlessCertified(notice, largeProofCertificateTimeout)
	}
	return false
}

func (e *entry) handleRejectionCertificate(record ledger.Record) {
	if hasCredibleRejection(record.Flags()) {
		e.broadcastEvidence(newBlockKey(record.Header), &lightproto.Rejection{Header: record.Header, Certificate: record.RejectionCertificate})
	}
}

// queueEvidence reports whether there is evidence against the header, which it then queues for c.
func (e *entry) queueEvidence(c *client, summary ledger.Summary) bool {
	evidence := e.newEvidence(summary)
	if evidence != nil {
		c.outbox.enqueue(encodeMessage(evidence))
	}
	return evidence != nil
}

// loadRecentEvidence returns the latest broadcasts of earlier runs that no list by height contains.
func loadRecentEvidence(records *ledger.Ledger) (keys []blockKey) {
	for _, summary := range records.ListNewestUnlisted(maxRecentEvidenceCount) {
		keys = append(keys, blockKey{height: summary.Height, hash: summary.Hash})
	}
	return keys
}

func (e *entry) listRecentEvidence() []blockKey {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Clone(e.recentEvidence)
}

// repeatUnlistedEvidence gives a newly linked relay the recent rejections that anti-entropy omits. It does not block.
// It repeats them while the link lasts, because the peer's rate limits admit only some at a time.
func (e *entry) repeatUnlistedEvidence(peer roster.NodeID, isConnected bool) {
	if peer.Role != roster.RoleRelay {
		return
	}
	changeCount := &e.linkChangeCounts[peer.Index]
	if initialCount := changeCount.Add(1); isConnected {
		go func() {
			delay := minUnlistedRepeatDelay
			for changeCount.Load() == initialCount && e.announceUnlistedEvidence(peer) && timing.Sleep(e.sessionContext, delay) {
				delay = min(2*delay, maxUnlistedRepeatDelay)
			}
		}()
	}
}

func (e *entry) announceUnlistedEvidence(peer roster.NodeID) (hasUnlisted bool) {
	for _, evidence := range e.listRecentEvidence() {
		hasUnlisted = e.replica.AnnounceUnlisted(peer, evidence.hash) || hasUnlisted
	}
	return hasUnlisted
}

// queueRecentEvidence queues the latest broadcasts from firstHeight on whose headers are not in listed.
func (e *entry) queueRecentEvidence(c *client, firstHeight uint64, listed []ledger.Summary) {
	for _, evidence := range e.listRecentEvidence() {
		if evidence.height < firstHeight || slices.ContainsFunc(listed, func(s ledger.Summary) bool { return s.Hash == evidence.hash }) {
			continue
		}
		if record, found := e.ledger.Get(evidence.hash); found {
			e.queueEvidence(c, record.Summarize())
		}
	}
}

// broadcastNotice delays a notice for which light nodes would close their connections.
func (e *entry) broadcastNotice(notice *lightproto.FraudNotice) {
	key := blockKey{height: notice.Height, hash: notice.HeaderHash}
	if e.fraudNoticeQuota.Allow() {
		e.broadcastEvidence(key, notice)
		return
	}
	go func() {
		if e.fraudNoticeQuota.Wait(e.sessionContext) == nil {
			e.broadcastEvidence(key, notice)
		}
	}()
}

// broadcastEvidence sends evidence on every connection. Neither the relay's load nor other headers
// postpone it. The message is queued at once, so it joins any write that is already scheduled.
func (e *entry) broadcastEvidence(key blockKey, evidence lightproto.Message) {
	message := encodeSharedMessage(evidence)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.recentEvidence = append(e.recentEvidence[max(0, len(e.recentEvidence)+1-maxRecentEvidenceCount):], key)
	var subscribed, standby []*outbox
	standbyCount := 0
	for c := range e.clients {
		c.outbox.enqueue(message)
		if c.subscriber != nil {
			subscribed = append(subscribed, &c.outbox)
		} else if standbyCount++; !c.outbox.isFlushScheduled.Swap(true) {
			standby = append(standby, &c.outbox)
		}
	}
	go func() {
		e.spreadWrites(subscribed, subscriberSpread)
		spread := min(max(standbySpread, time.Duration(standbyCount)*time.Second/maxStandbyWriteRate), maxStandbySpread)
		// The writes that are already scheduled come first, so that together they keep the rate.
		delay := spread * time.Duration(standbyCount-len(standby)) / time.Duration(max(standbyCount, maxStandbyWriteRate))
		if delay == 0 || timing.Sleep(e.sessionContext, delay) {
			e.spreadWrites(standby, max(spread-delay, fraudWriteInterval))
		}
	}()
}

// spreadWrites flushes outboxes at an even rate within maxDuration. A late step does not delay the later ones.
func (e *entry) spreadWrites(outboxes []*outbox, maxDuration time.Duration) {
	stepAt := time.Now()
	for group := range slices.Chunk(outboxes, max(minFraudWriteCount, 1+len(outboxes)/int(maxDuration/fraudWriteInterval))) {
		for _, o := range group {
			o.isFlushScheduled.Store(false)
			o.startFlush()
		}
		stepAt = stepAt.Add(fraudWriteInterval)
		if delay := time.Until(stepAt); delay > 0 && !timing.Sleep(e.sessionContext, delay) {
			return
		}
	}
}
