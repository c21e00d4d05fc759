package sampler

import (
	"bytes"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
)

const (
	contactsKey     = "contacts"
	contactsVersion = 1
)

// recordFallbackContacts is called when the node has no backlog. If the node then goes offline, its contacts know
// the height at which its backlog starts, so they must not be the exits of its catch-up, even after a restart.
func (s *Sampler) recordFallbackContacts() {
	var relayIndices []int
	for _, c := range s.connections {
		if !s.isPreferred(c.relayIndex) {
			relayIndices = append(relayIndices, c.relayIndex)
		}
	}
	s.storeFallbackContacts(relayIndices)
}

// addFallbackContact is called for a new connection. Its relay sees when the node stops, and could match that
// with the circuits of a restart, also if the node completes no block in between.
func (s *Sampler) addFallbackContact(addedIndex int) {
	var relayIndices []int
	for relayIndex := range s.relayRanks {
		if s.fallbackContacts.Has(relayIndex) || relayIndex == addedIndex && !s.isPreferred(relayIndex) {
			relayIndices = append(relayIndices, relayIndex)
		}
	}
	s.storeFallbackContacts(relayIndices)
}

func (s *Sampler) storeFallbackContacts(relayIndices []int) {
	contacts := wire.NewBitmap(len(s.relayRanks), relayIndices)
	if contacts.Count()+s.fallbackContacts.Count() == 0 || bytes.Equal(contacts, s.fallbackContacts) {
		return
	}
	s.fallbackContacts = contacts
	s.output.Writes = append(s.output.Writes, Write{contactsKey, append([]byte{contactsVersion}, contacts...)})
}

// loadFallbackContacts ignores a value of another version, which affects only the choice of exits.
func (s *Sampler) loadFallbackContacts() error {
	value, err := s.Store.Get(contactsKey)
	if err != nil {
		return fmt.Errorf("read key %q: %w", contactsKey, err)
	}
	if contacts, found := bytes.CutPrefix(value, []byte{contactsVersion}); found {
		s.fallbackContacts = contacts
	}
	return nil
}
