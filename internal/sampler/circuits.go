package sampler

import (
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/square"
)

const reopenDelay, maxReopenDelay = 25 * time.Millisecond, 4 * time.Second

// circuitTable holds the circuits through the primary entry.
type circuitTable struct {
	circuits      map[uint16]*circuit
	shards        [square.ShardCount]shardCircuits
	lastCircuitID uint16
	// detached holds the circuits of the last entry until the next one takes them.
	detached []*circuit
	// attempts holds, for each span whose first path failed, the position in its order of paths.
	attempts map[span]int
	renewAt  time.Time
	// settledHead is the head for which no circuit needs opening or closing, or 0.
	settledHead uint64
}

type shardCircuits struct {
	circuits     []*circuit
	refusalCount int // Since the last confirmation.
	reopenAt     time.Time
}

type circuit struct {
	onion.Request
	id        uint16
	keys      onion.Keys
	tag       onion.ReplayTag
	moveCount uint16
	attempt   int
	// isRetry marks a circuit for heights that another circuit failed to answer.
	isRetry, isEstablished bool
	establishedAt          time.Time
	highestAnswered        uint64
}

func (c *circuit) span() span { return findSpan(c.ShardIndex, c.Heights.Last) }

func (c *circuit) getRoute() lightproto.Route {
	return lightproto.Route{CircuitID: c.id, MiddleIndex: c.Middle, Heights: c.Heights}
}

func (s *Sampler) addCircuit(request sampleRequest, contacts []int) *circuit {
	c := &circuit{isRetry: request.retryCount > 0}
	c.Heights, c.IssueHeight = request.heights, s.head
	c.Subscription = onion.Subscription{ShardIndex: request.shardIndex, Seed: s.Secret.DeriveSeed(request.shardIndex, c.Heights.Last)}
	c.attempt = s.attempts[c.span()] + request.retryCount
	c.Path = s.choosePath(c, request.isOld, contacts)
	s.registerCircuit(c)
	return c
}

func (s *Sampler) registerCircuit(c *circuit) {
	for s.lastCircuitID++; s.circuits[s.lastCircuitID] != nil; {
		s.lastCircuitID++
	}
	c.id, s.circuits[s.lastCircuitID] = s.lastCircuitID, c
	s.shards[c.ShardIndex].circuits = append(s.shards[c.ShardIndex].circuits, c)
}

func (s *Sampler) sendCircuits(added []*circuit) {
	requests := make([]onion.Request, len(added))
	for index, c := range added {
		requests[index] = c.Request
	}
	for index, sealed := range onion.SealRequests(s.Network, requests) {
		c := added[index]
		c.keys, c.tag = sealed.Keys, sealed.Layer.ReplayTag()
		s.sendMessage(s.primary, &lightproto.Open{Route: c.getRoute(), Layer: sealed.Layer})
	}
}

func (s *Sampler) removeCircuit(c *circuit) {
	s.settledHead = 0
	delete(s.circuits, c.id)
	s.shards[c.ShardIndex].circuits = removeElement(s.shards[c.ShardIndex].circuits, c)
}

func (s *Sampler) closeCircuit(c *circuit) {
	s.removeCircuit(c)
	s.queueMessage(s.primary, &lightproto.Close{CircuitID: c.id})
}

func (s *Sampler) maintainCircuits() {
	if len(s.pending) == 0 && s.head > 0 && s.settledHead == s.head {
		return
	}
	if s.head == s.primary.lostHead && !s.isDue(s.primary.subscribeAt) {
		return
	}
	s.closeUnusedCircuits()
	s.requestSamples()
	hasReopenDelay := slices.ContainsFunc(s.shards[:], func(shard shardCircuits) bool { return shard.reopenAt.After(s.now) })
	if len(s.pending) == 0 && !s.renewAt.After(s.now) && !hasReopenDelay {
		s.settledHead = s.head
	}
}

// closeUnusedCircuits closes the circuits that cover no future height and no missing sample.
func (s *Sampler) closeUnusedCircuits() {
	for shardIndex := range s.shards {
		for _, c := range slices.Backward(s.shards[shardIndex].circuits) { // Closing c moves only the later circuits.
			if c.Heights.Last <= s.head && !s.isCircuitNeeded(c) {
				s.closeCircuit(c)
			}
		}
	}
	if len(s.pending) == 0 {
		maps.DeleteFunc(s.attempts, func(key span, _ int) bool { return key.lastHeight() <= s.head })
	}
}

func (s *Sampler) isCircuitNeeded(c *circuit) bool {
	for _, b := range s.listPending(c.Heights) {
		if b.verifiedShards>>c.ShardIndex&1 == 0 {
			return true
		}
	}
	// A block below the head may not be announced yet.
	for height := c.Heights.Last; height >= c.Heights.First && height+lightproto.ReplayedHeightCount > s.primary.hello.Head && height+header.HeightWindow > s.head; height-- {
		if len(s.blocksByHeight[height]) == 0 && height >= s.firstHeight {
			return true
		}
	}
	return false
}

func (s *Sampler) listPending(heights onion.HeightRange) []*block {
	return s.pending[s.findPending(heights.First):s.findPending(heights.Last+1)]
}

func (s *Sampler) isCovered(shardIndex int, height uint64) bool {
	return slices.ContainsFunc(s.shards[shardIndex].circuits, func(c *circuit) bool { return c.Heights.Contains(height) })
}

// findSubscription returns the confirmed circuit of a shard for the next block, or nil.
func (s *Sampler) findSubscription(shardIndex int) *circuit {
	for _, c := range s.shards[shardIndex].circuits {
		if c.isEstablished && c.Heights.Contains(s.head+1) {
			return c
		}
	}
	return nil
}

func (s *Sampler) isSubscribed() bool {
	for shardIndex := range s.shards {
		if s.findSubscription(shardIndex) == nil {
			return false
		}
	}
	return true
}

func (s *Sampler) handleCircuitStatus(status *lightproto.CircuitStatus) {
	c := s.circuits[status.CircuitID]
	if c == nil {
		return
	}
	shard := &s.shards[c.ShardIndex]
	if status.Established {
		c.isEstablished, c.establishedAt, shard.refusalCount = true, s.now, 0
		return
	}
	if s.removeCircuit(c); c.moveCount > 0 && !c.isEstablished {
		return // The circuit ended before this entry took it.
	}
	if c.Heights.Last > s.head {
		s.chargeReplacement()
	}
	// A confirmed circuit ends when it expires or a link drops, so its path is tried once more.
	if !c.isEstablished {
		s.attempts[c.span()] = max(s.attempts[c.span()], c.attempt+1)
		shard.reopenAt = s.addJitter(computeBackoff(reopenDelay, maxReopenDelay, shard.refusalCount))
		shard.refusalCount++
	}
}

func (s *Sampler) chargeReplacement() {
	if !s.primary.replacementQuota.AllowN(s.now, 1) {
		s.primary.isFaulty = true
	}
}

// replaceFailedCircuits moves a subscription to the path of a retry that answered height before it.
func (s *Sampler) replaceFailedCircuits(retry *circuit, height uint64) {
	for _, c := range slices.Clone(s.shards[retry.ShardIndex].circuits) {
		if !c.isRetry && c.Entry == retry.Entry && c.Heights.Contains(height) && c.Heights.Last > s.head && c.highestAnswered < height {
			s.attempts[c.span()] = retry.attempt
			s.closeCircuit(c)
			s.chargeReplacement()
		}
	}
}
