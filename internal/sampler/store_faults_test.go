package sampler

import (
	"syscall"
	"testing"
	"time"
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

func TestUnreadableRecordIsDeletedAfterTheRetention(t *testing.T) {
	s := newSimulation(t, 6)
	key := getBlockKey(s.publishBlock(s.newBlock(1)).hash)
	s.killRelays(selectAll)
	s.Store = unreadableStore{s.store}
	s.restartNode()
	if s.advanceClock(testRetention - time.Second); s.GetReadError() == nil || s.store[key] == nil {
		t.Errorf("error = %v with %d stored bytes, expected an error and the record", s.GetReadError(), len(s.store[key]))
	}
	if s.advanceClock(time.Minute); s.GetReadError() != nil || s.store[key] != nil {
		t.Errorf("error = %v with %d stored bytes, expected neither", s.GetReadError(), len(s.store[key]))
	}
}
