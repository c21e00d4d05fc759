package sampler

import (
	"syscall"
	"testing"
)

// unreadableStore fails to read block records.
type unreadableStore struct{ mapStore }

func (u unreadableStore) Get(key string) ([]byte, error) {
	if IsBlockKey(key) {
		return nil, syscall.EMFILE
	}
	return u.mapStore.Get(key)
}

func TestRecordSurvivesAFailedRead(t *testing.T) {
	s := newSimulation(t, 6)
	b := s.publishBlock(s.newBlock(1))
	s.killRelays(selectAll)
	s.Store = unreadableStore{s.store}
	s.restartNode()
	s.Store = s.store
	s.restartNode()
	s.requireStatus(b, StatusAvailable)
}
