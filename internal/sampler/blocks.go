package sampler

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// maxHeadersPerHeight bounds the uncertified headers of a height. Rejected and certified ones each get as many more slots.
	maxHeadersPerHeight = 8
	// maxCertifiedPerHeight, which servers enforce too, bounds the pairings that colluding storage nodes can cause.
	maxCertifiedPerHeight = 4
	// maxPendingCount bounds the blocks whose shard roots and samples are in memory.
	maxPendingCount = 512
	// reportDelay is how long a block is sampled before it is reported as unknown.
	reportDelay = 2 * time.Second

	allShards = 1<<square.ShardCount - 1
)

type blockTable struct {
	blocks         map[header.Hash]*block
	blocksByHeight map[uint64][]*block
	// pending holds the blocks that are being sampled, in ascending order of height.
	pending         []*block
	highestRejected uint64
}

// block is what a node remembers of a header during its retention window.
type block struct {
	hash             header.Hash
	height           uint64
	firstSeen        time.Time // From the wall clock.
	status           Status
	isFirstAvailable bool
	storedCellCount  int // -1 until a record is stored.
	// sampling is nil once the status is final, and until a stored block is announced again.
	*sampling
}

type sampling struct {
	header      header.Header
	shardRoots  *square.ShardRoots
	isCertified bool
	startedAt   time.Time
	sampleSources
	// samples holds the verified samples that rank highest for retention.
	samples        [square.ShardCount][]byte
	storedShards   uint32 // The value of verifiedShards at the last write.
	reportedReason string
	retryState
}

func (b *block) isAwaitingSamples() bool { return b.sampling != nil && b.isCertified }

func (s *Sampler) handleAnnouncement(announcement *lightproto.Announcement) error {
	hash, height := announcement.Header.Hash(), announcement.Header.Height
	b := s.blocks[hash]
	if b != nil && (b.sampling != nil || b.status != StatusUnknown) {
		return s.handleCertificate(&lightproto.Certificate{HeaderHash: hash, Certificate: announcement.Certificate})
	}
	isCertified, headerLimit := len(announcement.Certificate) > 0, maxHeadersPerHeight
	if isCertified {
		headerLimit *= 3
	}
	if (b == nil && !s.canAdmit(height, headerLimit)) || (isCertified && !s.canCertify(height)) {
		return nil
	}
	if err := announcement.Header.Verify(s.Network); err != nil {
		return err
	}
	if announcement.ShardRoots.ComputeRowRoot() != announcement.Header.Commitment.RowRoot {
		return fmt.Errorf("shard roots at height %d do not match the header", height)
	}
	if isCertified {
		if err := announcement.Certificate.Verify(s.Network, hash); err != nil {
			return err
		}
	}
	if b == nil {
		b = s.addBlock(hash, height)
	}
	s.startSampling(b, announcement)
	if isCertified {
		s.markCertified(b)
	}
	return nil
}

func (s *Sampler) handleCertificate(message *lightproto.Certificate) error {
	b := s.blocks[message.HeaderHash]
	if b == nil || b.sampling == nil || b.isCertified || len(message.Certificate) == 0 || !s.canCertify(b.height) {
		return nil
	}
	if err := message.Certificate.Verify(s.Network, b.hash); err != nil {
		return err
	}
	s.markCertified(b)
	return nil
}

func (s *Sampler) handleFraud(fraud *lightproto.Fraud) error {
	hash, height := fraud.Header.Hash(), fraud.Header.Height
	b := s.blocks[hash]
	if (b == nil && !s.canAdmit(height, 2*maxHeadersPerHeight)) || (b != nil && b.status == StatusRejected) {
		return nil
	}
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
	s.highestRejected = max(s.highestRejected, height)
	s.scheduleRenewal(renewalDelay)
	s.settledHead, s.stalledAt = 0, s.now.Add(stallTimeout)
	return nil
}

// canAdmit bounds the memory and the work that a producer can cause. The attested head
// lets a node catch up whose own head is old although it arrived recently.
func (s *Sampler) canAdmit(height uint64, headerLimit int) bool {
	// The relays' head may be a rejected block, whose certificate they omit up to HeightWindow above a verified one.
	omittedCount := min(max(s.highestRejected, s.head)-s.head, header.HeightWindow)
	heightLimit := max(header.GetHeightLimit(s.Network, s.head, s.WallClock().Sub(s.headFirstSeen).Abs())+omittedCount, s.attestedHead+header.HeightWindow)
	return height >= s.firstHeight && len(s.blocksByHeight[height]) < headerLimit && height <= heightLimit
}

