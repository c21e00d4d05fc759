package circuit

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/peers"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/transport"
)

// MaxCircuitReplyCount bounds the traffic that an exit or a middle can cause on one circuit.
const MaxCircuitReplyCount = 16 * onion.SpanLength

// dummyReply replaces an absent reply.
var dummyReply [relayproto.MaxReplySize]byte

// hop holds the circuits that an entry has at middles, or a middle at exits, and the deadlines
// of their replies. Its owner's mutex guards it. Owner is what the owner knows about one circuit.
type hop[Owner any] struct {
	*Config
	hopConfig
	links  []hopLink[Owner] // By the index of the next relay.
	blocks blockTable[Owner]
	// catchingUp holds the circuits that may await replies for old blocks.
	catchingUp     []*circuit[Owner]
	archiveCheckAt rounds.Time
	// tickCount dates requests.
	tickCount int
}

type hopConfig struct {
	requestKind, closeKind transport.Kind
	// minTimeout is the least time that a reply for a recent block may take,
	// and archiveTimeout the most between a circuit's replies for old blocks.
	minTimeout, archiveTimeout time.Duration
	// maxLag is the most by which a relay may trail half of the others when they have no slack.
	maxLag time.Duration
}

type hopLink[Owner any] struct {
	// Removed circuits stay in these slices until their next compaction.
	unsent       []*circuit[Owner]
	sent         []*circuit[Owner]    // In ascending order of id.
	groups       []*replyGroup[Owner] // Oldest first.
	circuitCount int
	lastID       uint64
	closedIDs    []uint64
}

type circuit[Owner any] struct {
	lifetime
	expectation
	owner       Owner
	nextIndex   int
	id, batchID uint64 // On the link to the next relay; 0 until the request is sent.
	layer       []byte // nil once the request is sent.
	addedTick   int
	// Bit i of repliedMask is set once a reply for height heights.First+i has been passed on.
	repliedMask uint32
	replyCount  uint16
	isRemoved   bool
}

func (c *circuit[Owner]) getHeightBit(height uint64) uint32 { return 1 << (height - c.heights.First) }

// acceptsReply is false once the circuit is over its quota.
func (c *circuit[Owner]) acceptsReply(height uint64) bool {
	return !c.isRemoved && c.heights.Contains(height) && c.replyCount < MaxCircuitReplyCount
}

// needsClose reports whether the next relay would send further replies on c.
func (c *circuit[Owner]) needsClose(head uint64) bool { return c.id != 0 && c.heights.Last > head }

func newHop[Owner any](config *Config, role hopConfig) *hop[Owner] {
	h := &hop[Owner]{Config: config, hopConfig: role, links: make([]hopLink[Owner], config.CountRelays())}
	for index := range h.links {
		h.links[index].lastID = rand.Uint64() >> 1 // Keeps the IDs of successive processes apart.
	}
	return h
}

// listCircuits iterates over the circuits through one relay. The caller may remove them meanwhile.
func (h *hop[Owner]) listCircuits(nextIndex int) iter.Seq[*circuit[Owner]] {
	return func(yield func(*circuit[Owner]) bool) {
		for _, circuits := range [...][]*circuit[Owner]{h.links[nextIndex].sent, h.links[nextIndex].unsent} {
			for _, c := range circuits {
				if !c.isRemoved && !yield(c) {
					return
				}
			}
		}
	}
}

// findCircuit returns nil if the link has no circuit with circuitID.
func (h *hop[Owner]) findCircuit(nextIndex int, circuitID uint64) *circuit[Owner] {
	sent := h.links[nextIndex].sent
	index, found := slices.BinarySearchFunc(sent, circuitID, func(c *circuit[Owner], id uint64) int { return cmp.Compare(c.id, id) })
	if !found || sent[index].isRemoved {
		return nil
	}
	return sent[index]
}

func (h *hop[Owner]) addCircuit(c *circuit[Owner], head uint64) {
	link := &h.links[c.nextIndex]
	link.unsent = append(link.unsent, c)
	link.circuitCount++
	c.addedTick = h.tickCount
	h.expectCertifiedHeights(c, head)
}

// removeCircuit does not tell the next relay.
func (h *hop[Owner]) removeCircuit(c *circuit[Owner]) {
	c.isRemoved, c.recentTags, c.archiveTags = true, nil, nil
	h.links[c.nextIndex].circuitCount--
}

