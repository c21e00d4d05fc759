package runner

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/devnet/adversary/linkability"
	"github.com/baltra/dasnet/internal/devnet/scenario"
)

// measureLinkability runs the guessers of P5 if the scenario has recording relays.
func (r *runner) measureLinkability(ctx context.Context) error {
	if !linkability.IsRecorded(r.timeline) {
		return nil
	}
	r.console.Print("measuring linkability")
	connections := make([][]scenario.Connection, len(r.Plan.Hosts))
	var group errgroup.Group
	group.SetLimit(maxConcurrentRequests)
	for index, host := range r.Plan.Hosts {
		if len(host.Swarms) > 0 {
			group.Go(func() (err error) {
				connections[index], err = retryFetch(ctx, fetchRetryInterval, func(ctx context.Context) ([]scenario.Connection, error) {
					return fetchStatus[[]scenario.Connection](ctx, r.Plan, host.Name, routeConnections)
				})
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("fetch light nodes' connections: %w", err)
	}
	// The guessers need minutes at the reference load, and no other host.
	results, err := linkability.Measure(ctx, r.Plan, slices.Concat(connections...), func() {
		r.stopStatusServer()
		if r.finalPage == nil { // The guessers need the memory of this host's light nodes.
			forEach(r.swarms, len(r.swarms), (*node).terminateProcess)
		}
	})
	if err != nil {
		return fmt.Errorf("measure linkability: %w", err)
	}
	for _, result := range results {
		r.recorder.Record(result)
	}
	return nil
}
