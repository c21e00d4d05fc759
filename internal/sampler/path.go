package sampler

import (
	"math"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// pathState holds what a node knows about relays as middles and exits.
type pathState struct {
	// suspects holds a relay once for each of its circuits that failed since its last success, until suspicionEndsAt.
	suspects        []int
	suspicionEndsAt time.Time
	// workingRelays holds the middles and exits that answered workingHeight, the highest height that any did.
	workingRelays []int
	workingHeight uint64
	// fallbackContacts holds the relays, besides the preferred ones, that were connected when the node last had no backlog, or since.
	fallbackContacts     wire.Bitmap
	middleKeys, exitKeys spareKeys
}

// encodePenalties returns a number that orders lists of penalties lexicographically.
func encodePenalties(penalties ...bool) (encoded int) {
	for _, penalty := range penalties {
		encoded *= 2
		if penalty {
			encoded++
		}
	}
	return encoded
}

// relayTraits is what matters about one relay for one path.
type relayTraits struct {
	failureCount int
	// isUntested is set, while any relay is suspect, unless the relay is on a working circuit.
	isUntested bool
	// isContact and wasContact mark a relay that sees the node's address, or saw it recently.
	isContact, wasContact bool
	// useCount counts the circuits with overlapping heights that have the relay in the same position.
	useCount    int
	hasSpareKey bool
}

// rankUsability returns a penalty that outweighs up to eight others.
func (t relayTraits) rankUsability(isOnPath, isDown bool) int {
	return (encodePenalties(isOnPath, isDown)<<16 + t.failureCount) << 8
}

func (s *Sampler) hasSuspects() bool { return !s.hasPassed(s.suspicionEndsAt) }

// listTraits leaves useCount and hasSpareKey unset. It is inlined, so the traits of up to 64 relays stay on the caller's stack.
func (s *Sampler) listTraits() []relayTraits { return s.fillTraits(make([]relayTraits, 0, 64)) }

func (s *Sampler) fillTraits(buffer []relayTraits) []relayTraits {
	traits := slices.Grow(buffer, len(s.relayRanks))[:len(s.relayRanks)]
	hasSuspects := s.hasSuspects()
	for relayIndex := range traits {
		traits[relayIndex] = relayTraits{isUntested: hasSuspects, isContact: s.isPreferred(relayIndex)}
		traits[relayIndex].wasContact = s.fallbackContacts.Has(relayIndex)
	}
	for relayIndex := range s.closedAt {
		traits[relayIndex].wasContact = traits[relayIndex].wasContact || s.wasRecentlyClosed(relayIndex)
	}
	for _, c := range s.connections {
		traits[c.relayIndex].isContact = true
	}
	if hasSuspects {
		for _, relayIndex := range s.suspects {
			traits[relayIndex].failureCount++
		}
		for _, relayIndex := range s.workingRelays {
			traits[relayIndex].isUntested = false
		}
	}
	return traits
}

// recordWorkingPath notes that c delivered all of its samples at height.
func (s *Sampler) recordWorkingPath(c *circuit, height uint64) {
	s.suspects = removeElement(removeElement(s.suspects, c.Middle), c.Exit)
	if height > s.workingHeight {
		s.workingHeight = height
		s.workingRelays = s.workingRelays[:0]
	}
	if height == s.workingHeight {
		s.workingRelays = append(s.workingRelays, c.Middle, c.Exit)
	}
}

// suspectPath suspects the relays that may have caused fault. A middle that blames the exit is believed if it works elsewhere.
func (s *Sampler) suspectPath(c *circuit, fault replyFault) {
	if !s.hasSuspects() {
		s.suspects = nil
	}
	s.suspects = s.suspects[max(0, len(s.suspects)-retryBurst):]
	s.suspicionEndsAt = s.now.Add(rebalanceInterval)
	if fault == middleFault || (fault == exitFault && !slices.Contains(s.workingRelays, c.Middle)) {
		s.suspects = append(s.suspects, c.Middle)
	}
	if fault != middleFault {
		s.suspects = append(s.suspects, c.Exit)
	}
}

func (s *Sampler) isUnscheduledExit(relayIndex int) bool {
	return slices.ContainsFunc(s.circuits, func(c *circuit) bool { return !c.isRenewal && c.Exit == relayIndex })
}

// minIdealExitCount relays that are neither contacts nor suspects carry all circuits. A single one would link all of a node's cells.
const minIdealExitCount = 2

func (s *Sampler) isIdealExit(relayIndex int, traits relayTraits) bool {
	return !traits.isContact && !traits.wasContact && !s.entry.isDown[relayIndex] && !slices.Contains(s.suspects, relayIndex)
}

func (s *Sampler) countIdealExits() (count int) {
	for relayIndex, traits := range s.listTraits() {
		if s.isIdealExit(relayIndex, traits) {
			count++
		}
	}
	return count
}

// chooseExit avoids contacts. They could attribute an unscheduled circuit to the node
// by its timing, and the renewal that follows it by its first height.
func (s *Sampler) chooseExit(c *circuit) int {
	isOld := s.isOldHeight(c.Heights.First)
	getExit := func(other *circuit) int { return other.Exit }
	canAvoidContacts := s.hasSuspects() && s.countIdealExits() >= minIdealExitCount
	return s.chooseRelay(c, s.exitKeys, getExit, func(relayIndex int, traits relayTraits) int {
		if canAvoidContacts && !s.isIdealExit(relayIndex, traits) {
			traits.failureCount += lightproto.MaxCircuitCount // This exceeds the useCount that chooseRelay adds.
		}
		lacksCache := isOld && !custody.IsCachedByRelay(len(s.relayRanks), relayIndex, c.Class)
		return traits.rankUsability(relayIndex == c.Entry, s.entry.isDown[relayIndex]) + encodePenalties(
			traits.isContact, traits.wasContact,
			lacksCache, traits.useCount > 0, traits.isUntested, !c.isRenewal && !traits.hasSpareKey)
	})
}

func (s *Sampler) chooseMiddle(c *circuit) int {
	getMiddle := func(other *circuit) int { return other.Middle }
	return s.chooseRelay(c, s.middleKeys, getMiddle, func(relayIndex int, traits relayTraits) int {
		if s.hasSuspects() && !traits.isUntested {
			traits.failureCount -= traits.useCount // Unlike an exit, a working middle may carry all classes.
		}
		isOnPath := relayIndex == c.Entry || relayIndex == c.Exit
		return traits.rankUsability(isOnPath, s.entry.incarnations[relayIndex] == 0) + encodePenalties(
			traits.isUntested, traits.useCount > 0, !c.isRenewal && !traits.hasSpareKey)
	})
}

// chooseRelay chooses the relay for one position of c.
func (s *Sampler) chooseRelay(
	c *circuit, keys spareKeys, getPosition func(*circuit) int, getPenalty func(int, relayTraits) int,
) int {
	traits := s.listTraits()
	s.avoidServingRelays(c, traits)
	for _, key := range keys {
		traits[key.RelayIndex].hasSpareKey = true
	}
	for _, other := range s.circuits {
		if other.Heights.First <= c.Heights.Last && c.Heights.First <= other.Heights.Last {
			traits[getPosition(other)].useCount++
		}
	}
	if s.hasSuspects() {
		if previous := s.findCovering(c.Class, c.Heights.First-1); previous != nil {
			traits[getPosition(previous)].useCount = 0 // A renewal may keep a working path.
		}
		// Otherwise all circuits would crowd onto the one relay with the fewest failures.
		for relayIndex := range traits {
			traits[relayIndex].failureCount += traits[relayIndex].useCount
		}
	}
	return s.chooseLowestPenalty(func(relayIndex int) int { return getPenalty(relayIndex, traits[relayIndex]) })
}

// chooseLowestPenalty returns a random one of the relays with the lowest penalty.
func (s *Sampler) chooseLowestPenalty(getPenalty func(relayIndex int) int) int {
	chosenIndex, lowestPenalty, tieCount := 0, math.MaxInt, 0
	for relayIndex := range s.relayRanks {
		penalty := getPenalty(relayIndex)
		if penalty < lowestPenalty {
			lowestPenalty, tieCount = penalty, 0
		}
		if penalty == lowestPenalty {
			tieCount++
			if s.Random.IntN(tieCount) == 0 {
				chosenIndex = relayIndex
			}
		}
	}
	return chosenIndex
}
