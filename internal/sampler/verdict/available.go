package verdict

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/square"
)

// decideVerdict is the only source of StatusAvailable.
func (t *Table) decideVerdict(b *Block) {
	if !b.IsAwaitingSamples() || !b.HasAllSamples() || t.IsPruned(b) {
		return
	}
	if missingCount := t.countMissingVouchers(b); missingCount > 0 {
		t.requestThroughOtherRelays(b, missingCount)
		return
	}
	t.recordLiveBlock(b)
	t.finishBlock(b, StatusAvailable)
}

// HandleAnnouncement ignores an announcement that the node does not need, unless mustVerify is set. It fails for an invalid one.
func (t *Table) HandleAnnouncement(announcement *lightproto.Announcement, mustVerify bool) error {
	hash, height, isCertified := announcement.Header.Hash(), announcement.Header.Height, len(announcement.Certificate) > 0
	isNeeded, isNewHead := t.needsAnnouncement(height, hash, isCertified), isCertified && height > t.head
	if !isNeeded && !isNewHead && !mustVerify || !t.IsValidHeight(height) {
		return nil
	}
	if err := t.verifyAnnouncement(announcement, hash); err != nil {
		return err
	}
	if isNewHead {
		t.hooks.HandleHead(height)
		t.head, t.headAdvancedAt = height, t.WallTime
		t.recent.RecordHead(height, t.Now)
	}
	if !isNeeded {
		return nil
	}
	b := t.blocks[hash]
	if b == nil {
		b = t.addBlock(hash, height)
		b.IsRequested = !t.hooks.GetScope().IsFollowed(height)
	}
	if b.Sampling == nil {
		t.startSampling(b, announcement)
	}
	if isCertified {
		b.certificate, b.isOld = slices.Clone(announcement.Certificate), t.IsOldHeight(height)
		b.FirstSeen, b.StartedAt = t.store.GetTimestamp(), t.Now
		t.hooks.HandleCertificate(b)
		t.decideVerdict(b)
	}
	return nil
}

func (t *Table) needsAnnouncement(height uint64, hash header.Hash, isCertified bool) bool {
	b, others := t.blocks[hash], t.blocksByHeight[height]
	canAdmit := func(headerLimit int) bool {
		return (t.hooks.GetScope().IsFollowed(height) || t.hooks.GetScope().IsRequested(height, hash)) && len(others) < headerLimit
	}
	switch {
	case b != nil && b.IsDecidedOrSampling():
		return false
	case isCertified:
		certifiedCount := step.CountElements(others, func(other *Block) bool { return other.IsAvailable() || other.IsAwaitingSamples() })
		return certifiedCount < MaxCertifiedPerHeight && (b != nil || canAdmit(3*MaxHeadersPerHeight+step.CountElements(others, (*Block).IsRejected)))
	case b != nil:
		return b.Sampling == nil
	}
	return canAdmit(MaxHeadersPerHeight) && height <= t.getHeightLimit()
}

// getHeightLimit bounds the memory that a producer can fill with headers that have no joint certificate.
func (t *Table) getHeightLimit() uint64 {
	return header.GetHeightLimit(t.Network, t.head, t.WallTime.Sub(t.headAdvancedAt).Abs())
}

func (t *Table) verifyAnnouncement(announcement *lightproto.Announcement, hash header.Hash) error {
	if err := announcement.Header.Verify(t.Network); err != nil {
		return err
	}
	if announcement.ShardRoots.ComputeRowRoot() != announcement.Header.Commitment.RowRoot {
		return fmt.Errorf("shard roots at height %d do not match the header", announcement.Header.Height)
	}
	if len(announcement.Certificate) == 0 || t.batchVerified[hash] == announcement {
		return nil
	}
	return announcement.Certificate.VerifyJoint(t.Network, hash)
}

