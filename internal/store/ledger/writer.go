package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	// urgentFlags are committed at once. Servers can recreate the other facts
	// from a header and the stored shards, so those wait for commitInterval.
	urgentFlags        = FlagHeader | FlagRejected | FlagRejectionCertified
	commitInterval     = time.Second
	failureLogInterval = time.Minute

	// cachedUpdateCount is the number of latest updates whose records stay in
	// memory after a commit.
	cachedUpdateCount = 256
	// maxEntryCount and maxProofBytes bound memory while the disk is failing.
	maxEntryCount = 8192
	maxProofBytes = 32 << 20

	maxTombstoneCount = 1024
)

// runWriter makes every database write between Open and Close.
func (l *Ledger) runWriter() {
	tick := time.NewTimer(timing.GetTickDelay(commitInterval))
	defer tick.Stop()
	for {
		select {
		case <-l.stop:
			return
		case <-l.wake:
			l.commitUpdates(l.getCutoff())
		case first := <-l.flushes:
			l.serveFlushes(first)
		case <-tick.C:
			tick.Reset(timing.GetTickDelay(commitInterval))
			cutoff := l.getCutoff()
			l.commitUpdates(cutoff)
			l.limitMemory()
			l.database.releaseMappedPages()
			l.database.advanceCompaction(cutoff, l.getBounds())
		}
	}
}

// commitUpdates saves the updates since the last commit, and prunes the records
// that expired by cutoff. It reports whether the database has every update.
func (l *Ledger) commitUpdates(cutoff time.Time) bool {
	isReplaced := !l.database.isReadable()
	l.mutex.Lock()
	if isReplaced {
		l.generation++
		l.savedSequence = 0
		l.bounds.floorRetention = time.Nanosecond // The file may have had records below the floor, which need a refill.
	}
	sequence, currentBounds := l.sequence, l.bounds
	isSaved := sequence == l.savedSequence
	modified := make(map[header.Hash]entry)
	for hash, current := range l.entries {
		if current.sequence > l.savedSequence {
			modified[hash] = current
		}
	}
	l.mutex.Unlock()
	if !isReplaced && isSaved && !l.database.hasExpiredRecords(cutoff, currentBounds) {
		return true
	}
	var pruned []Summary
	var err error
	if isReplaced {
		err = l.database.reopen()
	}
	if err == nil {
		pruned, err = l.database.commit(modified, currentBounds, cutoff, func(stored *bounds, expired []Summary) {
			stored.raiseFloor(expired, l.options.Retention)
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.bounds.raiseFloor(expired, l.options.Retention)
		})
	}
	if err != nil {
		l.failureLog.Do(func() { l.options.Logger.Error("ledger write failed", "error", err) })
		return false
	}
	l.evictSavedEntries(sequence, pruned)
	return true
}

func (l *Ledger) evictSavedEntries(savedSequence uint64, pruned []Summary) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.savedSequence = savedSequence
	l.hasDroppedEntries = false
	maps.DeleteFunc(l.entries, func(_ header.Hash, current entry) bool {
		// A rejected record is read from the database together with its proof,
		// so that it cannot outlive the proof if the file is lost.
		return current.sequence+cachedUpdateCount <= savedSequence || current.record.Rejected && current.sequence <= savedSequence
	})
	for _, summary := range pruned {
		if current := l.entries[summary.Hash]; current.sequence > savedSequence && !current.record.Rejected {
			continue // An update during the commit may have renewed it. The next commit decides.
		}
		delete(l.entries, summary.Hash)
		if summary.Height > l.bounds.floor {
			l.tombstones = append(l.tombstones, summary.Hash)
		}
	}
	l.tombstones = slices.Delete(l.tombstones, 0, max(0, len(l.tombstones)-maxTombstoneCount))
}

// limitMemory drops the least recently updated entries beyond the limits, which
// are reached only if commits keep failing.
func (l *Ledger) limitMemory() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	proofBytes := 0
	for _, current := range l.entries {
		proofBytes += len(current.proof)
	}
	exceedsLimits := func() bool { return len(l.entries) > maxEntryCount || proofBytes > maxProofBytes }
	if !exceedsLimits() {
		return
	}
	l.generation++
	l.hasDroppedEntries = true
	hashes := slices.SortedFunc(maps.Keys(l.entries), func(left, right header.Hash) int {
		return cmp.Compare(l.entries[left].sequence, l.entries[right].sequence)
	})
	for index := 0; exceedsLimits(); index++ {
		proofBytes -= len(l.entries[hashes[index]].proof)
		delete(l.entries, hashes[index])
	}
}
