package shardstore

import (
	"context"
	"os"
	"time"
)

// SetRetentionCheck makes pruning keep an expired file while isRetained, which also receives
// Options.Retention, returns true. It must be called before Run. isRetained must not use the Store.
func (s *Store) SetRetentionCheck(isRetained func(key Key, retention time.Duration) bool) {
	s.isRetained = isRetained
}

// Run prunes periodically until ctx is cancelled, and then returns nil.
func (s *Store) Run(ctx context.Context) error {
	ticker := time.NewTicker(min(max(s.options.Retention/20, time.Second), time.Minute))
	defer ticker.Stop()
	for {
		s.PruneExpired()
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}

// PruneExpired removes the files first written more than Retention ago. Heights
// play no part, so the producer cannot force pruning. A file that cannot be
// removed is tried again by the next call.
func (s *Store) PruneExpired() {
	if s.options.Retention <= 0 {
		return
	}
	now := s.readClocks()
	cutoff := s.clock.GetCutoff(now)
	buckets, _ := s.listBuckets()
	for _, bucket := range buckets {
		s.bucketLock.Lock()
		isDue := s.earliestWrites[bucket].Before(cutoff)
		if isDue {
			s.earliestWrites[bucket] = s.clock.GetTimestamp(now) // lowered by the scan and by concurrent writes
		}
		s.bucketLock.Unlock()
		if isDue {
			s.pruneBucket(bucket, cutoff)
		}
	}
}

func (s *Store) pruneBucket(bucket uint64, cutoff time.Time) {
	keys, err := s.listBucketKeys(bucket)
	if err != nil {
		s.resetBucket(bucket)
		return
	}
	for _, key := range keys {
		s.pruneFile(key, cutoff)
	}
	s.directoryLock.Lock()
	defer s.directoryLock.Unlock()
	if os.Remove(s.getBucketPath(bucket)) == nil { // succeeds only if the directory is empty
		s.resetBucket(bucket)
	}
}

// pruneFile removes key's file if it was written before cutoff and is not retained.
func (s *Store) pruneFile(key Key, cutoff time.Time) {
	lock := s.getFileLock(key)
	lock.Lock()
	defer lock.Unlock()
	writeTime, err := s.readWriteTime(key)
	if err != nil || !writeTime.Before(cutoff) || s.isRetained(key, s.options.Retention) || os.Remove(s.getFilePath(key)) != nil {
		s.recordWriteTime(getBucket(key.Height), writeTime)
	}
}

// readWriteTime substitutes the modification time for the write time of unreadable metadata.
func (s *Store) readWriteTime(key Key) (time.Time, error) {
	if file, err := s.openFile(key, os.O_RDONLY); err == nil {
		return file.writeTime, file.Close()
	}
	info, err := os.Stat(s.getFilePath(key))
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}

// findNewestWriteTime returns the latest write time in the highest bucket that
// has a readable file, or zero.
func (s *Store) findNewestWriteTime() (newest time.Time, err error) {
	buckets, err := s.listBuckets()
	for index := len(buckets) - 1; index >= 0 && err == nil && newest.IsZero(); index-- {
		var keys []Key
		keys, err = s.listBucketKeys(buckets[index])
		for _, key := range keys {
			file, err := s.openFile(key, os.O_RDONLY)
			if err != nil {
				continue // An earlier time only delays pruning.
			}
			if file.writeTime.After(newest) {
				newest = file.writeTime
			}
			file.Close()
		}
	}
	return newest, err
}

// recordWriteTime lowers the bucket's bound to writeTime if the bucket has been scanned.
func (s *Store) recordWriteTime(bucket uint64, writeTime time.Time) {
	s.bucketLock.Lock()
	defer s.bucketLock.Unlock()
	if writeTime.Before(s.earliestWrites[bucket]) {
		s.earliestWrites[bucket] = writeTime
	}
}

// resetBucket drops the cached state of a bucket whose directory is gone.
func (s *Store) resetBucket(bucket uint64) {
	s.bucketLock.Lock()
	defer s.bucketLock.Unlock()
	delete(s.durableBuckets, bucket)
	delete(s.earliestWrites, bucket)
}
