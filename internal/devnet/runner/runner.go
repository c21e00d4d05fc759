// Package runner executes one host's share of a plan: it starts the processes,
// injects the timeline's faults, submits and reads blocks, samples costs and
// writes the history. Hosts share a start time and read each other's status
// routes; none sends a command to another. docs/devnet.md is the manual.
package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/devnet/dashboard"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/process"
	"github.com/baltra/dasnet/internal/devnet/report"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
)

// Config selects one host of a plan.
type Config struct {
	Plan     *plan.Plan
	HostName string
	// DataDirectory receives nodes.json and the nodes' data and logs.
	DataDirectory    string
	HistoryDirectory string
	// Start is time zero of the timeline. The zero Start means as soon as every node is ready.
	Start  plan.Start
	Output io.Writer
	// finalPage, if not nil, receives the live page at the end of the run.
	finalPage *finalPage
}

type runner struct {
	Config
	host     plan.Host
	timeline *scenario.Timeline
	console  *log.Logger
	recorder *history.Writer
	group    *process.Group
	servers  []*node
	swarms   []*node
	gateways []*node
	// maxClientCount is the --max-clients of this host's relays, or 0 for their default.
	maxClientCount int
	// slowdown is the factor of scaled throttles on this machine.
	slowdown float64
	// launchOffset is the part of the timeline that had passed when this runner started.
	launchOffset scenario.Duration
	// reader asks every server, and honestReader only those in honestServers.
	reader, honestReader *client.Reader
	honestServers        history.ServerSet
	// stopStatusServer is idempotent. On the reader host it lets the other hosts exit.
	stopStatusServer func()
	// page is nil unless this host serves the live page.
	page       *dashboard.Handler
	recoveries recoveryWatch

	// tally holds this host's history.
	tally *report.Tally
	// followerMutex serializes updates of tally and blocks.
	followerMutex sync.Mutex
	follower      *history.Follower
	// blocks is the latest result of updateBlocks.
	blocks atomic.Pointer[[]report.Block]

	// crashes receives the first failure of a process, which ends start-up.
	crashes          chan error
	isNodesFileStale atomic.Bool
	// areBlobsFinished means that this host has no blob left to submit, and has recorded all outcomes.
	areBlobsFinished atomic.Bool
}

// RunHost runs one host of a plan with an agreed start time. If the history
// directory holds a part of the same run, it continues that run.
func RunHost(ctx context.Context, config Config) error {
	lock, err := service.LockDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	previous, err := plan.ReadStart(plan.GetStartPath(config.HistoryDirectory))
	if err != nil {
		return err
	}
	if !previous.Time.IsZero() && !previous.Time.Equal(config.Start.Time) {
		return fmt.Errorf("history directory %s holds the run that started at %s; pass that start time or another directory",
			config.HistoryDirectory, previous.Time.Format(time.RFC3339))
	}
	if timeline := config.Plan.Timeline; previous.Time.IsZero() && !config.Plan.UntilSignal && config.Start.HasPassed(timeline.End+timeline.Settle) {
		return fmt.Errorf("the run with start time %s has already ended", config.Start.Time.Format(time.RFC3339))
	}
	return runShare(ctx, config)
}

// runShare requires the lock of config.DataDirectory.
func runShare(ctx context.Context, config Config) (err error) {
	r := &runner{
		Config: config, timeline: config.Plan.Timeline, console: log.New(config.Output, "", 0),
		tally: report.NewTally(), follower: history.NewFollower(config.HistoryDirectory), crashes: make(chan error, 1),
	}
	r.blocks.Store(new([]report.Block))
	if r.Start.HasPassed(0) {
		r.launchOffset = scenario.Duration(time.Since(r.Start.Time))
	}
	if r.host, err = r.Plan.FindHost(r.HostName); err != nil {
		return err
	}
	if err := r.Plan.CheckOpenFileLimit(r.host, process.GetOpenFileLimit()); err != nil {
		return err
	}
	network, err := roster.LoadNetwork(r.Plan.GetNetworkPath())
	if err != nil {
		return err
	}
	r.openReaders(network)
	defer r.reader.Close()
	defer r.honestReader.Close()
	if err := r.measureSlowdown(ctx); err != nil {
		return err
	}
	if err := r.createNodes(); err != nil {
		return err
	}
	if err := r.openHistory(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.recorder.Close()) }()
	if r.group, err = process.NewGroup(); err != nil {
		return err
	}
	defer r.group.Close()
	defer r.stopNodes()
	if r.stopStatusServer, err = r.startStatusServer(); err != nil {
		return err
	}
	defer r.stopStatusServer()
	stopClockProbes := startTasks(ctx, r.probeClock)
	defer stopClockProbes()
	if err := r.startNetwork(ctx); err != nil {
		return err
	}
	if r.page != nil {
		r.page.SetStarting(false)
		defer startTasks(ctx, r.page.RecordOutages, r.refreshTraces)()
	}
	r.runTimeline(ctx)
	r.saveFinalPage(ctx)
	return nil
}

func (r *runner) isProducerHost() bool { return r.HostName == r.Plan.ProducerHost }
func (r *runner) isReaderHost() bool   { return r.HostName == r.Plan.ReaderHost }

// recordFailure makes the run fail if err is not nil.
func (r *runner) recordFailure(err error) {
	if err != nil {
		r.console.Printf("error: %v", err)
		r.recorder.Record(history.Failure{Message: err.Error()})
	}
}

// startTasks runs tasks until ctx ends or stop is called. stop waits for them.
func startTasks(ctx context.Context, tasks ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(func() { task(ctx) })
	}
	return func() {
		cancel()
		group.Wait()
	}
}

// forEach calls visit for each element, at most maxConcurrency at a time.
func forEach[Element any](elements []Element, maxConcurrency int, visit func(Element)) {
	var group sync.WaitGroup
	slots := make(chan struct{}, maxConcurrency)
	for _, element := range elements {
		slots <- struct{}{}
		group.Go(func() {
			visit(element)
			<-slots
		})
	}
	group.Wait()
}
