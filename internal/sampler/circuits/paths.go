package circuits

import (
	"math"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/square"
)

// minIdealExitCount relays that are neither contacts nor suspects carry all circuits. A single one would link all of a node's cells.
const minIdealExitCount = 2

// maxDrawCount ends the draws of a hop if all suitable relays have a low weight.
const maxDrawCount = 16

// maxExtendedLength is about the length of the blocks whose parity rows an exit keeps in memory.
const maxExtendedLength = 2 * square.MaxBlockLength

// pathState holds what a node knows about relays as middles and exits.
type pathState struct {
	// suspects holds a relay once for each of its circuits that failed since its last success, until suspicionEndsAt.
	suspects        []int
	suspicionEndsAt time.Time
	// workingRelays holds the middles and exits that answered workingHeight, the highest height that any did.
	workingRelays        []int
	workingHeight        uint64
	middleKeys, exitKeys spareKeys
}

// relayTraits is what matters about one relay for one position of one path.
type relayTraits struct {
	failureCount int
	// useCount counts the circuits with overlapping heights that have the relay in the same position.
	useCount int
	// isUntested is set, while any relay is suspect, unless the relay is on a working circuit.
	isUntested, isContact, wasContact bool
	// hasZeroWeight outweighs useCount, because in a small roster the only unused relay may be the slow one.
	hasZeroWeight bool
	// lacksSpareKey is set if the circuit is urgent and the relay would need a key agreement.
	lacksSpareKey bool
}

// rankUsability returns a penalty that outweighs up to eight others.
func (r relayTraits) rankUsability(isOnPath, isDown bool) int {
	return (step.EncodePenalties(isOnPath, isDown)<<16 + r.failureCount) << 8
}

func (t *Table) hasSuspects() bool { return !t.HasPassed(t.suspicionEndsAt) }

// recordWorkingPath notes that c delivered all of its samples at height.
func (t *Table) recordWorkingPath(c *circuit, height uint64) {
	t.suspects = step.RemoveElement(step.RemoveElement(t.suspects, c.Middle), c.Exit)
	if height > t.workingHeight {
		t.workingHeight, t.workingRelays = height, t.workingRelays[:0]
	}
	if height == t.workingHeight {
		t.workingRelays = append(t.workingRelays, c.Middle, c.Exit)
	}
}

// suspectPath suspects the relays that may have caused fault. A middle that blames the exit is believed if it works elsewhere.
func (t *Table) suspectPath(c *circuit, fault replyFault) {
	if fault == middleFault || (fault == exitFault && !slices.Contains(t.workingRelays, c.Middle)) {
		t.SuspectRelay(c.Middle)
	}
	if fault != middleFault {
		t.SuspectRelay(c.Exit)
	}
}

// SuspectRelay counts one failed circuit against a relay.
func (t *Table) SuspectRelay(relayIndex int) {
	if !t.hasSuspects() {
		t.suspects = nil
	}
	t.suspects, t.suspicionEndsAt = step.AppendBounded(t.suspects, relayIndex, lightproto.MaxCircuitCount), t.Now.Add(step.RebalanceInterval)
}

// listTraits describes every relay for the position of c that getPosition reads.
func (t *Table) listTraits(c *circuit, keys spareKeys, getPosition func(*circuit) int) []relayTraits {
	traits, hasSuspects := make([]relayTraits, len(t.Network.Relays)), t.hasSuspects()
	for relayIndex := range traits {
		traits[relayIndex] = relayTraits{
			isUntested: hasSuspects && !slices.Contains(t.workingRelays, relayIndex), lacksSpareKey: !c.isRenewal,
			isContact: t.connections.IsContact(relayIndex), wasContact: t.connections.WasContact(relayIndex),
			hasZeroWeight: t.failover.GetWeight(relayIndex) == 0,
		}
	}
	for _, key := range keys {
		traits[key.RelayIndex].lacksSpareKey = false
	}
	for _, relayIndex := range t.suspects {
		traits[relayIndex].failureCount += step.EncodePenalties(hasSuspects)
	}
	for _, b := range t.blocks.ListPending(c.Heights) {
		// The path must add relays to those that have served b, and contacts must not become preferable to them.
		for relayIndex, spent := 0, b.ListSpentRelays(); spent != nil && relayIndex < len(traits); relayIndex++ {
			if relay := &traits[relayIndex]; relay.isContact || relay.wasContact || slices.Contains(spent, relayIndex) {
				relay.failureCount = max(relay.failureCount, 1)
			}
		}
	}
	for _, other := range t.circuits {
		if other.Heights.First <= c.Heights.Last && c.Heights.First <= other.Heights.Last {
			traits[getPosition(other)].useCount++
		}
	}
	if hasSuspects {
		if previous := t.findCovering(c.Class, c.Heights.First-1); previous != nil {
			traits[getPosition(previous)].useCount = 0 // A renewal may keep a working path.
		}
		// Otherwise all circuits would crowd onto the one relay with the fewest failures.
		for relayIndex := range traits {
			traits[relayIndex].failureCount += traits[relayIndex].useCount
		}
	}
	return traits
}

