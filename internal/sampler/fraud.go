package sampler

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// forgerExclusion is how long a node that has other connections does not dial a relay that sent false evidence.
	forgerExclusion = time.Hour
	// Each connection may reject distantRejectionBurst headers beyond the limits on headers, and one more per minimum block interval.
	distantRejectionBurst = 4 * header.HeightWindow
	// noticesPerQueriedHeight exceeds the headers that a server stores for one height.
	noticesPerQueriedHeight = 2 * maxHeadersPerHeight
)

// fraudState is the part of fraud handling that belongs to no connection. docs/formats/fraud.md gives the rules.
type fraudState struct {
	// requestProofAt is the next time at which requestFraudProofs has work. It has passed if there is none.
	requestProofAt time.Time
	forgedAt       map[int]time.Time // By relay index.
}

func (s *Sampler) isForger(relayIndex int) bool {
	forgedAt, found := s.forgedAt[relayIndex]
	return found && s.now.Sub(forgedAt) < forgerExclusion
}

// handleFraudMessage returns an error if the message is unrequested or false. The caller then closes c.
func (s *Sampler) handleFraudMessage(c *connection, message lightproto.Message) (err error) {
	switch typed := message.(type) {
	case *lightproto.FraudNotice:
		if s.canReject(c, typed.Height, typed.HeaderHash) && c.proofs.addOffer(s.newOffer(c, typed)) && !s.chargeNotice(c) {
			// That proves no forgery, because a stall or an earlier query can also cause a burst of notices.
			return errors.New("fraud notices exceed the network's rate limits")
		}
	case *lightproto.FraudPart:
		err = c.proofs.addPart(s.now, typed.Data, func(fraud lightproto.Fraud) error { return s.handleFraud(c, fraud) })
	case *lightproto.Rejection:
		err = s.handleRejection(c, typed)
	}
	if err != nil {
		s.recordForgery(c)
	}
	return err
}

func (s *Sampler) recordForgery(c *connection) {
	if s.forgedAt == nil {
		s.forgedAt = map[int]time.Time{}
	}
	s.forgedAt[c.relayIndex] = s.now
}

// chargeNotice returns false if c has exhausted its quota. Greetings and answers to queries list old frauds, and are exempt.
func (s *Sampler) chargeNotice(c *connection) bool {
	if !c.isOpen() || c.proofs.exemptions.takeNotice(s.now) {
		return true
	}
	if c.proofs.noticeQuota == nil {
		interval := s.Network.MinBlockInterval / lightproto.NoticesPerInterval
		c.proofs.noticeQuota = rate.NewLimiter(rate.Every(interval), lightproto.NoticeBurst+2*s.Network.BurstBlockCount)
	}
	return c.proofs.noticeQuota.AllowN(s.now, 1)
}

func (s *Sampler) newOffer(c *connection, notice *lightproto.FraudNotice) proofOffer {
	offer := proofOffer{hash: notice.HeaderHash, proofSize: notice.ProofSize, noticedAt: s.now, isFromEntry: c == s.entry.connection}
	offer.isLeading = s.summarizeTransfers(offer.hash).count > 0 &&
		!slices.ContainsFunc(s.connections, func(other *connection) bool { return other.proofs.hasCurrentNotice(s.now, offer.hash) })
	return offer
}

// requestFraudProofs sends the requests that are due. It needs no entry and no budget, so nothing suspends it.
func (s *Sampler) requestFraudProofs() {
	s.requestProofAt = time.Time{}
	for _, c := range s.connections {
		request, dueAt := c.proofs.takeRequest(s.now, s.summarizeTransfers)
		if request != nil {
			s.sendMessage(c, request)
		}
		s.requestProofAt = selectEarlierTime(s.requestProofAt, dueAt)
	}
}

