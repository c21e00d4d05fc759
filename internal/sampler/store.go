package sampler

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/retained"
)

const (
	blockKeyPrefix  = "block-"
	progressKey     = "progress"
	progressVersion = 2
	// firstAvailableFlag is set in the stored status of the first available header of a height.
	firstAvailableFlag = 0x80
	// requestedFlag stores block.isRequested.
	requestedFlag = 0x20
	statusFlags   = firstAvailableFlag | requestedFlag | rejectionCertifiedFlag

	maxPruneInterval = 30 * time.Second
)

func getBlockKey(hash header.Hash) string { return blockKeyPrefix + hex.EncodeToString(hash[:13]) }

// ListUnwrittenVerdicts returns the final Verdicts whose records are among Writes.
func (o *Output) ListUnwrittenVerdicts() (verdicts []Verdict) {
	for _, verdict := range o.Verdicts {
		key := getBlockKey(verdict.HeaderHash)
		if verdict.Status != StatusUnknown && slices.ContainsFunc(o.Writes, func(write Write) bool { return write.Key == key }) {
			verdicts = append(verdicts, verdict)
		}
	}
	return verdicts
}

// storeBlock writes the record of a block that is being sampled, if it has a final status or more cells than before.
func (s *Sampler) storeBlock(b *block) {
	if b.status == StatusUnknown && b.storedCellCount >= 0 && b.storedShards == b.verifiedShards {
		return
	}
	if b.status == StatusUnknown && s.readErrors[getBlockKey(b.hash)] != nil {
		return // The unreadable record may hold a final verdict.
	}
	b.storedShards = b.verifiedShards
	record := retained.Record{Header: b.header, Status: uint8(b.status), FirstSeen: b.firstSeen}
	if b.isFirstAvailable {
		record.Status |= firstAvailableFlag
	}
	if b.isRejectionCertified {
		record.Status |= rejectionCertifiedFlag
	}
	if b.isRequested {
		record.Status |= requestedFlag
	}
	mask, maskWithCertificate := b.selectStoredShards(0), b.selectStoredShards(len(b.certificate))
	if bits.OnesCount32(maskWithCertificate) >= bits.OnesCount32(mask) || s.Secret.prefersCertificate(b.hash, b.header.Commitment.Geometry()) {
		mask, record.Certificate = maskWithCertificate, b.certificate
	}
	for shardIndex, sample := range b.samples {
		if mask>>shardIndex&1 == 1 {
			record.Samples[shardIndex] = sample
		}
	}
	if cellCount := bits.OnesCount32(mask); b.status != StatusUnknown || cellCount >= b.storedCellCount {
		b.storedCellCount = cellCount
		delete(s.readErrors, getBlockKey(b.hash))
		s.output.Writes = append(s.output.Writes, Write{getBlockKey(b.hash), record.Encode(b.shardRoots)})
	}
}

// selectStoredShards returns the mask of the samples that fit in a record beside a certificate of certificateSize bytes.
func (b *block) selectStoredShards(certificateSize int) (mask uint32) {
	geometry := b.header.Commitment.Geometry()
	for _, shardIndex := range b.retentionOrder {
		if b.samples[shardIndex] != nil && retained.Fits(geometry, mask|1<<shardIndex, certificateSize) {
			mask |= 1 << shardIndex
		}
	}
	return mask
}

// storeProgress omits what the records show. After a rollback, commit ae93e62 would believe it without them.
func (s *Sampler) storeProgress() {
	s.external.firstHeight = 0
	availableThrough := min(s.availableThrough, max(s.firstHeight, 1)-1)
	value := binary.BigEndian.AppendUint64([]byte{progressVersion}, s.firstHeight)
	s.output.Writes = append(s.output.Writes, Write{progressKey, wire.AppendChecksum(binary.BigEndian.AppendUint64(value, availableThrough))})
}

// loadBlocks loads the record of every block on which the node has no final verdict. It returns all stored keys.
func (s *Sampler) loadBlocks() ([]string, error) {
	keys, err := s.Store.List()
	if err != nil {
		return nil, fmt.Errorf("list stored keys: %w", err)
	}
	isDecided := map[string]bool{}
	for hash, b := range s.blocks {
		isDecided[getBlockKey(hash)] = b.status != StatusUnknown
	}
	slices.Sort(keys)
	for _, key := range keys {
		if strings.HasPrefix(key, blockKeyPrefix) && !isDecided[key] {
			s.loadBlock(key)
		}
	}
	return keys, nil
}

func (s *Sampler) loadStore() error {
	if _, err := s.loadBlocks(); err != nil {
		return err
	}
	s.loadClock()
	s.loadUnreadableAge()
	if err := s.loadProgress(); err != nil {
		return err
	}
	if s.firstHeight > 0 {
		s.queueHeights(s.firstHeight, s.head)
	}
	s.updateAvailableThrough()
	s.loadPendingSkip()
	return s.loadFallbackContacts()
}