// DrawPath returns a path for a new circuit through the entry.
func (t *Table) DrawPath(subscription onion.Subscription, isRenewal bool) onion.Path {
	c := &circuit{isRenewal: isRenewal}
	c.Subscription, c.Entry = subscription, t.connections.Entry().RelayIndex
	c.Exit = t.chooseExit(c)
	c.Middle = t.chooseMiddle(c)
	return c.Path
}

// chooseExit avoids contacts. They could attribute an unscheduled circuit to the node
// by its timing, and the renewal that follows it by its first height.
func (t *Table) chooseExit(c *circuit) int {
	traits := t.listTraits(c, t.exitKeys, func(other *circuit) int { return other.Exit })
	isIdeal := func(relayIndex int) bool {
		return !traits[relayIndex].isContact && !traits[relayIndex].wasContact && !t.failover.IsDown(relayIndex) && !slices.Contains(t.suspects, relayIndex)
	}
	// The ranks are a permutation of the relay indices.
	canAvoidContacts := t.hasSuspects() && step.CountElements(t.connections.RelayRanks, isIdeal) >= minIdealExitCount
	needsCache := t.needsCachingExit(c)
	return t.drawWeightedRelay(traits, func(relayIndex int) int {
		relay := traits[relayIndex]
		if canAvoidContacts && !isIdeal(relayIndex) {
			relay.failureCount += lightproto.MaxCircuitCount // This exceeds any useCount.
		}
		lacksCache := needsCache && !custody.IsCachedByRelay(len(traits), relayIndex, c.Class)
		return relay.rankUsability(relayIndex == c.Entry, t.failover.IsDown(relayIndex)) +
			step.EncodePenalties(relay.isContact, relay.wasContact, lacksCache, relay.hasZeroWeight, relay.useCount > 0, relay.isUntested, relay.lacksSpareKey)
	})
}

// needsCachingExit reports whether c covers blocks that are too old or too large for any exit to serve from memory.
// An exit that caches the class reads its rows from disk, and any other must extend or fetch each block.
func (t *Table) needsCachingExit(c *circuit) bool {
	totalLength := 0
	for _, b := range t.blocks.ListPending(c.Heights) {
		totalLength += b.Geometry().BlockLength
	}
	return totalLength > maxExtendedLength || t.blocks.IsOldHeight(c.Heights.First)
}

func (t *Table) chooseMiddle(c *circuit) int {
	traits := t.listTraits(c, t.middleKeys, func(other *circuit) int { return other.Middle })
	return t.drawWeightedRelay(traits, func(relayIndex int) int {
		relay := traits[relayIndex]
		if t.hasSuspects() && !relay.isUntested {
			relay.failureCount -= relay.useCount // Unlike an exit, a working middle may carry all classes.
		}
		return relay.rankUsability(relayIndex == c.Entry || relayIndex == c.Exit, t.failover.Incarnations()[relayIndex] == 0) +
			step.EncodePenalties(relay.isUntested, relay.hasZeroWeight, relay.useCount > 0, relay.lacksSpareKey)
	})
}

// drawWeightedRelay draws among the relays with the lowest penalty, in proportion to their weights.
// A relay that loses a draw also loses the preference for its spare key, which would otherwise outweigh its weight.
func (t *Table) drawWeightedRelay(traits []relayTraits, getPenalty func(relayIndex int) int) int {
	for drawCount := 1; ; drawCount++ {
		relayIndex := t.chooseLowestPenalty(getPenalty)
		if weight := t.failover.GetWeight(relayIndex); weight == 1 || drawCount == maxDrawCount || t.Random.Float64() < weight {
			return relayIndex
		}
		traits[relayIndex].lacksSpareKey = true
	}
}

// chooseLowestPenalty draws one of the relays with the lowest penalty.
func (t *Table) chooseLowestPenalty(getPenalty func(relayIndex int) int) int {
	candidates, lowestPenalty := make([]int, 0, 256), math.MaxInt
	for relayIndex := range t.Network.Relays {
		if penalty := getPenalty(relayIndex); penalty < lowestPenalty {
			candidates, lowestPenalty = append(candidates[:0], relayIndex), penalty
		} else if penalty == lowestPenalty {
			candidates = append(candidates, relayIndex)
		}
	}
	return candidates[t.Random.IntN(len(candidates))]
}
