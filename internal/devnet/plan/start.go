package plan

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/devnet/scenario"
)

const startPollInterval = 100 * time.Millisecond

// Start is time zero of a timeline. A host runner publishes it in a file, so a
// process that starts or restarts at any time derives its state without a
// control channel.
type Start struct{ Time time.Time }

// GetStartPath returns the path of the file that holds the start time of the run in historyDirectory.
func GetStartPath(historyDirectory string) string {
	return filepath.Join(historyDirectory, "start-time")
}

// GetTime returns the wall-clock time of a timeline offset.
func (start Start) GetTime(offset scenario.Duration) time.Time {
	return start.Time.Add(time.Duration(offset))
}

// HasPassed reports whether offset is in the past. It is false for the zero Start.
func (start Start) HasPassed(offset scenario.Duration) bool {
	return !start.Time.IsZero() && !start.GetTime(offset).After(time.Now())
}

// WaitUntil waits for offset. It returns false if ctx ended first.
func (start Start) WaitUntil(ctx context.Context, offset scenario.Duration) bool {
	return timing.Sleep(ctx, time.Until(start.GetTime(offset)))
}

// WriteFile publishes the start time at path.
func (start Start) WriteFile(path string) error {
	return atomicfile.Write(path, []byte(start.Time.Format(time.RFC3339Nano)), 0o644)
}

// ReadStart returns the start time at path, or the zero Start if none is published yet.
func ReadStart(path string) (start Start, err error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return start, nil
	}
	if err == nil {
		err = start.Time.UnmarshalText(content)
	}
	if err != nil {
		return start, fmt.Errorf("start file %s: %w", path, err)
	}
	return start, nil
}

// WaitForStart polls path until a start time is published.
func WaitForStart(ctx context.Context, path string) (Start, error) {
	for {
		if start, err := ReadStart(path); err != nil || !start.Time.IsZero() {
			return start, err
		}
		if !timing.Sleep(ctx, startPollInterval) {
			return Start{}, ctx.Err()
		}
	}
}

// ReplayEvents calls apply for the events that have already passed, and returns
// a task that calls it for each later event at its time. External events are skipped.
func (plan *Plan) ReplayEvents(startPath string, apply func(scenario.Event)) (func(context.Context) error, error) {
	start, err := ReadStart(startPath)
	pending := plan.Timeline.Events
	applyNext := func() {
		if !pending[0].External {
			apply(pending[0])
		}
		pending = pending[1:]
	}
	for len(pending) > 0 && start.HasPassed(pending[0].At) {
		applyNext()
	}
	return func(ctx context.Context) error {
		start, err := WaitForStart(ctx, startPath)
		if err != nil && ctx.Err() == nil {
			return err
		}
		for len(pending) > 0 && start.WaitUntil(ctx, pending[0].At) {
			applyNext()
		}
		return nil
	}, err
}

// Poll calls isDone every interval until it returns true. It returns false if ctx ended first.
func Poll(ctx context.Context, interval time.Duration, isDone func() bool) bool {
	for !isDone() {
		if !timing.Sleep(ctx, interval) {
			return false
		}
	}
	return true
}
