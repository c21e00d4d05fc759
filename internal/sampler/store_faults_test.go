package sampler

import (
	"syscall"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/sampler/store"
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
	key := store.GetBlockKey(s.publishBlock(s.newBlock(1)).hash)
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

func TestUnreadableRecordExpiresInShortSessions(t *testing.T) {
	s := newSimulation(t, 6)
	key := store.GetBlockKey(s.publishBlock(s.newBlock(1)).hash)
	s.killRelays(selectAll)
	s.Store, s.Retention = unreadableStore{s.store}, time.Minute
	runSessions := func(count int) {
		for range count {
			s.restartNode()
			s.advanceClock(10 * time.Second)
			s.performActions(s.Suspend())
		}
	}
	runSessions(5)
	s.store["block-00"] = []byte{1} // A newer record must not inherit the elapsed time.
	if runSessions(5); s.store[key] == nil || s.store["block-00"] == nil {
		t.Error("a record was deleted 50 s after the newer one became unreadable")
	}
	if runSessions(3); s.GetReadError() != nil || s.store[key] != nil || s.store["unreadable"] != nil {
		t.Errorf("error = %v with %d stored bytes, expected neither", s.GetReadError(), len(s.store[key]))
	}
}

func TestUnreadableRecordExpiresInSessionsWithoutATick(t *testing.T) {
	s := newSimulation(t, 6)
	key := store.GetBlockKey(s.publishBlock(s.newBlock(1)).hash)
	s.killRelays(selectAll)
	s.Store, s.Retention = unreadableStore{s.store}, 20*time.Second
	for sessionIndex := range 5 {
		s.restartNode()
		if isDeleted := s.store[key] == nil; isDeleted != (sessionIndex == 4) {
			t.Errorf("isDeleted = %t after %d sessions of 5 s", isDeleted, sessionIndex)
		}
		s.clock = s.clock.Add(5 * time.Second)
		s.performActions(s.Suspend())
	}
}
