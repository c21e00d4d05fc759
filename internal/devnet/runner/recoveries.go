package runner

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/server/recovery"
)

const (
	recoveryPollInterval = 2 * time.Second
	// finalRecoveryPollTimeout bounds the delay that the last poll adds to a kill.
	finalRecoveryPollTimeout = 100 * time.Millisecond
)

// recoveryWatch is the state of watchRecoveries.
type recoveryWatch struct {
	isStarted atomic.Bool
	recorded  sync.Map // The keys are history.Recovery values without CellCount and Reason.
}

// watchRecoveries records what this host's storage nodes and relays say about their
// recoveries from light nodes, from the first destruction until ctx ends.
func (r *runner) watchRecoveries(ctx context.Context) {
	destructions := listDestructions(r.timeline)
	if len(destructions) == 0 || !r.Start.WaitUntil(ctx, destructions[0].restartAt) {
		return
	}
	r.recoveries.isStarted.Store(true)
	for isRunning := true; isRunning; {
		isRunning = timing.Sleep(ctx, recoveryPollInterval)
		forEach(r.servers, maxConcurrentRequests, func(n *node) { r.recordRecoveries(context.WithoutCancel(ctx), n) })
	}
}

// recordFinalRecoveries polls n before it is killed, because a node keeps its finished recoveries only in memory.
func (r *runner) recordFinalRecoveries(n *node) {
	if r.recoveries.isStarted.Load() {
		ctx, cancel := context.WithTimeout(context.Background(), finalRecoveryPollTimeout)
		defer cancel()
		r.recordRecoveries(ctx, n)
	}
}

func (r *runner) recordRecoveries(ctx context.Context, n *node) {
	if n.Role != history.RoleStorage && n.Role != history.RoleRelay || !n.isResponsive() {
		return
	}
	statuses, _ := fetchJSON[[]recovery.Status](ctx, n.HTTP, "/v1/recoveries") // The next poll asks again.
	for _, status := range statuses {
		event := history.Recovery{Header: history.Hash(status.HeaderHash), Node: n.Node, Recovered: status.State == recovery.StateRebuilt}
		event.Received = status.State == recovery.StateAvailable
		if !event.Recovered && !event.Received && status.State != recovery.StateInsufficient {
			continue
		}
		if _, isRepeated := r.recoveries.recorded.LoadOrStore(event, nil); isRepeated {
			continue
		}
		if event.CellCount = status.CellCount; event.Recovered {
			r.console.Printf("%s recovered height %d from %d cells of light nodes", n.Node, status.Height, status.CellCount)
		} else if !event.Received {
			event.Reason = fmt.Sprintf("light nodes supplied too few cells (%d)", status.CellCount)
		}
		r.recorder.Record(event)
	}
}
