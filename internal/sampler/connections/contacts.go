package connections

import (
	"bytes"
	"fmt"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/sampler/step"
)

const contactsKey, contactsVersion = "contacts", 1

// IsContact reports whether a relay sees the node's address, or will.
func (t *Table) IsContact(relayIndex int) bool {
	return t.IsPreferred(relayIndex) || t.Find(relayIndex) != nil
}

// WasContact reports whether a relay saw the node's address recently, or when its backlog began.
func (t *Table) WasContact(relayIndex int) bool {
	closedAt, found := t.closedAt[relayIndex]
	return found && t.Now.Sub(closedAt) < step.ContactLifetime || t.fallbackContacts.Has(relayIndex)
}

// ResetFallbackContacts is called when the node has no backlog. If the node then goes offline, its contacts know
// the height at which its backlog starts, so they must not be the exits of its catch-up, even after a restart.
func (t *Table) ResetFallbackContacts() {
	var relayIndices []int
	for _, c := range t.connections {
		if !t.IsPreferred(c.RelayIndex) {
			relayIndices = append(relayIndices, c.RelayIndex)
		}
	}
	t.saveFallbackContacts(relayIndices)
}

// addFallbackContact is called for a new connection. Its relay sees when the node stops, and could match that
// with the circuits of a restart, also if the node completes no block in between.
func (t *Table) addFallbackContact(addedIndex int) {
	var relayIndices []int
	for relayIndex := range t.RelayRanks {
		if t.fallbackContacts.Has(relayIndex) || relayIndex == addedIndex && !t.IsPreferred(relayIndex) {
			relayIndices = append(relayIndices, relayIndex)
		}
	}
	t.saveFallbackContacts(relayIndices)
}

func (t *Table) saveFallbackContacts(relayIndices []int) {
	contacts := wire.NewBitmap(len(t.RelayRanks), relayIndices)
	if contacts.Count()+t.fallbackContacts.Count() > 0 && !bytes.Equal(contacts, t.fallbackContacts) {
		t.fallbackContacts = contacts
		t.store.Put(contactsKey, append([]byte{contactsVersion}, contacts...))
	}
}

// LoadFallbackContacts ignores a value of another version, which affects only the choice of exits.
func (t *Table) LoadFallbackContacts() error {
	value, err := t.store.Get(contactsKey)
	if err != nil {
		return fmt.Errorf("read key %q: %w", contactsKey, err)
	}
	if contacts, found := bytes.CutPrefix(value, []byte{contactsVersion}); found {
		t.fallbackContacts = contacts
	}
	return nil
}
