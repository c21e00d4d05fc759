package retrieval

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	minBusyBackoff = 5 * time.Millisecond
	maxBusyBackoff = 200 * time.Millisecond
)

// Options configures a Fetcher.
type Options struct {
	// Nodes restricts requests to these storage nodes and relays. Nil allows all.
	Nodes []roster.NodeID
}

// Fetcher reads from storage nodes and relays. Each call makes one bounded pass
// over the servers and returns ErrUnavailable instead of waiting for a change.
// A Fetcher is safe for concurrent use, and should be reused because it
// remembers which servers failed.
type Fetcher struct {
	requester transport.Requester
	network   *roster.Network
	nodes     []roster.NodeID
	health    *healthTable
	isServer  bool
	// requiredRelayCount relays must answer a lookup, besides a quorum of storage nodes.
	requiredRelayCount int
}

// NewFetcher returns a Fetcher that sends through requester. If requester is a
// transport.Mesh, its own node is never asked.
func NewFetcher(requester transport.Requester, network *roster.Network, options Options) *Fetcher {
	mesh, isMesh := requester.(transport.Mesh)
	nodes := slices.DeleteFunc(network.ListNodes(roster.RoleStorage, roster.RoleRelay), func(node roster.NodeID) bool {
		return isMesh && node == mesh.Self() || options.Nodes != nil && !slices.Contains(options.Nodes, node)
	})
	return &Fetcher{requester: requester, network: network, nodes: nodes, health: newHealthTable(), isServer: isMesh}
}

// WithRelayMajority returns a Fetcher whose ErrNotFound also needs answers from more
// than half of the relays. Every such majority has a relay that knows each block with a verdict,
// even if the storage nodes that answer were restored from old disks.
func (f *Fetcher) WithRelayMajority() *Fetcher {
	strict := *f
	strict.requiredRelayCount = len(f.network.Relays)/2 + 1
	return &strict
}

// replyCounts counts the servers of each role that answered a lookup.
type replyCounts map[roster.Role]int

func (f *Fetcher) hasQuorum(counts replyCounts) bool {
	return counts[roster.RoleStorage] >= f.network.Quorum() && counts[roster.RoleRelay] >= f.requiredRelayCount
}

// orderNodes returns the servers in the order in which to ask them. A server has links to all its peers anyway, and spreads its requests over them.
func (f *Fetcher) orderNodes() []roster.NodeID {
	if f.isServer {
		return f.health.orderRandomly(f.nodes)
	}
	return f.health.orderPreferred(f.nodes)
}

// response is the outcome of one request.
type response struct {
	node  roster.NodeID
	reply []byte
	err   error
}

func (f *Fetcher) sendRequest(ctx context.Context, node roster.NodeID, r request, maxReplySize int) response {
	reply, err := f.Request(ctx, node, r.kind, r.encode(), maxReplySize)
	return response{node, reply, err}
}

// Request sends one request with a timeout, repeats it while the server is busy, and records the
// server's health. A server repeats only shard transfers: its other requests go
// to many peers, which could multiply them by claiming to be busy.
func (f *Fetcher) Request(ctx context.Context, node roster.NodeID, kind transport.Kind, payload []byte, maxReplySize int) ([]byte, error) {
	requestCtx, cancel := withRequestTimeout(ctx, f.getTimeout(kind, maxReplySize))
	defer cancel()
	start := time.Now()
	reply, err := f.requester.Request(requestCtx, node, kind, payload, maxReplySize)
	isSmall := kind < KindReadShard
	canRepeat := !isSmall || !f.isServer
	for backoff := minBusyBackoff; canRepeat && errors.Is(err, transport.ErrBusy) && requestCtx.Err() == nil; backoff = min(2*backoff, maxBusyBackoff) {
		select {
		case <-requestCtx.Done():
		case <-time.After(backoff + rand.N(backoff)):
			reply, err = f.requester.Request(requestCtx, node, kind, payload, maxReplySize)
		}
	}
	if errors.Is(err, context.Canceled) {
		err = cmp.Or(context.Cause(requestCtx), err)
	}
	switch {
	case err == nil:
		if isSmall {
			f.health.recordLatency(node, time.Since(start))
		}
	case ctx.Err() == nil, isSmall && time.Since(start) > f.health.getHedgeDelay():
		f.health.recordFailure(node)
	}
	return reply, err
}

// query is one small request that is sent to several servers.
type query struct {
	request      request
	maxReplySize int
	// initialCount servers are asked at once. Each further round asks four
	// times as many, once the previous round is answered or overdue.
	initialCount int
	// isSample means that the first servers must differ between calls, because their replies may omit something.
	isSample bool
	// handleReply runs on the caller's goroutine. It returns true to end the
	// query, or an error if the reply is invalid.
	handleReply func(node roster.NodeID, reply []byte) (isDone bool, err error)
	// isSufficient is optional. Once it holds, servers that have not answered
	// get gracePeriod more before the query ends successfully.
	isSufficient func() bool
	gracePeriod  time.Duration
}

// runQuery returns nil if the query was done or sufficient, and otherwise
// ctx's error or ErrUnavailable.
func (f *Fetcher) runQuery(ctx context.Context, q query) error {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	remaining := f.orderNodes()
	if q.isSample {
		remaining = f.health.orderRandomly(f.nodes)
	}
	responses := make(chan response, len(remaining))
	var failures failureSummary
	var hedge, grace <-chan time.Time
	for roundSize, pendingCount := q.initialCount, 0; pendingCount+len(remaining) > 0; {
		if len(remaining) > 0 && (pendingCount == 0 || hedge == nil) {
			round := remaining[:min(roundSize, len(remaining))]
			for _, node := range round {
				group.Go(func() { responses <- f.sendRequest(ctx, node, q.request, q.maxReplySize) })
			}
			remaining, pendingCount, roundSize = remaining[len(round):], pendingCount+len(round), 4*roundSize
			hedge = time.After(f.health.getHedgeDelay())
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-grace:
			return nil
		case <-hedge:
			hedge = nil
		case result := <-responses:
			pendingCount--
			if f.handleResponse(q, result, &failures) {
				return nil
			}
			if grace == nil && q.isSufficient != nil && q.isSufficient() {
				grace = time.After(q.gracePeriod)
			}
		}
	}
	if grace != nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w: no sufficient reply from %d servers%s", ErrUnavailable, len(f.nodes), failures)
}

func (f *Fetcher) handleResponse(q query, result response, failures *failureSummary) (isDone bool) {
	err := result.err
	if err == nil {
		if isDone, err = q.handleReply(result.node, result.reply); err != nil {
			f.health.recordFailure(result.node)
		}
	}
	failures.addError(err)
	return isDone && err == nil
}

// failureSummary is the suffix of an error message that counts failed requests.
type failureSummary struct {
	count int
	last  error
}

func (s *failureSummary) addError(err error) {
	if err != nil {
		s.count++
		s.last = err
	}
}

func (s failureSummary) String() string {
	if s.count == 0 {
		return ""
	}
	// The text may come from a server, so it is truncated and quoted.
	return fmt.Sprintf(" (%d requests failed, the last with %.200q)", s.count, s.last.Error())
}
