package sampler

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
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
	pending []*block
}

// block is what a node remembers of a header during its retention window.
type block struct {
	hash             header.Hash
	height           uint64
	firstSeen        time.Time // From the wall clock; see renewRetention.
	status           Status
	isFirstAvailable bool
	storedCellCount  int // -1 until a record is stored.
	// isRejectionCertified is set if a certificate, and not a fraud proof, rejected the block.
	isRejectionCertified bool
	// isRequested is set if the node sampled the block only because its user asked for it.
	isRequested bool
	// needsOffer is set while the header waits to be offered to an entry.
	needsOffer bool
	// sampling is nil once the status is final, and until a stored block is announced again.
	*sampling
}

type sampling struct {
	header     header.Header
	shardRoots *square.ShardRoots
	startedAt  time.Time
	// isCertified is set once the joint certificate is verified. isOld is set if the block was not recent then.
	isCertified, isOld bool
	certificate        header.Certificate
	// Bit i of these masks is for shard i. storedShards is the value of verifiedShards at the last write.
	requestedShards, verifiedShards, storedShards uint32
	// samples holds the verified samples that rank highest for retention.
	samples        [square.ShardCount][]byte
	retentionOrder [square.ShardCount]int
	// lacksServingRelays is set once samples are requested again for the sake of servingRelays.
	lacksServingRelays bool
	// servingRelays holds the relays of the circuits that delivered samples.
	servingRelays  []int
	reportedReason string
	// faultScore is the sum of the faults of the block's replies.
	faultScore int
	// entryFaults holds, for each fault in faultScore that an entry may have caused, that entry's relay index.
	entryFaults []int
	// Samples are not requested before retryAt. Those that are have timed out at overdueAt.
	retryAt, overdueAt time.Time
}

func (b *block) isAwaitingSamples() bool { return b.sampling != nil && b.isCertified }
func (b *block) isRejected() bool        { return b.status == StatusRejected }

func (b *block) isDecidedOrSampling() bool { return b.status != StatusUnknown || b.isAwaitingSamples() }

func (s *Sampler) handleAnnouncement(c *connection, announcement *lightproto.Announcement) error {
	hash, height := announcement.Header.Hash(), announcement.Header.Height
	isCertified := len(announcement.Certificate) > 0
	suggestsRollback := isCertified && s.suggestsRollback(c, height)
	if isCertified {
		c.head = max(c.head, height)
	}
	isNeeded := s.needsAnnouncement(height, hash, isCertified)
	if !isNeeded && !suggestsRollback && (!isCertified || height <= s.head) {
		return nil
	}
	if err := s.verifyAnnouncement(announcement, hash); err != nil {
		return err
	}
	if isCertified {
		s.advanceHead(height)
	}
	if suggestsRollback {
		s.suspectRollback(height)
	}
	if !isNeeded {
		return nil
	}
	b := s.blocks[hash]
	if b == nil {
		b = s.addBlock(hash, height)
		b.isRequested = !s.isFollowed(height)
	}
	if b.sampling == nil {
		s.startSampling(b, announcement)
	}
	if isCertified {
		b.certificate = slices.Clone(announcement.Certificate)
		s.markCertified(b)
	}
	return nil
}

func (s *Sampler) needsAnnouncement(height uint64, hash header.Hash, isCertified bool) bool {
	b := s.blocks[hash]
	switch {
	case b != nil && b.isDecidedOrSampling():
		return false
	case isCertified:
		return s.canCertify(height) && (b != nil || s.canAdmit(height, hash, 3*maxHeadersPerHeight+countElements(s.blocksByHeight[height], (*block).isRejected)))
	case b != nil:
		return b.sampling == nil
	}
	return s.canAdmit(height, hash, maxHeadersPerHeight) && height <= s.getHeightLimit()
}

func (s *Sampler) verifyAnnouncement(announcement *lightproto.Announcement, hash header.Hash) error {
	if err := announcement.Header.Verify(s.Network); err != nil {
		return err
	}
	if announcement.ShardRoots.ComputeRowRoot() != announcement.Header.Commitment.RowRoot {
		return fmt.Errorf("shard roots at height %d do not match the header", announcement.Header.Height)
	}
	if len(announcement.Certificate) == 0 {
		return nil
	}
	return announcement.Certificate.VerifyJoint(s.Network, hash)
}

