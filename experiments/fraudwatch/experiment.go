//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/transport/lightlink"
)

// maxConcurrency is the number of operations in flight. It keeps a one-core relay busy, and stays
// below the listen backlog and the UDP receive buffer, so that nothing is retransmitted.
const maxConcurrency = 64

type phase struct {
	name string
	run  func(context.Context) error
}

type phaseResult struct {
	name     string
	wallTime time.Duration
	counters
}

type experiment struct {
	config
	design design
	relay  *relayProcess
	client *client
	links  []lightlink.Conn
}

func runExperiment(ctx context.Context, c config) (results []phaseResult, err error) {
	design, isKnown := designs[c.designName]
	if !isKnown {
		return nil, fmt.Errorf("design %q is not one of %s", c.designName, listDesignNames())
	}
	if c.linkCount < relaysPerNode {
		return nil, fmt.Errorf("link count %d is below the minimum of %d", c.linkCount, relaysPerNode)
	}
	relay, err := startRelayProcess(ctx, c.designName)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, relay.Close()) }()
	var public endpoints
	if err := relay.replies.Decode(&public); err != nil {
		return nil, fmt.Errorf("read the relay's endpoints: %w", err)
	}
	client, err := newClient(public)
	if err != nil {
		return nil, err
	}
	e := &experiment{config: c, design: design, relay: relay, client: client}
	for _, phase := range e.listPhases() {
		result, err := e.measurePhase(ctx, phase)
		if err != nil {
			return nil, fmt.Errorf("phase %s: %w", phase.name, err)
		}
		results = append(results, result)
	}
	return results, nil
}

func (e *experiment) measurePhase(ctx context.Context, p phase) (phaseResult, error) {
	before, err := e.relay.sendCommand(command{})
	if err != nil {
		return phaseResult{}, err
	}
	startTime := time.Now()
	if err := p.run(ctx); err != nil {
		return phaseResult{}, err
	}
	wallTime := time.Since(startTime)
	time.Sleep(50 * time.Millisecond) // Linux delays an acknowledgement by 40 ms.
	after, err := e.relay.sendCommand(command{})
	return phaseResult{name: p.name, wallTime: wallTime, counters: after.subtractCumulative(before)}, err
}

// runOperations starts count operations, evenly spread over duration.
func runOperations(ctx context.Context, count int, duration time.Duration, operation func(index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrency)
	startTime := time.Now()
	for index := 0; index < count && ctx.Err() == nil; index++ {
		offset := duration * time.Duration(index) / time.Duration(count)
		time.Sleep(time.Until(startTime.Add(offset)))
		group.Go(func() error { return operation(index) })
	}
	return group.Wait()
}
