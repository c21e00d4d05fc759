package sampler

import (
	"encoding/binary"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
)

// clockKey holds the retention clock, so that the running time after the newest block record counts too.
const clockKey, clockVersion = "clock", 2

// storeClock writes the retention clock if the store lacks it, or lags it by more than minLag.
func (s *Sampler) storeClock(minLag time.Duration) {
	if s.startedAt.IsZero() || len(s.blocks) == 0 {
		return
	}
	if timestamp := s.retentionClock.GetTimestamp(s.readClocks()); s.storedClock.IsZero() || timestamp.Sub(s.findNewestTimestamp()) > minLag {
		s.storedClock = timestamp
		value := binary.BigEndian.AppendUint32([]byte{clockVersion}, uint32(timestamp.Unix()))
		value = binary.BigEndian.AppendUint32(value, uint32(s.clockOrigin.Unix()))
		s.output.Writes = append(s.output.Writes, Write{clockKey, wire.AppendChecksum(value)})
	}
}

// loadClock ignores an unreadable or damaged value, which only prolongs retention.
func (s *Sampler) loadClock() {
	value, _ := s.Store.Get(clockKey)
	reader := wire.NewCheckedReader(value)
	reader.ExpectVersion(clockVersion)
	if seconds, originSeconds := reader.ReadUint32(), reader.ReadUint32(); reader.Finish() == nil {
		s.storedClock, s.clockOrigin = time.Unix(int64(seconds), 0), time.Unix(int64(originSeconds), 0)
	}
	// Without records the retention clock restarts from the wall clock, which this value may exceed.
	if value != nil && len(s.blocks) == 0 {
		s.storedClock, s.clockOrigin = time.Time{}, time.Time{}
		s.output.Writes = append(s.output.Writes, Write{Key: clockKey})
	}
}

func (s *Sampler) findNewestTimestamp() time.Time {
	newest := s.storedClock
	for _, b := range s.blocks {
		if b.firstSeen.After(newest) {
			newest = b.firstSeen
		}
	}
	return newest
}
