package relay

import (
	"hash/maphash"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/store/ledger"
)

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
	// archiveDeadline restarts with each reply of archiveTags.
	archiveDeadline roundTime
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
	// deadline is set once half of the relays have sent everything that was due at dueAt.
	dueAt, deadline roundTime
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
		e.archiveTags, e.archiveDeadline = slices.Delete(e.archiveTags, index, index+1), 0
	}
}

// blockTable holds the headers near the head for which replies have arrived or are expected.
type blockTable[Owner any] []*trackedBlock[Owner]

type trackedBlock[Owner any] struct {
	blockKey
	// isDelivered is set once half of the relays have sent their replies.
	isCertified, isDelivered, isExpired bool
	certifiedAt                         roundTime
	// answered holds the circuits whose reply came before the certificate.
	answered []*circuit[Owner]
}

func (b *trackedBlock[Owner]) isActive() bool { return b.isCertified && !b.isExpired }

func (t *blockTable[Owner]) getOrAdd(key blockKey) *trackedBlock[Owner] {
	for _, b := range slices.Backward(*t) {
		if b.blockKey == key {
			return b
		}
	}
	*t = append(*t, &trackedBlock[Owner]{blockKey: key})
	return (*t)[len(*t)-1]
}

func (t *blockTable[Owner]) getProgress(key blockKey) (isCertified, isDelivered bool) {
	b := t.getOrAdd(key)
	return b.isCertified, b.isDelivered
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
	if !isRecent(key.height, h.getHead()) {
		return
	}
	b := h.blocks.getOrAdd(key)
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
	h.rounds.wakeUp.notify()
}

// expectFrame expects a frame for a certified block from one relay, even without a circuit.
// The result has no owner, and the caller clears its expectation.
func (h *hop[Owner]) expectFrame(nextIndex int, key blockKey) *circuit[Owner] {
	c := &circuit[Owner]{nextIndex: nextIndex, isRemoved: true}
	c.heights = onion.HeightRange{First: key.height, Last: key.height}
	h.expectReply(c, h.blocks.getOrAdd(key), true)
	return c
}

// expectCertifiedHeights expects the replies of a new circuit for the blocks that are already certified.
// Exits serve all but the newest and those of a backlog in their spare time.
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
	for _, summary := range h.ledger.ListSummaries(c.heights.First, last, maxListedRecordCount) {
		tag := computeHeaderTag(summary.Hash)
		if summary.Flags.Has(ledger.FlagJointCertified) && !summary.Flags.Has(ledger.FlagRejected) && !slices.Contains(c.recentTags, tag) {
			c.archiveTags = append(c.archiveTags, tag)
		}
	}
	h.catchingUp = append(h.catchingUp, c)
}

// startFrame returns the function that records one reply of a frame for the block with key.
func (h *hop[Owner]) startFrame(key blockKey, isCertified bool) func(*circuit[Owner]) {
	var early *trackedBlock[Owner]
	if isCertified {
		h.expectBlock(key)
	} else if b := h.blocks.getOrAdd(key); !b.isCertified {
		early = b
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
