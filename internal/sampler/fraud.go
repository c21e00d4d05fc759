package sampler

import (
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// maxFraudNoticeCount bounds the notices of one connection that await a request. The oldest are dropped.
	maxFraudNoticeCount = 128
	// maxFraudRequestCount is the number of proofs requested from one relay at a time.
	maxFraudRequestCount = 6
)

// fraudState schedules the requests for the proofs that relays announce.
type fraudState struct {
	requestProofAt time.Time
	noticePosition int
}

func (s *Sampler) isHeaderRejected(hash header.Hash) bool {
	b := s.blocks[hash]
	return b != nil && b.isRejected()
}

func (s *Sampler) handleFraudNotice(c *connection, height uint64, hash header.Hash) {
	if s.needsFraudProof(height, hash) && !slices.Contains(c.fraudNotices, hash) {
		c.fraudNotices = append(c.fraudNotices[max(0, len(c.fraudNotices)+1-maxFraudNoticeCount):], hash)
	}
}

// requestFraudProofs asks one relay per answerTimeout, in rotation, so each false notice or withheld proof
// costs one turn. It runs in real time and needs no entry and no budget: nothing suspends it.
func (s *Sampler) requestFraudProofs() {
	if !s.hasPassed(s.requestProofAt) {
		return
	}
	for range s.connections {
		s.noticePosition = (s.noticePosition + 1) % len(s.connections)
		c := s.connections[s.noticePosition]
		c.fraudNotices = slices.DeleteFunc(c.fraudNotices, s.isHeaderRejected)
		if len(c.fraudNotices) == 0 {
			continue
		}
		remainingCount := max(0, len(c.fraudNotices)-maxFraudRequestCount)
		for _, hash := range slices.Backward(c.fraudNotices[remainingCount:]) {
			s.sendMessage(c, &lightproto.GetRecord{HeaderHash: hash})
		}
		c.fraudNotices = c.fraudNotices[:remainingCount]
		s.requestProofAt = s.now.Add(answerTimeout)
		return
	}
}

func (s *Sampler) handleFraud(fraud *lightproto.Fraud) error {
	hash, height := fraud.Header.Hash(), fraud.Header.Height
	if !s.needsFraudProof(height, hash) {
		return nil
	}
	b := s.blocks[hash]
	if b == nil {
		if err := fraud.Header.Verify(s.Network); err != nil {
			return err
		}
	}
	if err := square.VerifyFraudProof(fraud.Header.Commitment, fraud.Proof); err != nil {
		return fmt.Errorf("fraud proof at height %d: %w", height, err)
	}
	if b == nil {
		b = s.addBlock(hash, height)
	}
	if b.sampling == nil {
		b.sampling = &sampling{header: fraud.Header}
	}
	s.finishBlock(b, StatusRejected)
	return nil
}

func (s *Sampler) needsFraudProof(height uint64, hash header.Hash) bool {
	if b := s.blocks[hash]; b != nil {
		return !b.isRejected()
	}
	// The servers' limit follows the storage certificates, which a rejected block may have, so it may be ahead.
	return s.canAdmit(height, hash, 2*maxHeadersPerHeight) && height <= s.getHeightLimit()+header.HeightWindow
}
