package sampler

import (
	"bytes"
	"errors"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/square"
)

// openedReply is one circuit's reply for a block.
type openedReply struct {
	circuit *circuit
	fault   replyFault
}

// handleReplies verifies each sample against the cell index that the node derived itself.
// Relays replace a missing reply with a dummy, so an invalid one is all that the node needs to retry.
func (s *Sampler) handleReplies(replies *lightproto.Replies) {
	b := s.blocks[replies.HeaderHash]
	if b == nil || b.sampling == nil {
		return
	}
	geometry := b.header.Commitment.Geometry()
	if replies.ReplySize != onion.GetExitReplySize(geometry)+onion.MiddleReplyOverhead {
		return
	}
	opened := make([]openedReply, 0, onion.ClassCount)
	checks := make([]square.SampleCheck, 0, square.ShardCount)
	for circuitID, ciphertext := range replies.All() {
		if c := s.findCircuit(circuitID); c != nil && c.Heights.Contains(b.height) && c.Class.ShardMask()&^b.verifiedShards != 0 {
			reply := openedReply{circuit: c}
			checks, reply.fault = appendChecks(checks, c, b, ciphertext)
			opened = append(opened, reply)
		}
	}
	square.VerifySamples(geometry, checks)
	var samples [square.ShardCount][]byte
	for index, reply := range opened {
		s.acceptReply(b, reply.circuit, checks[index*onion.ShardsPerClass:][:onion.ShardsPerClass], &samples)
	}
	for _, reply := range opened {
		c := reply.circuit
		if b.isCertified && c.Class.ShardMask()&^b.verifiedShards != 0 && c.coversHeight(b.height) && slices.Contains(s.circuits, c) {
			s.handleFault(c, b, reply.fault)
		}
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

// appendChecks decrypts a reply in place and appends one check for each of its samples.
// It returns the fault that applies if a check fails.
func appendChecks(checks []square.SampleCheck, c *circuit, b *block, ciphertext []byte) ([]square.SampleCheck, replyFault) {
	geometry := b.header.Commitment.Geometry()
	samples, err := c.keys.OpenReply(&b.hash, ciphertext)
	for position, cell := range c.DeriveCells(b.height, b.hash, geometry) {
		check := square.SampleCheck{ShardRoot: b.shardRoots[cell.ShardIndex], CellIndex: cell.CellIndex}
		if err == nil {
			check.Sample = samples[position*geometry.SampleSize():][:geometry.SampleSize()]
		}
		checks = append(checks, check)
	}
	switch {
	case errors.Is(err, onion.ErrMiddleLayer):
		return checks, middleFault
	case err != nil:
		return checks, exitFault
	}
	return checks, sampleFault
}

// acceptReply adds the valid samples of one reply to samples. Even those of a failed circuit are retained for recovery.
func (s *Sampler) acceptReply(b *block, c *circuit, checks []square.SampleCheck, samples *[square.ShardCount][]byte) {
	for position, check := range checks {
		if shardIndex := c.Class.GetShard(position); check.Valid {
			samples[shardIndex] = check.Sample
			b.verifiedShards |= 1 << shardIndex
		}
	}
	if !slices.ContainsFunc(checks, func(check square.SampleCheck) bool { return !check.Valid }) {
		c.state = circuitEstablished
		c.abandonedMask &^= c.getHeightBit(b.height)
		b.servingRelays = append(b.servingRelays, c.Entry, c.Middle, c.Exit)
		s.recordWorkingPath(c, b.height)
		s.recordReplyDelay(c, b)
	}
}

// retainSamples keeps, of the earlier samples and the new ones, those that rank
// highest in a secret order, so that arrival order does not decide what is retained.
func (s *Sampler) retainSamples(b *block, samples *[square.ShardCount][]byte) {
	count := 0
	for _, shardIndex := range b.retentionOrder {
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
