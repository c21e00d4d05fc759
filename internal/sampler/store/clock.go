package store

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/sampler/step"
)

const (
	// clockKey holds the retention clock, so that the running time after the newest block record counts too.
	clockKey, clockVersion = "clock", 2
	// MaxPruneInterval is the longest time between two prunings, before jitter.
	MaxPruneInterval = 30 * time.Second
	// pruneDelay is how long a recovery call postpones pruning. It exceeds the time between two calls.
	pruneDelay = 2 * time.Minute
)

// clockState dates block records by the node's own clock, so nothing that the producer chooses causes pruning.
// A parameter named newest is the highest timestamp of any block, or zero if the node has no block.
type clockState struct {
	clock              timing.RetentionClock
	startedAt, pruneAt time.Time
	// storedClock and clockOrigin are the value of clockKey. The time between them is running time.
	storedClock, clockOrigin time.Time
	// pruneDeadline bounds the postponements since the last pruning. It is zero without one.
	pruneDeadline time.Time
}

// LoadClock ignores an unreadable or damaged value, which only prolongs retention.
func (s *Store) LoadClock(newest time.Time) {
	value, _ := s.Get(clockKey)
	reader := wire.NewCheckedReader(value)
	reader.ExpectVersion(clockVersion)
	seconds, originSeconds := reader.ReadUint32(), reader.ReadUint32()
	if value != nil && newest.IsZero() { // The retention clock restarts from the wall clock, which this value may exceed.
		s.Put(clockKey, nil)
	} else if reader.Finish() == nil {
		s.storedClock, s.clockOrigin = time.Unix(int64(seconds), 0), time.Unix(int64(originSeconds), 0)
	}
}

// StartClock continues from the newest stored timestamp, so that no error of the wall clock deletes data.
func (s *Store) StartClock(newest time.Time) {
	s.startedAt, newest = s.Now, cmp.Or(step.SelectLater(newest, s.storedClock), s.WallTime)
	// All runs since clockOrigin count as one, because a wall clock that is behind stops pruning early in a run.
	s.clockOrigin = cmp.Or(s.clockOrigin, newest)
	s.clock = timing.NewRetentionClock(s.retention, s.clockOrigin, timing.Reading{Elapsed: s.clockOrigin.Sub(newest)})
}

func (s *Store) readClocks() timing.Reading {
	return timing.Reading{Wall: s.WallTime, Elapsed: s.Now.Sub(s.startedAt)}
}

// GetTimestamp returns the time from which the retention of a block that is dated now counts.
func (s *Store) GetTimestamp() time.Time { return s.clock.GetTimestamp(s.readClocks()) }

// SaveClock writes the retention clock if the store lacks it, or lags it by more than minLag.
func (s *Store) SaveClock(newest time.Time, minLag time.Duration) {
	if s.startedAt.IsZero() || newest.IsZero() {
		return
	}
	if timestamp := s.GetTimestamp(); s.storedClock.IsZero() || timestamp.Sub(step.SelectLater(newest, s.storedClock)) > minLag {
		s.storedClock = timestamp
		value := binary.BigEndian.AppendUint32([]byte{clockVersion}, uint32(timestamp.Unix()))
		s.Put(clockKey, wire.AppendChecksum(binary.BigEndian.AppendUint32(value, uint32(s.clockOrigin.Unix()))))
	}
}

// IsPruningDue reports whether the caller must call StartPruning.
func (s *Store) IsPruningDue() bool { return s.HasPassed(s.pruneAt) }

// StartPruning schedules the next pruning, and returns the timestamp below which blocks have expired.
func (s *Store) StartPruning(newest time.Time) (cutoff time.Time) {
	interval := min(MaxPruneInterval, s.retention/16)
	s.pruneAt, s.pruneDeadline = s.AddJitter(interval), time.Time{}
	s.SaveClock(newest, interval)
	return s.clock.GetCutoff(s.readClocks())
}

// PostponePruning keeps the oldest cells while servers recover newer blocks first. It at most
// doubles the node's retention, and no verdict outlasts the network's retention because of it.
func (s *Store) PostponePruning() {
	s.pruneDeadline = cmp.Or(s.pruneDeadline, s.Now.Add(min(s.retention, s.Network.Retention-s.retention)))
	s.pruneAt = step.SelectLater(s.pruneAt, step.SelectEarlier(s.Now.Add(pruneDelay), s.pruneDeadline))
}
