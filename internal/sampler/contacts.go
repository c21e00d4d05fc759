package sampler

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/wire"
)

const (
	// contactLifetime exceeds the time in which a node rebuilds its circuits and catches up after a change of entry.
	contactLifetime = time.Minute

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

// listContacts returns the relays, besides the entry, that saw the node's address recently or
// will see it in the next failover, in that order. They are fewer than half of the roster, so
// that enough others remain for the circuits.
func (s *Sampler) listContacts() (relayIndices []int) {
	for _, ended := range s.contacts {
		if s.connections[ended.relayIndex] == nil && s.now.Sub(ended.endedAt) < contactLifetime {
			relayIndices = append(relayIndices, ended.relayIndex)
		}
	}
	for _, relayIndex := range s.entryOrder {
		if open := s.connections[relayIndex]; open != nil && open != s.primary {
			relayIndices = append(relayIndices, relayIndex)
		}
	}
	for offset := range len(s.entryOrder) / 6 {
		relayIndex := s.entryOrder[(s.nextEntry+offset)%len(s.entryOrder)]
		relayIndices = append(removeElement(relayIndices, relayIndex), relayIndex)
	}
	return relayIndices[max(0, len(relayIndices)-(len(s.entryOrder)-1)/2):]
}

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
