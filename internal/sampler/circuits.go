package sampler

import (
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
)

// circuitTable holds the circuits through the entry.
type circuitTable struct {
	circuits      []*circuit // In the order of opening.
	lastCircuitID uint16
	// renewalLeads holds, by class, how many heights before its start the next renewal is sent.
	renewalLeads [onion.ClassCount]uint64
	// reopenAt is the end of the retry delay of an overloaded circuit: at index 1 if it was urgent, and else at 0.
	reopenAt [2]time.Time
}

// circuitState is the state of a circuit in the table. A circuit that is lost, has failed or is unused leaves the table.
type circuitState uint8

const (
	circuitOpening circuitState = iota
	circuitEstablished
)

type circuit struct {
	onion.Request
	id       uint16
	keys     onion.Keys
	state    circuitState
	openedAt time.Time
	// isRenewal marks a circuit that middles forward in one batch with other nodes' renewals.
	isRenewal bool
	// Bit i of abandonedMask is set if another circuit takes over at height Heights.First+i.
	abandonedMask uint32
}

func (c *circuit) getHeightBit(height uint64) uint32 { return 1 << (height - c.Heights.First) }

func (c *circuit) coversHeight(height uint64) bool {
	return c.Heights.Contains(height) && c.abandonedMask&c.getHeightBit(height) == 0
}

func (s *Sampler) findCircuit(circuitID uint16) *circuit {
	for _, c := range s.circuits {
		if c.id == circuitID {
			return c
		}
	}
	return nil
}

func (s *Sampler) findCovering(class onion.Class, height uint64) *circuit {
	for _, c := range s.circuits {
		if c.Class == class && c.coversHeight(height) {
			return c
		}
	}
	return nil
}

func (s *Sampler) isSubscribed() bool {
	nextHeight := s.findTip() + 1
	for class := range onion.Class(onion.ClassCount) {
		if c := s.findCovering(class, nextHeight); c == nil || c.state != circuitEstablished {
			return false
		}
	}
	return true
}

// isUrgent reports whether heights include the newest block or a later one.
func (s *Sampler) isUrgent(heights onion.HeightRange) bool { return heights.Last >= s.head }

func (s *Sampler) openCircuit(class onion.Class, heights onion.HeightRange, isRenewal bool) {
	s.lastCircuitID++
	for s.findCircuit(s.lastCircuitID) != nil {
		s.lastCircuitID++
	}
	c := &circuit{id: s.lastCircuitID, openedAt: s.now, isRenewal: isRenewal}
	c.Subscription = onion.NewSubscription(class, heights, s.Secret.newDeriver().deriveSeed)
	c.Entry = s.entry.relayIndex
	exit := s.takeKey(c, &s.exitKeys, s.chooseExit(c))
	c.Exit = exit.RelayIndex
	middle := s.takeKey(c, &s.middleKeys, s.chooseMiddle(c))
	c.Middle = middle.RelayIndex
	c.Validity = onion.Validity{IssueHeight: s.estimateHead(), Incarnation: s.entry.incarnations[c.Middle]}
	open := &lightproto.Open{Route: lightproto.Route{CircuitID: c.id, MiddleIndex: c.Middle, Heights: heights}}
	open.Layer, c.keys = c.Seal(s.Network, middle, exit)
	s.circuits = append(s.circuits, c)
	s.sendMessage(s.entry.connection, open)
}

func (s *Sampler) closeCircuit(c *circuit) {
	s.circuits = removeElement(s.circuits, c)
	s.queueMessage(s.entry.connection, &lightproto.Close{CircuitID: c.id})
}

// removeLostCircuit also postpones renewals and spare keys, which would compete with all nodes' replacements.
func (s *Sampler) removeLostCircuit(c *circuit) {
	s.circuits = removeElement(s.circuits, c)
	s.hasLostCircuit = true
	s.prepareAt = s.now.Add(repairDelay + s.drawDuration(repairDelay))
	s.renewAt = s.now.Add(repairDelay/4 + s.drawDuration(repairDelay))
}

func (s *Sampler) handleCircuitStatus(status *lightproto.CircuitStatus) {
	c := s.findCircuit(status.CircuitID)
	if c == nil {
		return
	}
	if status.State == lightproto.CircuitEstablished {
		c.state = circuitEstablished
		return
	}
	if status.State == lightproto.CircuitOverloaded {
		s.reopenAt[encodePenalties(s.isUrgent(c.Heights))] = s.addJitter(lightproto.OverloadRetryDelay)
	}
	// The middle disagrees with the entry's hints, and would refuse the same path again.
	if status.State == lightproto.CircuitLost && c.state == circuitOpening && !s.entry.isDown[c.Middle] && !s.entry.isDown[c.Exit] {
		s.suspectPath(c, exitFault)
	}
	s.removeLostCircuit(c)
	s.chargeEntry(lostCircuitCost)
}
