package witness

import (
	"context"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// replicationHedgeDelay is how long the preferred nodes may delay the requests to the others.
	replicationHedgeDelay = 250 * time.Millisecond
	// The delay before a failed request is repeated doubles within these limits.
	minReplicationRetryDelay = 100 * time.Millisecond
	maxReplicationRetryDelay = 2 * time.Second
)

// Replication stores one fact on the disks of enough servers.
type Replication struct {
	// Preferred is the subset of Nodes that is asked at once. The others are asked after
	// replicationHedgeDelay, or as soon as the preferred nodes have answered without success.
	Nodes, Preferred []roster.NodeID
	// StoreAt returns nil once node holds the fact durably. It is called concurrently, and again after an error.
	StoreAt func(ctx context.Context, node roster.NodeID) error
	// IsSufficient is called on the goroutine of Run.
	IsSufficient func(holders roster.NodeSet) bool
}

// Run returns the nodes that hold the fact, once they are sufficient or ctx has ended.
// It sends no cancellation of the remaining requests.
func (r Replication) Run(ctx context.Context) roster.NodeSet {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(transport.WithSilentCancel(ctx))
	defer cancel()

	holders, asked, answered := roster.NodeSet{}, roster.NodeSet{}, roster.NodeSet{}
	results := make(chan replicationResult)
	askNodes := func(nodes []roster.NodeID) {
		for _, node := range nodes {
			if !asked[node] {
				asked[node] = true
				requests.Go(func() { r.storeWithRetries(ctx, node, results) })
			}
		}
	}
	hedge := time.After(replicationHedgeDelay)
	for !r.IsSufficient(holders) && ctx.Err() == nil {
		askNodes(r.Preferred)
		if len(answered) == len(asked) {
			askNodes(r.Nodes)
		}
		select {
		case <-ctx.Done():
		case <-hedge:
			askNodes(r.Nodes)
		case result := <-results:
			answered[result.node] = true
			if result.err == nil {
				holders[result.node] = true
			}
		}
	}
	return holders
}

type replicationResult struct {
	node roster.NodeID
	err  error
}

func (r Replication) storeWithRetries(ctx context.Context, node roster.NodeID, results chan<- replicationResult) {
	for delay := minReplicationRetryDelay; ; delay = min(2*delay, maxReplicationRetryDelay) {
		err := r.StoreAt(ctx, node)
		select {
		case <-ctx.Done():
		case results <- replicationResult{node, err}:
		}
		if err == nil || !timing.Sleep(ctx, delay) {
			return
		}
	}
}