// addClose tells the next relay, in a later batch, that c has been removed.
func (h *hop[Owner]) addClose(c *circuit[Owner]) {
	link := &h.links[c.nextIndex]
	if c.needsClose(h.GetHead()) && len(link.closedIDs) < relayproto.MaxLinkCircuitCount {
		link.closedIDs = append(link.closedIDs, c.id)
	}
}

// queueRequests sends the requests that start at most at maxFirstHeight.
// Old heights get batches of their own, which an exit may refuse.
func (h *hop[Owner]) queueRequests(maxFirstHeight uint64) {
	lowestRecentHeight, tip := h.History.FindLowestRecentHeight(), h.GetTip()
	for nextIndex := range h.links {
		var recent, old []*circuit[Owner]
		link := &h.links[nextIndex]
		link.unsent = slices.DeleteFunc(link.unsent, func(c *circuit[Owner]) bool {
			switch {
			case c.isRemoved:
			case c.heights.First > maxFirstHeight:
				return false
			case c.heights.Last >= lowestRecentHeight:
				recent = append(recent, c)
			default:
				old = append(old, c)
			}
			return true
		})
		h.queueBatches(nextIndex, recent, tip)
		h.queueBatches(nextIndex, old, tip)
	}
}

// queueBatches assigns circuit IDs after shuffling, so that neither order nor ID identifies a circuit's origin.
// A batch of renewals causes no write if its middle would hold it for another block anyway.
func (h *hop[Owner]) queueBatches(nextIndex int, due []*circuit[Owner], tip uint64) {
	link := &h.links[nextIndex]
	peers.Shuffle(due)
	for batch := range slices.Chunk(due, relayproto.MaxBatchLength) {
		requests, batchID := make([]relayproto.Request, len(batch)), link.lastID+1
		urgency := rounds.WithNextWrite
		for index, c := range batch {
			link.lastID++
			requests[index] = relayproto.Request{CircuitID: link.lastID, Heights: c.heights, Layer: c.layer}
			c.id, c.batchID, c.layer = link.lastID, batchID, nil
			if c.heights.First <= tip+mixHeightCount+1 {
				urgency = rounds.WithNextStep
			}
		}
		link.sent = append(link.sent, batch...)
		h.QueueControl(nextIndex, h.requestKind, urgency, relayproto.EncodeRequests(requests))
	}
}

// handleTick passes expired circuits to remove.
func (h *hop[Owner]) handleTick(remove func(*circuit[Owner])) {
	head, now := h.GetHead(), time.Now()
	for nextIndex := range h.links {
		for c := range h.listCircuits(nextIndex) {
			if c.checkExpired(head, now) && len(c.recentTags) == 0 {
				remove(c)
			}
		}
		link := &h.links[nextIndex]
		link.sent = slices.DeleteFunc(link.sent, func(c *circuit[Owner]) bool { return c.isRemoved })
	}
	h.tickCount++
	h.blocks.removeBelow(max(subtractHeights(head, onion.SpanLength), h.Ledger.PrunedHeight()+1))
}

func (h *hop[Owner]) queueCloses(nextIndex int) {
	link := &h.links[nextIndex]
	slices.Sort(link.closedIDs)
	for batch := range slices.Chunk(link.closedIDs, relayproto.MaxBatchLength) {
		h.QueueControl(nextIndex, h.closeKind, rounds.WithNextTick, relayproto.EncodeCloses(batch))
	}
	link.closedIDs = nil
}

// pairReplies iterates over those of circuits that accept a reply at the frame's height. It yields
// each with its reply, or with nil if the frame has none. circuits is in ascending order of id.
func pairReplies[Owner any](circuits []*circuit[Owner], replies *relayproto.Replies) iter.Seq2[*circuit[Owner], []byte] {
	return func(yield func(*circuit[Owner], []byte) bool) {
		index, replyCount := 0, replies.Len()
		for _, c := range circuits {
			var paired []byte
			for ; index < replyCount; index++ {
				circuitID, reply := replies.GetEntry(index)
				if circuitID > c.id {
					break
				}
				if circuitID == c.id {
					paired = reply
				}
			}
			if c.acceptsReply(replies.Height) && !yield(c, paired) {
				return
			}
		}
	}
}
