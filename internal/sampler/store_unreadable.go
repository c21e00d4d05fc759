package sampler

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// GetReadError returns why a stored block record could not be loaded, or nil if all were.
func (s *Sampler) GetReadError() error {
	if len(s.readErrors) == 0 {
		return nil
	}
	key := slices.Min(slices.Collect(maps.Keys(s.readErrors)))
	return fmt.Errorf("read store key %q: %w", key, s.readErrors[key])
}

func (s *Sampler) recordReadError(key string, err error) {
	if len(s.readErrors) == 0 {
		s.Logger.Warn("skipping an unreadable block record", "key", key, "error", err)
		s.readErrors, s.readErrorsExpireAt = map[string]error{}, time.Time{}
	}
	s.readErrors[key] = err
}

// retryUnreadableRecords loads the records that have become readable. After a whole retention it deletes the others.
func (s *Sampler) retryUnreadableRecords() {
	if len(s.readErrors) == 0 {
		return
	}
	s.readErrorsExpireAt = cmp.Or(s.readErrorsExpireAt, s.now.Add(s.Retention))
	previousHead := s.head
	defer s.reportLoadedVerdicts(s.collectStatuses())
	for _, key := range slices.Sorted(maps.Keys(s.readErrors)) {
		if s.loadBlock(key); s.readErrors[key] != nil && s.hasPassed(s.readErrorsExpireAt) {
			delete(s.readErrors, key)
			s.output.Writes = append(s.output.Writes, Write{Key: key})
		}
	}
	if s.firstHeight > 0 && s.isFollowed(s.head) {
		s.queueHeights(previousHead+1, s.head)
	}
}