func (s *Sampler) summarizeTransfers(hash header.Hash) (summary transferSummary) {
	for _, c := range s.connections {
		summary.addTransfer(c.proofs.findTransfer(hash))
	}
	if s.hasEntry() && s.entry.proofs.findTransfer(hash) != nil && !s.hasPassed(s.lateUntil) {
		summary.entryLateness = min(latenessFactor*s.lateness, maxEntryLateness)
	}
	return summary
}

func (s *Sampler) handleFraud(c *connection, fraud lightproto.Fraud) error {
	hash, height := fraud.Header.Hash(), fraud.Header.Height
	if !s.canReject(c, height, hash) {
		c.proofs.cancelProof(hash)
		return nil
	}
	if err := fraud.Header.Verify(s.Network); err != nil {
		return err
	}
	if err := square.VerifyFraudProof(fraud.Header.Commitment, fraud.Proof); err != nil {
		return fmt.Errorf("fraud proof at height %d: %w", height, err)
	}
	s.rejectHeader(c, fraud.Header, EvidenceFraudProof)
	return nil
}

// handleRejection ignores a certificate if the same quorums have also certified the block. The node's own samples then decide.
func (s *Sampler) handleRejection(c *connection, rejection *lightproto.Rejection) error {
	hash, height := rejection.Header.Hash(), rejection.Header.Height
	if b := s.blocks[hash]; !s.canReject(c, height, hash) || (b != nil && b.isDecidedOrSampling()) {
		return nil
	}
	if err := rejection.Header.Verify(s.Network); err != nil {
		return err
	}
	if err := rejection.Certificate.Verify(s.Network, hash); err != nil {
		return fmt.Errorf("rejection at height %d: %w", height, err)
	}
	s.rejectHeader(c, rejection.Header, EvidenceCertificate)
	return nil
}

// rejectHeader is the only source of StatusRejected.
func (s *Sampler) rejectHeader(c *connection, rejected header.Header, verified Evidence) {
	hash := rejected.Hash()
	b := s.blocks[hash]
	if b == nil {
		if s.exceedsHeaderLimits(rejected.Height) {
			s.getDistantQuota(c).AllowN(s.now, 1)
		}
		b = s.addBlock(hash, rejected.Height)
	}
	if b.sampling == nil {
		b.sampling = &sampling{header: rejected}
	}
	b.isRejectionCertified = verified == EvidenceCertificate
	s.finishBlock(b, StatusRejected)
	s.cancelProof(hash)
}

func (s *Sampler) cancelProof(hash header.Hash) {
	for _, c := range s.connections {
		c.proofs.cancelProof(hash)
	}
}

// canReject reports whether the node answers for a header, has not rejected it, and has room for evidence from c.
func (s *Sampler) canReject(c *connection, height uint64, hash header.Hash) bool {
	if b := s.blocks[hash]; b != nil {
		return !b.isRejected()
	}
	// A pending skip does not count, because a node without an entry must still learn of frauds.
	isRelevant := (!s.isOnDemand && height >= s.firstHeight) || s.isDemanded(height, hash)
	return isRelevant && (!s.exceedsHeaderLimits(height) || s.getDistantQuota(c).TokensAt(s.now) >= 1)
}

// exceedsHeaderLimits reports whether a new rejected header of height is charged to its connection's quota.
func (s *Sampler) exceedsHeaderLimits(height uint64) bool {
	return s.isDistantHeight(height) || len(s.blocksByHeight[height]) >= 2*maxHeadersPerHeight
}

// isDistantHeight allows for the servers' limit, which follows the storage certificates and so may be ahead.
// Servers admit distant heights too if their head is older than the node knows.
func (s *Sampler) isDistantHeight(height uint64) bool {
	return height > s.getHeightLimit()+header.HeightWindow
}

func (s *Sampler) getDistantQuota(c *connection) *rate.Limiter {
	if c.distantQuota == nil {
		c.distantQuota = rate.NewLimiter(rate.Every(s.Network.MinBlockInterval), distantRejectionBurst)
	}
	return c.distantQuota
}