func (s *Sampler) canCertify(height uint64) bool {
	certifiedCount := 0
	for _, b := range s.blocksByHeight[height] {
		if b.status == StatusAvailable || b.isAwaitingSamples() {
			certifiedCount++
		}
	}
	return certifiedCount < maxCertifiedPerHeight
}

func (s *Sampler) addBlock(hash header.Hash, height uint64) *block {
	// Round(0) drops the monotonic reading, which stops while a phone sleeps.
	b := &block{hash: hash, height: height, firstSeen: s.WallClock().Round(0), storedCellCount: -1}
	s.blocks[hash], s.blocksByHeight[height] = b, append(s.blocksByHeight[height], b)
	return b
}

func (s *Sampler) removeBlock(b *block) {
	s.stopSampling(b)
	delete(s.blocks, b.hash)
	if s.blocksByHeight[b.height] = removeElement(s.blocksByHeight[b.height], b); len(s.blocksByHeight[b.height]) == 0 {
		delete(s.blocksByHeight, b.height)
	}
	if b.storedCellCount >= 0 {
		s.output.Writes = append(s.output.Writes, Write{Key: getBlockKey(b.hash)})
	}
}

func (s *Sampler) startSampling(b *block, announcement *lightproto.Announcement) {
	if len(s.pending) >= maxPendingCount {
		s.evictPendingBlock()
	}
	b.sampling = &sampling{header: announcement.Header, shardRoots: &announcement.ShardRoots, startedAt: s.now}
	s.pending = slices.Insert(s.pending, s.findPending(b.height), b)
}

// evictPendingBlock forgets an uncertified block. Without one, it suspends the lowest block until a query announces it again.
func (s *Sampler) evictPendingBlock() {
	if index := slices.IndexFunc(s.pending, func(b *block) bool { return !b.isCertified }); index >= 0 {
		s.removeBlock(s.pending[index])
		return
	}
	s.storeBlock(s.pending[0])
	s.stopSampling(s.pending[0])
}

func (s *Sampler) stopSampling(b *block) {
	b.sampling, s.pending = nil, removeElement(s.pending, b)
}

// findPending returns the index of the first pending block at or above height.
func (s *Sampler) findPending(height uint64) int {
	index, _ := slices.BinarySearchFunc(s.pending, height, func(b *block, height uint64) int { return cmp.Compare(b.height, height) })
	return index
}

func (s *Sampler) markCertified(b *block) {
	b.isCertified, b.startedAt = true, s.now
	s.advanceHead(b)
	s.extendRetryTimeout(b)
	s.decideVerdict(b)
}

// decideVerdict is the only source of StatusAvailable.
func (s *Sampler) decideVerdict(b *block) {
	if b.isCertified && b.verifiedShards == allShards && len(b.distinctExits) >= s.Network.RequiredExitCount() {
		for _, retry := range b.answeredRetries {
			s.replaceFailedCircuits(retry, b.height)
		}
		s.observeAvailable(b)
		s.shortenRetryTimeouts(b)
		s.finishBlock(b, StatusAvailable)
	}
}

func (s *Sampler) finishBlock(b *block, status Status) {
	b.isFirstAvailable = status == StatusAvailable && s.GetVerdict(b.height).Status != StatusAvailable
	b.status = status
	s.output.Verdicts = append(s.output.Verdicts, s.newVerdict(b))
	s.storeBlock(b)
	s.stopSampling(b)
	s.closeHeight(b.height)
}

// reportOverdueBlocks reports, and stores the cells of, the blocks whose verdict is late.
func (s *Sampler) reportOverdueBlocks() {
	for _, b := range s.pending {
		if !s.isDue(b.startedAt.Add(reportDelay)) {
			continue
		}
		s.storeBlock(b)
		if verdict := s.newVerdict(b); verdict.Reason != b.reportedReason && s.primary != nil {
			b.reportedReason = verdict.Reason
			s.output.Verdicts = append(s.output.Verdicts, verdict)
		}
	}
}

func removeElement[T comparable](elements []T, removed T) []T {
	return slices.DeleteFunc(elements, func(element T) bool { return element == removed })
}
