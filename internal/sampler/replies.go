package sampler

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/baltra/dasnet/internal/base/bufferpool"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/square"
)

// sampleSources records which exits served a block.
type sampleSources struct {
	// verifiedShards has bit i set once exits[i] served a valid sample of shard i.
	verifiedShards uint32
	exits          [square.ShardCount]int
	distinctExits  []int
}

func (s *sampleSources) countRepeats() int {
	return bits.OnesCount32(s.verifiedShards) - len(s.distinctExits)
}

// handleReplies verifies each sample against the cell index that the node derived itself.
// An invalid reply is ignored: it may be a middle's dummy, or the fault of any relay on the path.
func (s *Sampler) handleReplies(replies *lightproto.Replies) {
	b := s.blocks[replies.HeaderHash]
	if b == nil || b.sampling == nil {
		return
	}
	geometry := b.header.Commitment.Geometry()
	buffer := bufferpool.Get(len(replies.Entries) + replies.ReplySize)
	defer buffer.Release()
	plaintext := buffer.Bytes[:0]
	received := s.appendExpectedReplies(make([]circuitReply, 0, square.ShardCount), b, replies)
	checks := make([]square.SampleCheck, 0, square.ShardCount)
	for _, reply := range received {
		check := square.SampleCheck{ShardRoot: b.shardRoots[reply.ShardIndex], CellIndex: reply.Seed.DeriveCellIndex(b.hash, geometry)}
		if extended, err := reply.keys.OpenReply(plaintext, &b.hash, reply.ciphertext); err == nil {
			check.Sample, plaintext = extended[len(plaintext):], extended
		}
		checks = append(checks, check)
	}
	square.VerifySamples(geometry, checks)
	var samples [square.ShardCount][]byte
	previousShards := b.verifiedShards
	for index, check := range checks {
		if check.Valid && s.acceptSample(b, received[index].circuit) {
			samples[received[index].ShardIndex] = check.Sample
		}
	}
	if b.verifiedShards == previousShards {
		return
	}
	s.sampleReceivedAt = s.now
	s.retainSamples(b, &samples)
	s.extendRetryTimeout(b)
	if s.decideVerdict(b); b.sampling != nil { // The retained samples outlive buffer.
		for shardIndex := range iterateBits(b.verifiedShards &^ previousShards) {
			b.samples[shardIndex] = bytes.Clone(b.samples[shardIndex])
		}
	}
}

type circuitReply struct {
	*circuit
	ciphertext []byte
}

// appendExpectedReplies appends the replies that may hold a missing sample of b.
// Without decryption in the loop, the cache misses of its lookups overlap.
func (s *Sampler) appendExpectedReplies(expected []circuitReply, b *block, replies *lightproto.Replies) []circuitReply {
	for circuitID, ciphertext := range replies.All() {
		if c := s.circuits[circuitID]; c != nil && c.Heights.Contains(b.height) && b.verifiedShards>>c.ShardIndex&1 == 0 {
			expected = append(expected, circuitReply{c, ciphertext})
		}
	}
	return expected
}

// acceptSample counts a valid sample, unless that leaves too few shards for the exits that are still required.
func (s *Sampler) acceptSample(b *block, c *circuit) bool {
	isNewExit := !slices.Contains(b.distinctExits, c.Exit)
	if b.verifiedShards>>c.ShardIndex&1 == 1 || (!isNewExit && b.countRepeats() >= s.getMaxExitRepeatCount()) {
		return false
	}
	if isNewExit {
		b.distinctExits = append(b.distinctExits, c.Exit)
	}
	b.verifiedShards |= 1 << c.ShardIndex
	b.exits[c.ShardIndex] = c.Exit
	c.highestAnswered = max(c.highestAnswered, b.height)
	if c.isRetry {
		s.handleAnsweredRetry(b, c, isNewExit)
	}
	return true
}

// handleAnsweredRetry requests further samples. Colluding exits can serve nearly every sample of
// a withheld block, which must neither sustain its retries nor attract subscriptions.
func (s *Sampler) handleAnsweredRetry(b *block, retry *circuit, isNewExit bool) {
	b.answeredRetries = append(b.answeredRetries, retry)
	if !isNewExit && len(b.distinctExits) < s.Network.RequiredExitCount() {
		if !b.hasFailedRetry {
			b.scheduleProbes(1)
		}
		return
	}
	b.roundCount = 0
	b.scheduleProbes(probeCount)
	// Otherwise the verdict replaces them. With many failed subscriptions, the retry quota may allow no verdict.
	if b.height > s.highestAvailable+maxDeferredHeightCount {
		s.replaceFailedCircuits(retry, b.height)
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