// VerifyCertificates verifies the certificates of the needed announcements among messages together, which makes a backlog cheaper per block.
// If all are valid, HandleAnnouncement skips that check for them until the caller calls release.
func (t *Table) VerifyCertificates(messages []lightproto.Message) (release func()) {
	needed := map[header.Hash]*lightproto.Announcement{}
	var hashes, certificates []byte
	for _, message := range messages {
		if announcement, isAnnouncement := message.(*lightproto.Announcement); isAnnouncement && len(announcement.Certificate) > 0 {
			hash, height := announcement.Header.Hash(), announcement.Header.Height
			if needed[hash] == nil && t.IsValidHeight(height) && t.needsAnnouncement(height, hash, true) {
				needed[hash], hashes, certificates = announcement, append(hashes, hash[:]...), wire.AppendVariable(certificates, announcement.Certificate)
			}
		}
	}
	if len(needed) > 1 && t.Network.CheckSignature(hashes, certificates, func() bool {
		batch := header.CertificateBatch{Network: t.Network}
		for hash, announcement := range needed {
			batch.Add(hash, nil, announcement.Certificate)
		}
		return batch.Verify()
	}) {
		t.batchVerified = needed
	}
	return func() { t.batchVerified = nil }
}

// startSampling makes room by forgetting an uncertified block, or else by suspending the lowest one.
func (t *Table) startSampling(b *Block, announcement *lightproto.Announcement) {
	if len(t.pending) >= maxPendingCount {
		if index := slices.IndexFunc(t.pending, func(other *Block) bool { return !other.IsAwaitingSamples() }); index >= 0 {
			t.RemoveBlock(t.pending[index])
		} else {
			t.SuspendBlock(t.pending[0])
		}
	}
	b.Sampling = &Sampling{
		header: announcement.Header, shardRoots: &announcement.ShardRoots, StartedAt: t.Now,
		retentionOrder: t.Secret.DeriveRetentionOrder(b.Hash), servingRelays: make([]int, 0, 3*onion.ClassCount),
	}
	t.pending = slices.Insert(t.pending, t.findPending(b.Height), b)
}

// Reply is the answer to one of the node's own requests.
type Reply struct {
	*onion.Request
	// Samples is the decrypted reply, or nil if a layer is invalid. It is valid only during AddReplies.
	Samples []byte
	// IsValid is set by AddReplies if all samples are.
	IsValid bool
}

// AddReplies verifies each sample of the pending block b against the cell index that the node derived itself. Even
// the valid samples of a failed reply are retained for recovery. It calls handleResults before it decides the verdict.
func (t *Table) AddReplies(b *Block, replies []Reply, handleResults func()) {
	geometry, sampleSize := b.Geometry(), b.Geometry().SampleSize()
	checks := make([]square.SampleCheck, 0, square.ShardCount)
	for _, reply := range replies {
		for position, cell := range reply.DeriveCells(b.Height, b.Hash, geometry) {
			check := square.SampleCheck{ShardRoot: b.shardRoots[cell.ShardIndex], CellIndex: cell.CellIndex}
			if reply.Samples != nil {
				check.Sample = reply.Samples[position*sampleSize:][:sampleSize]
			}
			checks = append(checks, check)
		}
	}
	square.VerifySamples(geometry, checks)
	t.applyChecks(b, replies, checks, handleResults)
}

// applyChecks has a stack frame of its own, so that a step fits in 16 KiB while it verifies samples.
func (t *Table) applyChecks(b *Block, replies []Reply, checks []square.SampleCheck, handleResults func()) {
	var samples [square.ShardCount][]byte
	for index := range replies {
		reply, validCount := &replies[index], 0
		for position, check := range checks[index*onion.ShardsPerClass:][:onion.ShardsPerClass] {
			if shardIndex := reply.Class.GetShard(position); check.Valid {
				samples[shardIndex], b.verifiedShards, validCount = check.Sample, b.verifiedShards|1<<shardIndex, validCount+1
			}
		}
		if reply.IsValid = validCount == onion.ShardsPerClass; reply.IsValid {
			b.servingRelays = append(b.servingRelays, reply.Entry, reply.Middle, reply.Exit)
		}
	}
	handleResults()
	b.retainSamples(&samples)
	if t.decideVerdict(b); b.Sampling == nil {
		return
	}
	for shardIndex, sample := range samples {
		if sample != nil {
			b.samples[shardIndex] = bytes.Clone(b.samples[shardIndex])
		}
	}
}

// retainSamples keeps, of the earlier samples and the new ones, those that rank
// highest in a secret order, so that arrival order does not decide what is retained.
func (s *Sampling) retainSamples(samples *[square.ShardCount][]byte) {
	count := 0
	for _, shardIndex := range s.retentionOrder {
		switch {
		case count == retained.MaxCellCount:
			s.samples[shardIndex] = nil
		case samples[shardIndex] != nil:
			s.samples[shardIndex] = samples[shardIndex]
			count++
		case s.samples[shardIndex] != nil:
			count++
		}
	}
}
