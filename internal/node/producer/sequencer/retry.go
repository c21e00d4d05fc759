package sequencer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
)

const (
	retryPollInterval = 100 * time.Millisecond
	retryDelayStep    = 2 * time.Second
	maxRetryDelay     = 8 * time.Second
	// lookupTimeout bounds how long a lookup delays a retry.
	lookupTimeout = 2 * time.Second
	// maxContestedAttemptCount is how often a block is dispersed at a height that has another
	// header. Storage nodes may have split their votes, and then neither can be certified.
	maxContestedAttemptCount = 3
	// votableHeightCount is the size of a storage node's signing record. It votes at no height that far below one it has signed.
	votableHeightCount = 4096
)

// heightLostError reports that a block was abandoned only because of its height.
type heightLostError struct {
	error
	data []byte // the block, for its waiting submissions to admit again
}

func (e *heightLostError) Unwrap() error { return e.error }

// retryTable schedules the dispersals of the uncertified blocks. A block without an entry is due at once.
// The zero value is ready for concurrent use.
type retryTable struct {
	mutex   sync.Mutex
	entries map[blocklog.ID]retryEntry
}

type retryEntry struct {
	attemptCount int
	dueTime      time.Time
	// earliestTime is one step after the latest attempt.
	earliestTime time.Time
}

func (t *retryTable) getEntry(block *blocklog.Block) retryEntry {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, found := t.entries[block.ID]
	if !found && !block.IsRestored { // Its submission is about to disperse it.
		entry.dueTime = block.SignedAt.Add(retryDelayStep)
	}
	return entry
}

// scheduleRetry records that block has had attemptCount dispersals, and is due after delayStepCount steps.
func (t *retryTable) scheduleRetry(block *blocklog.Block, attemptCount, delayStepCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries == nil {
		t.entries = map[blocklog.ID]retryEntry{}
	}
	t.entries[block.ID] = retryEntry{
		attemptCount: attemptCount, dueTime: time.Now().Add(min(time.Duration(delayStepCount)*retryDelayStep, maxRetryDelay)),
		earliestTime: time.Now().Add(time.Duration(min(delayStepCount, 1)) * retryDelayStep),
	}
}

// endBackoff follows a repeated submission, which shows that a client waits for block and may have repaired its file.
func (t *retryTable) endBackoff(block *blocklog.Block) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry, found := t.entries[block.ID]; found {
		entry.dueTime = entry.earliestTime
		t.entries[block.ID] = entry
	}
}

// removeDecided removes the entries of the blocks that listUndecided omits.
func (t *retryTable) removeDecided(listUndecided func() []*blocklog.Block) []*blocklog.Block {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	blocks := listUndecided()
	maps.DeleteFunc(t.entries, func(id blocklog.ID, _ retryEntry) bool {
		return !slices.ContainsFunc(blocks, func(block *blocklog.Block) bool { return block.ID == id })
	})
	return blocks
}

// runRetries disperses pending blocks again until they are certified. It reads them from disk, so
// waiting blocks hold no memory. It pauses while no witness quorum is connected.
func (s *epochSequencer) runRetries(ctx context.Context) {
	for isHeld := true; isHeld; isHeld = timing.Sleep(ctx, retryPollInterval) {
		var due []*blocklog.Block
		for _, block := range s.listOwnBlocks(s.retries.removeDecided(s.log.ListDispersible)) {
			if entry := s.retries.getEntry(block); s.sender.IsWaiting(block.Hash) {
				s.retries.scheduleRetry(block, entry.attemptCount, 1)
			} else if !time.Now().Before(entry.dueTime) {
				due = append(due, block)
			}
		}
		if len(due) == 0 || s.witnesses.CheckLinks() != nil {
			continue
		}
		var lookups sync.WaitGroup
		for _, block := range due {
			lookups.Go(func() { s.resolveFromNetwork(ctx, block) })
		}
		lookups.Wait()
		for _, block := range due {
			// A submission may have dispersed it during the lookups.
			if ctx.Err() == nil && s.log.GetSnapshot(block).State <= blocklog.StatePending && !time.Now().Before(s.retries.getEntry(block).dueTime) {
				s.retryBlock(block)
			}
		}
	}
}

func (s *epochSequencer) retryBlock(block *blocklog.Block) {
	attemptCount := s.retries.getEntry(block).attemptCount
	if extended, signed := s.log.LoadSquare(block); extended != nil {
		s.runtime.Logger.Warn("dispersing an uncertified block again", "height", block.Height, "attempt", attemptCount)
		s.sender.Disperse(signed, extended, attemptCount)
		extended.Release()
	}
	s.retries.scheduleRetry(block, attemptCount+1, attemptCount+1)
}

// resolveFromNetwork finishes a block whose outcome the network already knows:
// the producer may have missed the certificate, or run from an old disk.
func (s *epochSequencer) resolveFromNetwork(ctx context.Context, block *blocklog.Block) {
	lookupCtx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	entry, err := s.fetcher.FindByHeight(lookupCtx, block.Height)
	switch {
	case err == nil && entry.Header.Hash() == block.Hash:
		s.sender.Cancel(block.Hash)
		s.sender.SetLatestCertificate(entry.Header, entry.Certificate)
		s.handleCertificate(entry.Header, entry.Certificate)
	case err == nil:
		s.abandonHeight(block, fmt.Errorf("header %s is certified at its height", entry.Header.Hash()))
	case errors.Is(err, retrieval.ErrPruned):
		s.abandonHeight(block, err)
	case s.retries.getEntry(block).attemptCount >= maxContestedAttemptCount:
		if cause := s.checkCertifiable(lookupCtx, block, err); cause != nil {
			s.abandonHeight(block, cause)
		}
	}
}

// checkCertifiable returns why further dispersals of block are futile, or nil if its votes may still combine.
// lookupErr is the error of the lookup of its height.
func (s *epochSequencer) checkCertifiable(ctx context.Context, block *blocklog.Block, lookupErr error) error {
	status, _ := s.log.GetStatus()
	isOld := block.IsRestored && block.Height+header.HeightWindow < status.CertifiedHeight
	errTooOld := errors.New("storage nodes do not certify its height, which is far below the head")
	if isOld && errors.Is(lookupErr, retrieval.ErrNotFound) {
		return errTooOld
	} else if !errors.Is(lookupErr, retrieval.ErrNotCertified) {
		return nil
	}
	other, err := s.fetcher.FindConflict(ctx, block.Height, block.Hash)
	switch {
	case err == nil:
		return fmt.Errorf("header %s contests its height", other.Hash())
	case isOld && (errors.Is(err, retrieval.ErrPruned) || block.Height+votableHeightCount <= status.CertifiedHeight):
		return errTooOld
	}
	return nil
}

// abandonHeight abandons block, and lets the submissions that wait for it continue at a new height.
func (s *Sequencer) abandonHeight(block *blocklog.Block, cause error) {
	if s.log.GetSnapshot(block).State == blocklog.StatePending {
		if extended, _ := s.log.LoadSquare(block); extended != nil {
			cause = &heightLostError{cause, extended.AppendBlock(nil)}
			extended.Release()
		}
	}
	if running := s.findEpoch(block.Epoch); running != nil {
		running.sender.Cancel(block.Hash)
	}
	s.log.Abandon(block, cause)
}