// canAdmit reports whether the node answers for a new header, and has room for it.
func (s *Sampler) canAdmit(height uint64, hash header.Hash, headerLimit int) bool {
	return (s.isFollowed(height) || s.isDemanded(height, hash)) && len(s.blocksByHeight[height]) < headerLimit
}

// getHeightLimit bounds the memory that a producer can fill with headers that have no joint certificate.
func (s *Sampler) getHeightLimit() uint64 {
	return header.GetHeightLimit(s.Network, s.head, s.wallTime.Sub(s.headAdvancedAt).Abs())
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
	b := &block{hash: hash, height: height, firstSeen: s.retentionClock.GetTimestamp(s.readClocks()), storedCellCount: -1}
	s.blocks[hash], s.blocksByHeight[height] = b, append(s.blocksByHeight[height], b)
	return b
}

// renewRetention keeps the time for which a block awaited its certificate or its samples from shortening its retention.
func (s *Sampler) renewRetention(b *block) {
	b.firstSeen = s.retentionClock.GetTimestamp(s.readClocks())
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
	b.retentionOrder = s.Secret.deriveRetentionOrder(b.hash)
	b.servingRelays = make([]int, 0, 3*onion.ClassCount)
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

func (s *Sampler) listPending(heights onion.HeightRange) []*block {
	return s.pending[s.findPending(heights.First):s.findPending(heights.Last+1)]
}

func (s *Sampler) markCertified(b *block) {
	b.isCertified = true
	s.renewRetention(b)
	b.isOld = s.isOldHeight(b.height)
	if !b.isOld {
		s.addRenewalCredit()
	}
	b.startedAt = s.now
	s.restartTimeout(b)
	s.openHeight(b.height, s.now)
	s.decideVerdict(b)
}

func (s *Sampler) restartTimeout(b *block) {
	b.overdueAt = s.now.Add(blockTimeout)
	if s.isOldHeight(b.height) {
		b.overdueAt = s.now.Add(oldBlockTimeout)
	}
}

// decideVerdict is the only source of StatusAvailable.
func (s *Sampler) decideVerdict(b *block) {
	if !b.isCertified || b.verifiedShards != allShards {
		return
	}
	if !s.isRetained(b) {
		s.requestThroughOtherRelays(b)
		return
	}
	if s.liveHeight == 0 && !b.isOld {
		s.liveHeight = b.height
	}
	s.finishBlock(b, StatusAvailable)
	s.replaceFailedCircuits(b.height)
	if !s.isOldHeight(b.height) && s.hasEntry() {
		s.discountFormerEntries()
		s.expectNextBlock()
		s.scheduleBackground()
	}
}

func (s *Sampler) finishBlock(b *block, status Status) {
	b.isFirstAvailable = status == StatusAvailable && s.GetVerdict(b.height).Status != StatusAvailable
	b.status = status
	s.renewRetention(b)
	s.output.Verdicts = append(s.output.Verdicts, s.newVerdict(b))
	s.storeBlock(b)
	s.stopSampling(b)
	s.closeHeight(b.height)
}

// reportOverdueBlocks reports, and stores the cells of, the blocks whose verdict is late.
func (s *Sampler) reportOverdueBlocks() {
	for _, b := range s.pending {
		if !s.hasPassed(b.startedAt.Add(reportDelay)) {
			continue
		}
		s.storeBlock(b)
		if verdict := s.newVerdict(b); verdict.Reason != b.reportedReason && s.hasEntry() {
			b.reportedReason = verdict.Reason
			s.output.Verdicts = append(s.output.Verdicts, verdict)
		}
	}
}

func removeElement[T comparable](elements []T, removed T) []T {
	return slices.DeleteFunc(elements, func(element T) bool { return element == removed })
}

func countElements[T any](elements []T, isCounted func(T) bool) (count int) {
	for _, element := range elements {
		if isCounted(element) {
			count++
		}
	}
	return count
}
