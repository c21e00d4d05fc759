package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/process"
	"github.com/baltra/dasnet/internal/devnet/scenario"
)

const terminationTimeout = 10 * time.Second

// node is a server or a swarm, across restarts of its process.
type node struct {
	NodeEntry
	runner      *runner
	swarm       *plan.Swarm // nil for a server
	logPath     string
	environment []string
	// processorCount is the GOMAXPROCS in environment.
	processorCount int

	// current is nil while no process runs. Whoever clears it accounts for the exit.
	current   atomic.Pointer[process.Process]
	latestPID atomic.Int64
	isPaused  atomic.Bool
	watchers  sync.WaitGroup

	// One goroutine at a time uses these fields.
	state         scenario.NodeState
	pendingEvents []scenario.Event

	trace traceCursor
	// events holds the counters of the process with eventsPID. Only sampleCosts uses them.
	events    history.SeriesBuilder
	eventsPID int
}

func (n *node) isResponsive() bool { return n.current.Load() != nil && !n.isPaused.Load() }

// startProcess starts the node if the scenario lets it run and it has no process.
func (n *node) startProcess() error {
	if !n.state.Running || n.current.Load() != nil {
		return nil
	}
	if n.swarm == nil {
		defer process.UseServerTimerSlack()()
	}
	started, err := n.runner.group.Start(n.Command, n.environment, n.logPath)
	if err != nil {
		return err
	}
	n.current.Store(started)
	n.latestPID.Store(int64(started.PID()))
	n.isPaused.Store(false)
	n.runner.isNodesFileStale.Store(true)
	n.watchers.Go(func() {
		if state := started.Wait(); n.current.CompareAndSwap(started, nil) {
			n.handleUnexpectedExit(state, started.WasOOMKilled())
		}
	})
	if n.state.WritesFail {
		err = started.SetWritesFail(true)
	}
	return errors.Join(err, started.SetRunShare(n.state.RunShare), n.setPaused(n.state.Paused))
}

// handleUnexpectedExit treats an error exit or a lack of memory as a failure of
// the run, and any other signal as a fault from outside.
func (n *node) handleUnexpectedExit(state *os.ProcessState, wasOOMKilled bool) {
	r := n.runner
	n.recordFinalCPU(state)
	// In a run of fixed length the swarm's nodes stay online, so that their missing verdicts count.
	if n.swarm != nil && r.Plan.UntilSignal {
		r.updateTally()
		r.recordSwarmExit(*n.swarm, history.Now())
	}
	switch {
	case wasOOMKilled:
		r.recordCrash(fmt.Errorf("the kernel killed %s: out of memory", n.Node))
	case state.ExitCode() > 0:
		r.recordCrash(fmt.Errorf("%s ended with %s: %.300q; see %s", n.Node, state, process.ReadFatalLine(n.logPath), n.logPath))
	default:
		r.console.Printf("%s was stopped from outside (%s) and is not restarted", n.Node, state)
		r.recorder.Record(history.Fault{
			Action: string(scenario.ActionKill), Nodes: []history.Node{n.Node}, Detail: history.DetailExternal,
		})
	}
}

// recordCrash fails the run, and ends start-up if that is in progress.
func (r *runner) recordCrash(err error) {
	r.recordFailure(err)
	select {
	case r.crashes <- err:
	default:
	}
}

// recordUsage records what the kernel knows of a process, which needs no reply from it.
// It records nothing if the process has exited or the platform is not Linux.
func (n *node) recordUsage(running *process.Process) {
	if usage, err := running.ReadUsage(); err == nil {
		n.runner.recorder.Record(history.ResourceSample{
			Node: n.Node, PID: running.PID(), CPUSeconds: usage.CPUSeconds, PeakResidentBytes: usage.PeakResidentBytes,
			WriteCount: usage.WriteCount,
		})
	}
}

func (n *node) recordFinalCPU(state *os.ProcessState) {
	n.runner.recorder.Record(history.ResourceSample{Node: n.Node, PID: state.Pid(), CPUSeconds: (state.UserTime() + state.SystemTime()).Seconds()})
}

func (n *node) killProcess() {
	if running := n.current.Swap(nil); running != nil {
		n.recordUsage(running)
		running.Kill()
		n.recordFinalCPU(running.Wait())
	}
}

func (n *node) terminateProcess() {
	if running := n.current.Swap(nil); running != nil {
		running.Terminate(terminationTimeout)
	}
	n.watchers.Wait()
}

func (n *node) setPaused(paused bool) error {
	if running := n.current.Load(); running != nil && n.isPaused.Swap(paused) != paused {
		return running.SetPaused(paused)
	}
	return nil
}

func (n *node) followEvents(ctx context.Context) {
	for _, event := range n.pendingEvents {
		if !n.runner.Start.WaitUntil(ctx, event.At) {
			return
		}
		if err := n.applyEvent(event); err != nil {
			n.runner.recordFailure(fmt.Errorf("action %q on %s: %w", event.Action, n.Node, err))
		}
	}
}

func (n *node) applyEvent(event scenario.Event) error {
	n.state = n.state.Apply(event)
	if event.StopsNode() {
		n.runner.recordFinalRecoveries(n)
		n.killProcess()
	}
	if err := n.applyDiskEvent(event); err != nil {
		return err
	}
	switch event.Action {
	case scenario.ActionRestart, scenario.ActionJoin:
		return n.startProcess()
	case scenario.ActionPause, scenario.ActionResume:
		return n.setPaused(n.state.Paused)
	case scenario.ActionThrottle, scenario.ActionUnthrottle:
		if running := n.current.Load(); running != nil {
			return running.SetRunShare(n.state.RunShare)
		}
	case scenario.ActionFailWrites, scenario.ActionRestoreWrites:
		if running := n.current.Load(); running != nil {
			return running.SetWritesFail(n.state.WritesFail)
		}
	}
	return nil
}

func (n *node) applyDiskEvent(event scenario.Event) error {
	snapshotDirectory := n.DataDirectory + ".snapshot"
	switch {
	case event.ErasesData():
		return errors.Join(os.RemoveAll(n.DataDirectory), os.RemoveAll(snapshotDirectory))
	case event.Disk == scenario.DiskOld:
		return replaceDirectory(n.DataDirectory, snapshotDirectory)
	case event.Action == scenario.ActionSnapshot:
		// The pause makes the copy a state that a crash could have left.
		return errors.Join(n.setPaused(true), replaceDirectory(snapshotDirectory, n.DataDirectory), n.setPaused(n.state.Paused))
	case event.Action == scenario.ActionCorruptShards:
		return damageShardFiles(n.DataDirectory, corruptFile)
	case event.Action == scenario.ActionTruncateShards:
		return damageShardFiles(n.DataDirectory, truncateFile)
	}
	return nil
}