func decodeProgress(value []byte) (firstHeight, availableThrough uint64, err error) {
	reader := wire.NewCheckedReader(value)
	reader.ExpectVersion(progressVersion)
	firstHeight, availableThrough = reader.ReadUint64(), reader.ReadUint64()
	return firstHeight, availableThrough, reader.Finish()
}

// loadProgress continues from the lowest stored block if the stored progress is damaged.
func (s *Sampler) loadProgress() error {
	value, err := s.Store.Get(progressKey)
	if err != nil {
		return fmt.Errorf("read key %q: %w", progressKey, err)
	}
	if value == nil {
		return nil
	}
	firstHeight, availableThrough, err := decodeProgress(value)
	if err != nil {
		s.Logger.Warn("replacing a damaged progress record", "error", err)
		if len(s.blocks) > 0 {
			s.raiseFirstHeight(slices.Min(slices.Collect(maps.Keys(s.blocksByHeight))))
		}
		return nil
	}
	// From firstHeight on, only the records show what is available, because one may be damaged or missing.
	s.firstHeight, s.availableThrough = firstHeight, min(availableThrough, max(firstHeight, 1)-1)
	return nil
}

// loadBlock deletes a damaged record, and leaves an unreadable one to retryUnreadableRecords. Either block is sampled again.
func (s *Sampler) loadBlock(key string) {
	value, err := s.Store.Get(key)
	if err != nil {
		s.recordReadError(key, err)
		return
	}
	delete(s.readErrors, key)
	record, err := s.decodeRecord(key, value)
	if err != nil {
		s.Logger.Warn("deleting a damaged block record", "key", key, "error", err)
		s.output.Writes = append(s.output.Writes, Write{Key: key})
		return
	}
	b := s.blocks[record.Header.Hash()]
	if b == nil {
		b = s.addBlock(record.Header.Hash(), record.Header.Height)
	} else if Status(record.Status&^statusFlags) != StatusUnknown {
		s.stopSampling(b)
	}
	b.firstSeen, b.storedCellCount = record.FirstSeen, bits.OnesCount32(record.ShardMask())
	b.status, b.isFirstAvailable = Status(record.Status&^statusFlags), record.Status&^requestedFlag == uint8(StatusAvailable)|firstAvailableFlag
	b.isRequested = record.Status&requestedFlag != 0
	b.isRejectionCertified = record.Status&rejectionCertifiedFlag != 0
	if b.status == StatusAvailable && b.height > s.head {
		s.head, s.headAdvancedAt = b.height, b.firstSeen
	}
}

func (s *Sampler) readRecord(key string) (*retained.Record, error) {
	value, err := s.Store.Get(key)
	if err != nil {
		return nil, err
	}
	return s.decodeRecord(key, value)
}

func (s *Sampler) decodeRecord(key string, value []byte) (*retained.Record, error) {
	record, err := retained.Decode(s.Network.ID, value)
	if err == nil && (getBlockKey(record.Header.Hash()) != key || Status(record.Status&^statusFlags) > StatusRejected) {
		return nil, fmt.Errorf("header hash %v does not match the key, or status %d is invalid", record.Header.Hash(), record.Status)
	}
	return record, err
}

// startRetentionClock continues from the newest stored timestamp, so that no error of the wall clock deletes data.
func (s *Sampler) startRetentionClock() {
	s.startedAt = s.now
	newest := cmp.Or(s.findNewestTimestamp(), s.wallTime)
	// All runs since clockOrigin count as one, because a wall clock that is behind stops pruning early in a run.
	s.clockOrigin = cmp.Or(s.clockOrigin, newest)
	s.retentionClock = timing.NewRetentionClock(s.Retention, s.clockOrigin, timing.Reading{Elapsed: s.clockOrigin.Sub(newest)})
}

func (s *Sampler) readClocks() timing.Reading {
	return timing.Reading{Wall: s.wallTime, Elapsed: s.now.Sub(s.startedAt)}
}

// pruneExpiredBlocks follows the node's own clock, so nothing that the producer chooses causes pruning.
// A catch-up starts with the newest block, whose expiry would give up the rest, so its blocks stay until it ends.
func (s *Sampler) pruneExpiredBlocks() {
	if s.now.Before(s.pruneAt) {
		return
	}
	interval := min(maxPruneInterval, s.Retention/16)
	s.pruneAt = s.addJitter(interval)
	s.storeClock(interval)
	s.retryUnreadableRecords()
	cutoff, firstHeight := s.retentionClock.GetCutoff(s.readClocks()), s.firstHeight
	catchUpHeight := s.findCatchUpHeight()
	var expired []*block
	for _, b := range s.blocks {
		if b.firstSeen.Before(cutoff) && b.height < catchUpHeight {
			expired = append(expired, b)
			if b.status == StatusAvailable || b.isAwaitingSamples() {
				firstHeight = max(firstHeight, b.height+1)
			}
		}
	}
	s.raiseFirstHeight(firstHeight)
	slices.SortFunc(expired, func(a, b *block) int { return bytes.Compare(a.hash[:], b.hash[:]) })
	for _, b := range expired {
		s.removeBlock(b)
	}
}
