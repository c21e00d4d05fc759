// Package suite runs many scenarios, each as a devnet of its own size, and tabulates their results.
package suite

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/devnet/process"
)

const (
	// overrunTimeout is the time beyond its timeline after which a devnet counts as hung.
	overrunTimeout     = 15 * time.Minute
	terminationTimeout = 30 * time.Second
)

// Config holds the parameters of Run.
type Config struct {
	Selection
	// ParallelCount is the number of scenarios that run at once.
	ParallelCount int
	// OutputDirectory receives NAME.log and NAME.json of each scenario, and the devnet's directory of each
	// failed one. If it is empty, a temporary directory is used, and deleted unless a scenario fails.
	OutputDirectory string
	Output          io.Writer
}

type suite struct {
	Config
	executable string
	group      *process.Group
}

// Run runs the selected scenarios with this executable and prints a table. It returns an error unless all pass.
func Run(ctx context.Context, config Config) (err error) {
	if config.ParallelCount < 1 {
		return fmt.Errorf("parallel count %d is below 1", config.ParallelCount)
	}
	entries, err := config.listEntries()
	if err != nil {
		return err
	}
	s := suite{Config: config}
	if s.executable, err = os.Executable(); err != nil {
		return err
	}
	if s.group, err = process.NewGroup(); err != nil {
		return err
	}
	defer s.group.Close()
	if config.OutputDirectory == "" {
		s.OutputDirectory, err = os.MkdirTemp("", "dasnet-suite-")
	} else {
		err = os.MkdirAll(s.OutputDirectory, 0o700)
	}
	if err != nil {
		return err
	}
	if err := writeResults(s.Output, s.runEntries(ctx, entries)); err != nil {
		return fmt.Errorf("%w (logs and reports are in %s)", err, s.OutputDirectory)
	}
	if config.OutputDirectory == "" {
		return os.RemoveAll(s.OutputDirectory)
	}
	return nil
}

func (s *suite) runEntries(ctx context.Context, entries []entry) []result {
	console := log.New(s.Output, "", 0)
	console.Printf("running %d scenarios, %d at a time, in %s", len(entries), s.ParallelCount, s.OutputDirectory)
	results := make([]result, len(entries))
	var runs errgroup.Group
	runs.SetLimit(s.ParallelCount)
	for index, e := range entries {
		results[index] = result{name: e.name, outcome: outcomeNotRun}
		runs.Go(func() error {
			if ctx.Err() == nil {
				console.Printf("%s: started (%d of %d), with a timeline of %v", e.name, index+1, len(entries), e.duration.Round(time.Second))
				results[index] = s.runEntry(ctx, e)
				console.Printf("%s: %s", e.name, results[index].outcome)
			}
			return nil
		})
	}
	_ = runs.Wait() // No task returns an error.
	return results
}

func (s *suite) runEntry(ctx context.Context, e entry) result {
	startTime := time.Now()
	logPath, reportPath := filepath.Join(s.OutputDirectory, e.name+".log"), filepath.Join(s.OutputDirectory, e.name+".json")
	err := s.runDevnet(ctx, e, logPath, reportPath)
	finished := result{name: e.name, outcome: outcomePassed, duration: time.Since(startTime)}
	finished.readReport(reportPath)
	switch {
	case ctx.Err() != nil:
		finished.outcome, finished.cause = outcomeInterrupted, ""
	case err != nil:
		finished.outcome, finished.cause = outcomeFailed, cmp.Or(finished.cause, err.Error())
	}
	return finished
}

// runDevnet replaces the log and the report of an earlier suite, and deletes the devnet's directory after a success.
func (s *suite) runDevnet(ctx context.Context, e entry, logPath, reportPath string) error {
	dataDirectory, err := os.MkdirTemp(s.OutputDirectory, e.name+"-")
	if err := errors.Join(err, os.WriteFile(logPath, nil, 0o600), os.WriteFile(reportPath, nil, 0o600)); err != nil {
		return err
	}
	arguments := []string{s.executable, "devnet", "--scenario", e.nameOrPath, "--data-dir", dataDirectory, "--report", reportPath}
	devnet, err := s.group.Start(arguments, nil, logPath)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, e.duration+overrunTimeout, fmt.Errorf("still running %v after its timeline", overrunTimeout))
	defer cancel()
	stop := context.AfterFunc(ctx, func() { devnet.Terminate(terminationTimeout) })
	state := devnet.Wait()
	switch {
	case !stop():
		return context.Cause(ctx)
	case !state.Success():
		return fmt.Errorf("%s: %s", state, process.ReadFatalLine(logPath))
	}
	return os.RemoveAll(dataDirectory)
}
