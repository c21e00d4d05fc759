package circuit

import (
	"hash/maphash"
	"slices"

	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// urgentHeightCount is the number of heights, from the head down, whose replies on new circuits have the deadline of a push.
const urgentHeightCount = 2

// settledTickCount ticks after its request, a circuit has reached its exit.
const settledTickCount = 2

// headerTag is a short hash of a header. Its seed is secret, so the producer cannot choose headers that collide.
type headerTag uint32

var headerTagSeed = maphash.MakeSeed()

func computeHeaderTag(hash header.Hash) headerTag {
	return headerTag(maphash.Bytes(headerTagSeed, hash[:]))
}

// expectation holds the replies that the next relay has yet to send on one circuit.
// Only a certified block has any, so a withheld one expires nothing.
type expectation struct {
	// These hold one tag per header, because a height can have several certified ones.
	recentTags, archiveTags []headerTag
	// archiveDueAt restarts with each reply of archiveTags.
	archiveDueAt rounds.Time
}

// replyGroup holds the circuits of one link whose replies for one recent block became due together.
type replyGroup[Owner any] struct {
	block    *trackedBlock[Owner]
	circuits []*circuit[Owner]
	// isSettled is set if the circuits had reached their exits before the block was certified.
	isSettled bool
	// isMissed is set one check before the replies expire. If the monitor excludes the relay meanwhile,
	// its circuits end without dummies, which would make light nodes suspect their other relays too.
	isMissed bool
	deadline
}

func (e *expectation) expectsReply(key blockKey) bool {
	return e.expectsRecentReply(key) || slices.Contains(e.archiveTags, key.tag)
}

func (e *expectation) expectsRecentReply(key blockKey) bool {
	return slices.Contains(e.recentTags, key.tag)
}

func (e *expectation) clearExpectation(key blockKey) {
	if index := slices.Index(e.recentTags, key.tag); index >= 0 {
		e.recentTags = slices.Delete(e.recentTags, index, index+1)
	}
	if index := slices.Index(e.archiveTags, key.tag); index >= 0 {
		e.archiveTags, e.archiveDueAt = slices.Delete(e.archiveTags, index, index+1), 0
	}
}

// blockTable holds the headers near the head for which replies have arrived or are expected.
type blockTable[Owner any] []*trackedBlock[Owner]

type trackedBlock[Owner any] struct {
	blockKey
	// isDelivered is set once half of the relays have sent their replies.
	isCertified, isDelivered, isExpired bool
	certifiedAt                         rounds.Time
	hasSentFrame                        []bool // By the index of the next relay.
	// answeredIDs holds, by the same index, the ID up to which earlier frames have answered all circuits.
	answeredIDs []uint64
	// answered holds the circuits whose reply came before the certificate.
	answered []*circuit[Owner]
}

func (b *trackedBlock[Owner]) isActive() bool { return b.isCertified && !b.isExpired }

func (t blockTable[Owner]) find(key blockKey) *trackedBlock[Owner] {
	for _, b := range slices.Backward(t) {
		if b.blockKey == key {
			return b
		}
	}
	return nil
}

// findActive returns nil unless the block is certified and its replies are awaited.
func (t blockTable[Owner]) findActive(key blockKey) *trackedBlock[Owner] {
	if b := t.find(key); b != nil && b.isActive() {
		return b
	}
	return nil
}

func (h *hop[Owner]) trackBlock(key blockKey) *trackedBlock[Owner] {
	b := h.blocks.find(key)
	if b == nil {
		b = &trackedBlock[Owner]{blockKey: key, hasSentFrame: make([]bool, len(h.links)), answeredIDs: make([]uint64, len(h.links))}
		h.blocks = append(h.blocks, b)
	}
	return b
}

func (t *blockTable[Owner]) removeBelow(height uint64) {
	*t = slices.DeleteFunc(*t, func(b *trackedBlock[Owner]) bool { return b.height < height && !b.isActive() })
}

// expectReply adds c to a group that the next check dates.
func (h *hop[Owner]) expectReply(c *circuit[Owner], b *trackedBlock[Owner], isSettled bool) {
	c.recentTags = append(c.recentTags, b.tag)
	link := &h.links[c.nextIndex]
	for _, group := range slices.Backward(link.groups) {
		if group.dueAt != 0 {
			break
		}
		if group.block == b && group.isSettled == isSettled {
			group.circuits = append(group.circuits, c)
			return
		}
	}
	link.groups = append(link.groups, &replyGroup[Owner]{block: b, circuits: []*circuit[Owner]{c}, isSettled: isSettled})
}

// expectBlock expects a reply for a certified block on every circuit that covers it. It is idempotent.
func (h *hop[Owner]) expectBlock(key blockKey) {
	if !h.History.IsRecent(key.height) {
		return
	}
	b := h.trackBlock(key)
	if b.isCertified {
		return
	}
	for nextIndex := range h.links {
		for c := range h.listCircuits(nextIndex) {
			if c.heights.Contains(b.height) {
				h.expectReply(c, b, h.tickCount-c.addedTick >= settledTickCount)
			}
		}
	}
	for _, c := range b.answered {
		c.clearExpectation(b.blockKey)
	}
	b.isCertified, b.answered = true, nil
	h.Rounds.WakeUp()
}

// expectCertifiedHeights expects the replies of a new circuit for the blocks that are already certified.
// All but the newest and those of a backlog may need a disk or a fetch.
func (h *hop[Owner]) expectCertifiedHeights(c *circuit[Owner], head uint64) {
	recentMask, hasOldBlock := uint32(0), false
	for _, b := range h.blocks {
		switch {
		case !b.isCertified || !c.heights.Contains(b.height):
		case b.isActive() && (b.height+urgentHeightCount > head || !b.isDelivered):
			h.expectReply(c, b, false)
			recentMask |= c.getHeightBit(b.height)
		default:
			hasOldBlock = true
		}
	}
	last := min(c.heights.Last, head)
	if c.heights.First > last || (!hasOldBlock && recentMask == 2*c.getHeightBit(last)-1) {
		return
	}
	for _, summary := range h.Ledger.ListSummaries(c.heights.First, last, maxListedRecordCount) {
		tag := computeHeaderTag(summary.Hash)
		if summary.Flags.Has(ledger.FlagJointCertified) && !summary.Flags.Has(ledger.FlagRejected) && !slices.Contains(c.recentTags, tag) {
			c.archiveTags = append(c.archiveTags, tag)
		}
	}
	h.catchingUp = append(h.catchingUp, c)
}

// startFrame returns the function that records one reply of a frame for the block with key.
func (h *hop[Owner]) startFrame(nextIndex int, key blockKey, isCertified bool) func(*circuit[Owner]) {
	var early *trackedBlock[Owner]
	if isCertified {
		h.expectBlock(key)
	} else if b := h.trackBlock(key); !b.isCertified {
		early = b
	}
	if b := h.blocks.find(key); b != nil {
		b.hasSentFrame[nextIndex] = true
	}
	return func(c *circuit[Owner]) {
		c.replyCount++
		if early != nil {
			early.answered = append(early.answered, c)
		} else {
			c.clearExpectation(key)
		}
	}
}
