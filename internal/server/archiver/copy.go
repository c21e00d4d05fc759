package archiver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/store/archive"
)

const (
	// maxFetchingBytes and maxFetchCount bound the blocks being rebuilt.
	maxFetchingBytes = budget.FetchSize
	maxFetchCount    = 16
	// maxFetchFailureRate bounds the failed retries per second, each of which costs requests to every server.
	maxFetchFailureRate = 8
	// maxUnreadWriteCount bounds the deferred read-backs. The scrub reads any further ones.
	maxUnreadWriteCount = 4096
	// One write in backlogReadBackRatio is read back at once in a backlog too, so a store that damages all of them is noticed.
	backlogReadBackRatio = 16
	// checkRetryTimeout is short, because a store may report a damaged object as it reports an overload.
	checkRetryTimeout = 1500 * time.Millisecond
)

// startCopy makes sure in the background that the block of entry has a valid object. It waits for room in the window.
// After a failure the height stays archive.StateCertified, from which runRetries takes it.
func (a *Archiver) startCopy(ctx context.Context, entry retrieval.Entry, isFirstAttempt bool) {
	started := a.tracker.beginJob(altda.GetBlockID(entry.Header), isFirstAttempt)
	if started == nil {
		return
	}
	release, err := a.window.admitJob(ctx, started, entry.Header.Commitment.BlockLength)
	if err != nil {
		return // The archiver is stopping.
	}
	a.tasks.Go(func() {
		defer release()
		err := a.copyBlock(ctx, started, entry)
		if a.window.endWrite(started); err == nil {
			a.requests.completeRequest(started.id)
		} else if ctx.Err() == nil {
			a.Reporter.ReportError(fmt.Errorf("copy height %d: %w", started.id.Height, err))
			if !errors.Is(err, errNetwork) {
				a.window.adjustLimit(true)
				timing.Sleep(ctx, retryInterval) // Otherwise a full disk would have the backlog downloaded at full speed.
			} else if a.fetchFailures.Tokens() > -maxJobCount {
				a.fetchFailures.Reserve()
			}
		}
		a.tracker.endJob(started, err == nil)
	})
}

// copyBlock never replaces a valid object, which would add a version to a versioned bucket.
func (a *Archiver) copyBlock(ctx context.Context, running *job, entry retrieval.Entry) error {
	isIntact, err := a.inspectObject(ctx, entry, func(ctx context.Context) error {
		if err := a.Archive.CheckObjectSize(ctx, entry.Header, entry.Certificate); err != nil {
			return err
		}
		return a.verifyObject(ctx, running.id)
	})
	if isIntact || err != nil {
		return err
	}
	object, err := a.fetchObject(ctx, entry)
	if err != nil {
		return fmt.Errorf("%w: %w", errNetwork, err)
	}
	start := time.Now()
	if err := a.writeObject(ctx, running.id.Height, object); err != nil {
		return err
	}
	a.metrics.writtenBytes.Add(float64(entry.Header.Commitment.BlockLength))
	a.window.adjustLimit(time.Since(start) > slowWriteDuration)
	if a.window.endWrite(running); a.writeCount.Add(1)%backlogReadBackRatio != 0 && a.hasBacklog() {
		select {
		case a.unreadWrites <- entry:
		default:
		}
		return nil
	}
	return a.runOperation(ctx, fmt.Sprint("read back height ", running.id.Height), archive.RetryTimeout, func(ctx context.Context) error {
		return describeReadBackError(a.Archive.ReadBack(ctx, object))
	})
}

// writeObject pauses the sweep from a refusal until the write ends, because both draw on the store's rate limit.
func (a *Archiver) writeObject(ctx context.Context, height uint64, object archive.Object) error {
	refusedCount := 0
	defer func() { a.window.addRefusedWrites(-refusedCount) }()
	return a.runOperation(ctx, fmt.Sprint("write height ", height), archive.RetryTimeout, func(ctx context.Context) error {
		err := a.Archive.WriteBlock(ctx, object)
		if errors.Is(err, archive.ErrUnavailable) && refusedCount == 0 {
			refusedCount = 1
			a.window.addRefusedWrites(refusedCount)
		}
		return err
	})
}

// describeReadBackError makes an absent object temporary, because some stores show a write late.
func describeReadBackError(err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: it lacks an object whose write it has confirmed: %w", archive.ErrUnavailable, err)
	case errors.Is(err, archive.ErrCorrupt):
		return fmt.Errorf("the store does not return the bytes that were written: %w", err)
	}
	return err
}

func (a *Archiver) fetchObject(ctx context.Context, entry retrieval.Entry) (archive.Object, error) {
	weight := int64(max(entry.Header.Commitment.BlockLength, maxFetchingBytes/maxFetchCount))
	if err := a.fetchingBytes.Acquire(ctx, weight); err != nil {
		return archive.Object{}, err
	}
	defer a.fetchingBytes.Release(weight)
	block, err := a.FetchBlock(ctx, entry)
	if err != nil {
		return archive.Object{}, err
	}
	return archive.NewObject(entry.Header, entry.Certificate, block), nil
}

func (a *Archiver) verifyObject(ctx context.Context, id altda.BlockID) error {
	_, err := a.Archive.ReadCertifiedBlock(ctx, id)
	return err
}

// inspectObject returns the verdict of check on the object of entry, and reports damage. It fails only in an outage
// of the store. One damaged or absent object can cause the same errors, so reading the progress tells them apart.
func (a *Archiver) inspectObject(ctx context.Context, entry retrieval.Entry, check func(context.Context) error) (isIntact bool, _ error) {
	err := a.runOperation(ctx, fmt.Sprint("check height ", entry.Header.Height), checkRetryTimeout, check)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return err == nil, nil
	}
	if ctx.Err() != nil || !errors.Is(err, archive.ErrCorrupt) && !a.isStoreReadable(ctx) {
		return false, err
	}
	if !errors.Is(err, archive.ErrAbsentOrForbidden) {
		a.Reporter.ReportError(err)
	}
	return false, nil
}

func (a *Archiver) isStoreReadable(ctx context.Context) bool {
	err := a.runOperation(ctx, "read the progress", 0, func(ctx context.Context) error {
		_, err := a.Archive.ReadProgress(ctx)
		return err
	})
	return err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, archive.ErrCorrupt)
}

// hasBacklog reports whether reads of the store would delay writes that are already late.
func (a *Archiver) hasBacklog() bool {
	return a.window.hasBacklog(a.scaleRetention(32, time.Second, slowWriteDuration/2))
}
