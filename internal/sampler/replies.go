package sampler

import (
	"bytes"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/square"
)

// handleReplies verifies each sample against the cell index that the node derived itself.
// An invalid reply may be a middle's dummy, or the fault of any relay on the path.
func (s *Sampler) handleReplies(replies *lightproto.Replies) {
	b := s.blocks[replies.HeaderHash]
	if b == nil || b.sampling == nil {
		return
	}
	geometry := b.header.Commitment.Geometry()
	if replies.ReplySize != onion.GetExitReplySize(geometry)+onion.MiddleReplyOverhead {
		return
	}
	answered := make([]*circuit, 0, onion.ClassCount)
	checks := make([]square.SampleCheck, 0, square.ShardCount)
	for circuitID, ciphertext := range replies.All() {
		c := s.findCircuit(circuitID)
		if c == nil || !c.Heights.Contains(b.height) || c.Class.ShardMask()&^b.verifiedShards == 0 {
			continue
		}
		samples, err := c.keys.OpenReply(&b.hash, ciphertext)
		if err != nil && b.isCertified {
			c.corruptMask |= c.getHeightBit(b.height)
		}
		for position, cell := range c.DeriveCells(b.height, b.hash, geometry) {
			check := square.SampleCheck{ShardRoot: b.shardRoots[cell.ShardIndex], CellIndex: cell.CellIndex}
			if samples != nil {
				check.Sample = samples[position*geometry.SampleSize():][:geometry.SampleSize()]
			}
			checks = append(checks, check)
		}
		answered = append(answered, c)
	}
	square.VerifySamples(geometry, checks)
	var samples [square.ShardCount][]byte
	for index, c := range answered {
		s.acceptReply(b, c, checks[index*onion.ShardsPerClass:][:onion.ShardsPerClass], &samples)
	}
	s.retainSamples(b, &samples)
	s.decideVerdict(b)
	if b.sampling == nil {
		return
	}
	for shardIndex, sample := range samples { // The retained samples outlive replies.
		if sample != nil {
			b.samples[shardIndex] = bytes.Clone(b.samples[shardIndex])
		}
	}
}

// acceptReply adds the valid samples of one reply to samples. Even those of a failed circuit are retained for recovery.
func (s *Sampler) acceptReply(b *block, c *circuit, checks []square.SampleCheck, samples *[square.ShardCount][]byte) {
	for position, check := range checks {
		if shardIndex := c.Class.GetShard(position); check.Valid {
			samples[shardIndex] = check.Sample
			b.verifiedShards |= 1 << shardIndex
		}
	}
	switch {
	case c.Class.ShardMask()&^b.verifiedShards == 0:
		c.state = circuitEstablished
		s.entry.failureScore = max(s.entry.failureScore-2, -onion.ClassCount)
		c.abandonedMask &^= c.getHeightBit(b.height)
		b.servingRelays = append(b.servingRelays, c.Entry, c.Middle, c.Exit)
		s.recordWorkingPath(c, b.height)
		if b.isCertified && b.certifiedAt < s.evidence {
			c.progressAt = s.evidence
		}
	case b.isCertified:
		c.invalidMask |= c.getHeightBit(b.height)
	}
}

// retainSamples keeps, of the earlier samples and the new ones, those that rank
// highest in a secret order, so that arrival order does not decide what is retained.
func (s *Sampler) retainSamples(b *block, samples *[square.ShardCount][]byte) {
	count := 0
	for _, shardIndex := range s.Secret.deriveRetentionOrder(b.hash) {
		switch {
		case count == retained.MaxCellCount:
			b.samples[shardIndex] = nil
		case samples[shardIndex] != nil:
			b.samples[shardIndex] = samples[shardIndex]
			count++
		case b.samples[shardIndex] != nil:
			count++
		}
	}
}
