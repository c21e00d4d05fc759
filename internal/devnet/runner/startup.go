package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
)

const (
	readinessPollInterval = 50 * time.Millisecond
	progressInterval      = 5 * time.Second
	// readinessTimeout applies to each process in turn.
	readinessTimeout = 5 * time.Minute
	// startDelay lets every process read the start time before the first block.
	startDelay = 300 * time.Millisecond
	// baselineOffset is when start-up ends if the start time is agreed in advance.
	baselineOffset = scenario.Duration(-time.Second)
)

// errStartupInterrupted means that a signal arrived before the network was ready.
var errStartupInterrupted = errors.New("interrupted during start-up")

// startNetwork starts the processes, takes the baseline of their costs and publishes the start time.
func (r *runner) startNetwork(ctx context.Context) error {
	startPath, isScheduled := plan.GetStartPath(r.HistoryDirectory), !r.Start.Time.IsZero()
	if isScheduled {
		if err := r.Start.WriteFile(startPath); err != nil {
			return err
		}
		r.console.Printf("host %s: starting %s and %s at %v of the timeline", r.HostName,
			english.Plural(len(r.servers), "server", ""), english.Plural(len(r.swarms), "swarm", ""), time.Since(r.Start.Time).Round(time.Second))
	}
	// Standbys start last, so producer 0 is the active one.
	standbys := r.listStandbys()
	if err := r.startNodes(ctx, slices.DeleteFunc(slices.Clone(r.servers), func(n *node) bool { return slices.Contains(standbys, n) }), "servers"); err != nil {
		return err
	}
	if err := r.startNodes(ctx, standbys, "standbys"); err != nil {
		return err
	}
	if err := r.startNodes(ctx, r.swarms, "swarms"); err != nil {
		return err
	}
	if err := r.startNodes(ctx, r.gateways, "gateways"); err != nil {
		return err
	}
	r.recordReadiness(ctx)
	if isScheduled && !r.Start.WaitUntil(ctx, baselineOffset) {
		return errStartupInterrupted
	}
	r.recordPackets()
	r.sampleCosts(ctx, true)
	r.recordMachineUsage()
	if !isScheduled {
		r.Start.Time = time.Now().Add(startDelay)
		if err := r.Start.WriteFile(startPath); err != nil {
			return err
		}
	}
	if err := r.writeNodesFile(); err != nil || !r.isProducerHost() {
		return err
	}
	r.console.Printf("ready: network file %s, producer http://%s", r.Plan.GetNetworkPath(), r.findProducer().HTTP)
	for _, standby := range r.listStandbys()[:r.timeline.Network.StandbyCount] { // The others belong to later epochs.
		r.console.Printf("standby producer http://%s", standby.HTTP)
	}
	for _, gateway := range r.gateways {
		r.console.Printf("gateway http://%s", gateway.HTTP)
	}
	return nil
}

func (r *runner) recordReadiness(ctx context.Context) {
	if !r.isProducerHost() || r.launchOffset > 0 {
		return
	}
	var ready history.Ready
	if r.Plan.Resumed {
		head, _ := r.reader.GetHead(ctx) // A network that retains no block has no head.
		ready.ResumedHeight = head.Header.Height
	}
	r.recorder.Record(ready)
}

// findProducer requires the producer's host.
func (r *runner) findProducer() *node {
	return r.servers[slices.IndexFunc(r.servers, func(n *node) bool { return n.Role == history.RoleProducer })]
}

func (r *runner) listStandbys() []*node {
	return slices.DeleteFunc(slices.Clone(r.servers), func(n *node) bool { return n.Role != history.RoleProducer || n.Index == 0 })
}

// startNodes waits until nodes are ready, or until an agreed start time is near.
func (r *runner) startNodes(ctx context.Context, nodes []*node, kind string) error {
	for _, n := range nodes {
		if err := n.startProcess(); err != nil {
			return fmt.Errorf("start %s: %w", n.Node, err)
		}
	}
	progress := time.NewTicker(progressInterval)
	defer progress.Stop()
	// The producer is first in nodes, and the last to become ready.
	for index, n := range slices.Backward(nodes) {
		timeout := time.After(readinessTimeout)
		for n.state.Running && !r.Start.HasPassed(baselineOffset) && !n.isReady(ctx) {
			select {
			case <-ctx.Done():
				return errStartupInterrupted
			case err := <-r.crashes:
				return fmt.Errorf("start-up failed: %w", err)
			case <-timeout:
				return fmt.Errorf("%s is not ready after %v; see %s", n.Node, readinessTimeout, n.logPath)
			case <-progress.C:
				if n.current.Load() == nil {
					return fmt.Errorf("%s was stopped during start-up", n.Node)
				}
				r.console.Printf("waiting for %s (%d of %d %s are ready)", n.Node, len(nodes)-1-index, len(nodes), kind)
			case <-time.After(readinessPollInterval):
			}
		}
	}
	return nil
}

// isReady requires only a running process of a server that waits for a later epoch.
func (n *node) isReady(ctx context.Context) bool {
	route := "/readyz"
	if n.swarm == nil && n.runner.timeline.IsJoining(scenario.Node{Role: scenario.Role(n.Role), Index: n.Index}) {
		route = "/healthz"
	}
	return fetchRoute(ctx, n.HTTP, route, requestTimeout, func(body io.Reader) error {
		_, err := io.Copy(io.Discard, body)
		return err
	}) == nil
}

// stopNodes stops the swarms first, so that light nodes do not fail over.
func (r *runner) stopNodes() {
	forEach(r.swarms, len(r.swarms), (*node).terminateProcess)
	forEach(r.gateways, len(r.gateways), (*node).terminateProcess)
	forEach(r.servers, len(r.servers), (*node).terminateProcess)
}
