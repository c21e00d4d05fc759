package linkability

import (
	"math/big"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// nodeID is the pseudonym that replaces a light node's addresses. The guesser
// thus recognizes a node across address changes and behind a shared address.
type nodeID = history.LightID

// The events of a circuit whose first occurrence both its entry and its exit observe.
const (
	eventRequest = iota
	eventReply
	eventClose
	eventCount
)

// eventTimes is zero for an event that did not occur.
type eventTimes [eventCount]history.Time

// purpose is why a circuit was built, as its exit infers from its class and heights.
// A larger value tends to have a smaller anonymity set.
type purpose uint8

const (
	purposeRenewal purpose = iota
	purposeStartUp
	purposeJoin
	purposeCatchUp
	purposeCount
	// purposePreparation marks the path of a spare key, which carries no cells.
	purposePreparation = purposeCount
)

func inferPurpose(class onion.Class, heights onion.HeightRange, head uint64) purpose {
	endsOnSchedule := (heights.Last+1-uint64(class)*onion.GroupLength)%onion.SpanLength == 0
	switch {
	case head == 0:
		return purposeStartUp
	case heights.First+1 < head:
		return purposeCatchUp
	case heights.First > head+1 && heights.First%onion.GroupLength == 0 && endsOnSchedule:
		return purposeRenewal
	}
	return purposeJoin
}

// view is one relay's indexed log.
type view struct {
	// head is the newest height that the relay has served.
	head uint64
	// As an entry or a standby, in time order.
	sessions []*session
	// sessionNodes has the bit of each node in sessions. It spares the guesser most searches of those.
	sessionNodes big.Int
	actions      [actionCount][]actionEvent
	// clientsByEntry lists the nodes that named each entry, and backlogs those that reported a stale head, by the height after it.
	clientsByEntry map[int][]nodeID
	backlogs       map[uint64][]nodeID
	// As an entry.
	entryCircuits map[Tag]*entryCircuit
	cohorts       map[cohort][]*entryCircuit
	// As a middle, by the tag of the exit's layer.
	forwards map[Tag]forward
	// As an exit.
	exitCircuits []*exitCircuit
	// In all three roles, by block.
	recoveries map[Tag]*recoveryView
}

func (v *view) hasSession(node nodeID) bool { return v.sessionNodes.Bit(int(node)) == 1 }

// session is one connection of a light node, or the part of one during which the relay was the node's entry.
type session struct {
	node           nodeID
	relayIndex     int32
	isSubscription bool
	start, end     history.Time
	// startHead and endHead are the newest heights at start and at end.
	startHead, endHead uint64
}

func (s *session) overlaps(start, end history.Time) bool { return s.start <= end && start < s.end }

// cohort holds the fields of a circuit that are equal at its entry and its exit.
type cohort struct {
	middleIndex int
	heights     onion.HeightRange
}

type entryCircuit struct {
	*session // The connection.
	heights  onion.HeightRange
	times    eventTimes
}

type forward struct {
	entryIndex       int
	entryTag, keyTag Tag
}

type exitCircuit struct {
	cohort
	// seeds holds the seed of each group that heights overlaps.
	seeds     []onion.Seed
	tag       Tag
	times     eventTimes
	exitIndex int32
	purpose   purpose
	// preparation is how the key of the exit's layer arrived, if it was a spare key.
	preparation *exitCircuit
}

// getSeed returns the seed of the group of height, which the circuit must overlap.
func (c *exitCircuit) getSeed(height uint64) onion.Seed {
	return c.seeds[height/onion.GroupLength-c.heights.First/onion.GroupLength]
}

// cell is one light node's sample of one block. The seed means nothing to a relay that has not seen it.
type cell struct {
	seed   onion.Seed
	height uint64
}
