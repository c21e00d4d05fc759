package sampler

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

const (
	// contactLifetime exceeds the time in which a node rebuilds its circuits and catches up after a change of entry.
	contactLifetime = time.Minute
	// freshContactAge exceeds the duration of a failover.
	freshContactAge = 8 * time.Second
	// recentExitAge is how long after the confirmation of a circuit its exit is not dialed.
	recentExitAge = 2 * time.Second

	entryKey     = "entry"
	entryVersion = 1
)

// contact is a closed connection or a failed dial. Either showed the node's address to the
// relay, which could attribute to it an unscheduled circuit that arrives soon afterwards.
type contact struct {
	relayIndex int
	endedAt    time.Time
}

func (s *Sampler) recordContact(relayIndex int) {
	s.contacts = slices.DeleteFunc(s.contacts, func(earlier contact) bool { return earlier.relayIndex == relayIndex })
	s.contacts = append(s.contacts, contact{relayIndex, s.now})
}

// listRecentExits returns the relays that a dial could reach together with one of the node's circuits. It omits
// the least used until a third of the roster remains besides the entry, which thus cannot block every honest relay.
func (s *Sampler) listRecentExits() []int {
	circuitCounts := make([]int, len(s.entryOrder))
	for _, c := range s.circuits {
		if !c.isEstablished || s.now.Sub(c.establishedAt) < recentExitAge {
			circuitCounts[c.Exit]++
		}
	}
	order := slices.SortedStableFunc(slices.Values(s.entryOrder), func(a, b int) int { return circuitCounts[a] - circuitCounts[b] })
	return slices.DeleteFunc(order[lightproto.GetFaultLimit(len(order))+1:], func(relayIndex int) bool { return circuitCounts[relayIndex] == 0 })
}

// listContacts returns the relays, besides the entry, that saw the node's address recently or will
// see it in the next failover, those that could infer the most last. They are fewer than half
// of the roster, so that enough others remain for the circuits.
func (s *Sampler) listContacts() []int {
	var older, upcoming, fresh, relayIndices []int
	for _, ended := range s.contacts {
		if age := s.now.Sub(ended.endedAt); age < freshContactAge {
			fresh = append(fresh, ended.relayIndex)
		} else if age < contactLifetime {
			older = append(older, ended.relayIndex)
		}
	}
	for offset := lightproto.GetFaultLimit(len(s.entryOrder)) - 1; offset >= 0; offset-- {
		upcoming = append(upcoming, s.entryOrder[(s.nextEntry+offset)%len(s.entryOrder)])
	}
	for _, relayIndex := range slices.Concat(older, upcoming, fresh, slices.Sorted(maps.Keys(s.connections))) {
		if relayIndex != s.primary.relayIndex {
			relayIndices = append(removeElement(relayIndices, relayIndex), relayIndex)
		}
	}
	return relayIndices[max(0, len(relayIndices)-s.getMaxContactCount()):]
}

// getMaxContactCount is at least a third of the roster, so that many connections and one more include an honest relay.
func (s *Sampler) getMaxContactCount() int { return (len(s.entryOrder) - 1) / 2 }

// storeEntry makes a restarted node return to its entry, which as an exit would recognize the node's backlog.
func (s *Sampler) storeEntry() {
	s.output.Writes = append(s.output.Writes, Write{entryKey, binary.BigEndian.AppendUint16([]byte{entryVersion}, uint16(s.primary.relayIndex))})
}

// loadEntry keeps the first entry of the order if the stored one is absent, damaged or not in the roster.
func (s *Sampler) loadEntry() error {
	value, err := s.Store.Get(entryKey)
	if err != nil {
		return fmt.Errorf("read key %q: %w", entryKey, err)
	}
	reader := wire.NewReader(value)
	reader.ExpectVersion(entryVersion)
	if relayIndex := int(reader.ReadUint16()); reader.Finish() == nil {
		s.nextEntry = max(0, slices.Index(s.entryOrder, relayIndex))
	}
	return nil
}
