package ledger

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	maintenanceInterval = time.Second
	// logSyncDelay is the longest time that an update is exposed to power loss.
	logSyncDelay          = 5 * time.Second
	maxCheckpointInterval = time.Minute
	checkpointLogSize     = 2 << 20 // bytes

	// cachedUpdateCount is the number of latest updates whose records stay in
	// memory after a checkpoint.
	cachedUpdateCount = 256
	// maxEntryCount and maxProofBytes bound memory while the disk is failing.
	maxEntryCount = 8192
	maxProofBytes = 32 << 20

	maxTombstoneCount = 1024
)

// runWriter owns the log and every database write.
func (l *Ledger) runWriter() {
	tick := time.NewTimer(timing.GetTickDelay(maintenanceInterval))
	defer tick.Stop()
	checkpointInterval := min(maxCheckpointInterval, l.options.Retention/8)
	// Nodes that start together on one disk must not checkpoint together.
	checkpointTime := l.options.Now().Add(-rand.N(checkpointInterval + 1))
	var savedSequence uint64
	for {
		select {
		case <-l.stop:
			return
		case <-l.wake:
			l.reportFailure("append to log", l.flushLog())
		case <-tick.C:
			tick.Reset(timing.GetTickDelay(maintenanceInterval))
			now := l.options.Now()
			if l.log.size >= checkpointLogSize || now.Sub(checkpointTime).Abs() >= checkpointInterval {
				checkpointTime, savedSequence = now, l.writeCheckpoint(savedSequence)
			}
			l.reportFailure("sync log", l.log.syncIfDue())
			l.limitMemory()
		}
	}
}

func (l *Ledger) reportFailure(operation string, err error) {
	if err != nil {
		l.options.Logger.Error("ledger write failed", "operation", operation, "error", err)
	}
}

func (l *Ledger) flushLog() error {
	l.mutex.Lock()
	values := l.unlogged
	l.unlogged = nil
	l.mutex.Unlock()
	return l.log.appendEntries(values)
}

// writeCheckpoint saves the updates after savedSequence, prunes, and empties
// the log. It returns the sequence number of the last update in the database.
func (l *Ledger) writeCheckpoint(savedSequence uint64) uint64 {
	l.mutex.RLock()
	sequence, currentBounds, modified := l.sequence, l.bounds, maps.Clone(l.entries)
	l.mutex.RUnlock()
	if !l.database.corrupt.Load() {
		maps.DeleteFunc(modified, func(_ header.Hash, current entry) bool { return current.sequence <= savedSequence })
	}
	pruned, err := l.database.commit(modified, currentBounds, l.clock.GetCutoff())
	if err != nil {
		l.reportFailure("checkpoint", err)
		return savedSequence
	}
	l.evictSavedEntries(sequence, pruned)
	l.reportFailure("truncate log", l.log.truncate(0))
	return sequence
}

func (l *Ledger) evictSavedEntries(savedSequence uint64, pruned []Summary) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.entries, func(_ header.Hash, current entry) bool {
		// A rejected record is read from the database together with its proof,
		// so that it cannot outlive the proof if the file is lost.
		return current.sequence+cachedUpdateCount <= savedSequence || current.record.Rejected && current.sequence <= savedSequence
	})
	l.bounds.floor = raiseFloor(l.bounds.floor, pruned)
	for _, summary := range pruned {
		delete(l.entries, summary.Hash)
		if summary.Height > l.bounds.floor {
			l.tombstones = append(l.tombstones, summary.Hash)
		}
	}
	l.tombstones = slices.Delete(l.tombstones, 0, max(0, len(l.tombstones)-maxTombstoneCount))
}

// raiseFloor ignores uncertified records: their heights must stay usable.
func raiseFloor(floor uint64, pruned []Summary) uint64 {
	for _, summary := range pruned {
		if summary.Flags.Has(FlagCertified) {
			floor = max(floor, summary.Height)
		}
	}
	return floor
}

// limitMemory drops the least recently updated entries beyond the limits, which
// are reached only if checkpoints keep failing.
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
	hashes := slices.SortedFunc(maps.Keys(l.entries), func(left, right header.Hash) int {
		return cmp.Compare(l.entries[left].sequence, l.entries[right].sequence)
	})
	for index := 0; exceedsLimits(); index++ {
		proofBytes -= len(l.entries[hashes[index]].proof)
		delete(l.entries, hashes[index])
	}
}
