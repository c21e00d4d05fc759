package sampler

import (
	"math"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/square"
)

// detachCircuits keeps the subscriptions of a closed primary, which middles and exits go on serving.
func (s *Sampler) detachCircuits() {
	for _, shard := range s.shards {
		s.detached = append(s.detached, slices.DeleteFunc(shard.circuits, func(c *circuit) bool { return c.isRetry })...)
	}
	clear(s.circuits)
	clear(s.attempts)
	s.shards, s.settledHead = [square.ShardCount]shardCircuits{}, 0
}

// moveCircuits continues the detached circuits through a new primary. Unlike
// a new circuit, a move needs no key agreement, and its exit does not notice it.
func (s *Sampler) moveCircuits() {
	if s.detached == nil {
		return
	}
	firstHeight := s.head + 1 - min(s.head, lightproto.ReplayedHeightCount)
	for firstHeight < s.firstHeight || (firstHeight <= s.head && s.GetVerdict(firstHeight).Status != StatusUnknown) {
		firstHeight++
	}
	moved := slices.DeleteFunc(s.detached, func(c *circuit) bool { return c.Heights.Last < firstHeight || c.moveCount == math.MaxUint16 })
	// If only the circuits through the new entry were replaced, it would learn which of the shards that it serves is the node's.
	if s.detached = nil; slices.ContainsFunc(moved, func(c *circuit) bool { return c.usesAnyRelay([]int{s.primary.relayIndex}) }) {
		return
	}
	for _, c := range moved {
		if c.usesAnyRelay(s.primary.hints) {
			continue
		}
		c.Entry, c.Heights.First, c.isEstablished = s.primary.relayIndex, max(c.Heights.First, firstHeight), false
		c.moveCount++
		s.registerCircuit(c)
		s.sendMessage(s.primary, &lightproto.Move{Route: c.getRoute(), Ticket: c.keys.Middle.SealMove(c.tag, c.moveCount, c.Entry, c.Heights)})
	}
}
