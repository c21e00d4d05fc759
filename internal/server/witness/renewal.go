package witness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	maxReceiptMargin = 10 * time.Second
	// maxMissedRenewalCount bounds the queue of one relay. Further renewals are not repeated.
	maxMissedRenewalCount = 256
	// maxRenewalAge is how long the wait for a quorum may take before every server is asked again.
	maxRenewalAge        = time.Second
	renewalRetryInterval = time.Second
	renewalTimeout       = 3 * time.Second
)

var errNoShards = errors.New("the storage node has no shards of the block")

// GetReceiptMargin returns how much longer than the network's retention a server keeps a block.
// A receipt within this time of the block's signature therefore needs no renewal of its retention.
func GetReceiptMargin(network *roster.Network) time.Duration {
	return min(maxReceiptMargin, network.Retention/20)
}

// Renewer prepares the producer's late receipts. It is safe for concurrent use.
type Renewer struct {
	client *Client
	// missed has a queue for each relay. The map is never modified.
	missed map[roster.NodeID]chan missedRenewal
}

// missedRenewal is a request that a relay has not answered.
type missedRenewal struct {
	request Request
	expiry  time.Time // the end of the retention that the receipt promises
}

// NewRenewer returns a Renewer. The caller must call Run.
func NewRenewer(client *Client) *Renewer {
	r := &Renewer{client: client, missed: map[roster.NodeID]chan missedRenewal{}}
	for _, relay := range client.network.ListNodes(roster.RoleRelay) {
		r.missed[relay] = make(chan missedRenewal, maxMissedRenewalCount)
	}
	return r
}

// Renew restarts the retention of a certified block on every server. It returns nil once a witness quorum has the
// certificate on disk, and two thirds of the storage nodes claim shards. The error wraps retrieval.ErrPruned if the servers
// that have not pruned the header are no witness quorum. onMissingShards is called at most once, when the storage nodes
// that may have shards are too few.
func (r *Renewer) Renew(ctx context.Context, certified header.Header, certificate header.Certificate, onMissingShards func()) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	network, request := r.client.network, Request{[]header.Header{certified}, certificate}
	var mutex sync.Mutex
	renewed, pruned, shardless := roster.NodeSet{}, roster.NodeSet{}, roster.NodeSet{}
	isPruned := func() bool { return !network.HasWitnessQuorum(func(node roster.NodeID) bool { return !pruned[node] }) }
	mayHaveShards := func(node roster.NodeID) bool { return !shardless[node] && r.client.isReachable(node) }
	reportMissingShards := sync.OnceFunc(onMissingShards)
	quorum := Quorum{
		Network: network, Preferred: r.client.listServers(),
		StoreAt: func(ctx context.Context, node roster.NodeID) (uint64, error) {
			reply, err := r.client.sendRequest(ctx, node, request)
			mutex.Lock()
			defer mutex.Unlock()
			renewed[node] = renewed[node] || err == nil
			switch {
			case transport.HasCode(err, CodePruned):
				if pruned[node] = true; isPruned() {
					cancel()
				}
			case err != nil:
			case node.Role == roster.RoleStorage && !reply.HasShards:
				if shardless[node], err = true, errNoShards; network.CountNodes(roster.RoleStorage, mayHaveShards) < network.Quorum() {
					reportMissingShards()
				}
			case reply.Results[0] != ResultDurable:
				err = errNotStored
			}
			return reply.Incarnation, err
		},
	}
	start := time.Now()
	err := quorum.Run(ctx)
	if err == nil && time.Since(start) > maxRenewalAge { // The first answers are too old.
		clear(renewed)
		err = quorum.Run(ctx)
	}
	if err != nil && isPruned() {
		return fmt.Errorf("height %d: %w", certified.Height, retrieval.ErrPruned)
	} else if err != nil {
		return err
	}
	remaining := slices.DeleteFunc(r.client.listServers(), func(node roster.NodeID) bool { return renewed[node] || !r.client.isReachable(node) })
	remainingCtx, cancelRemaining := context.WithTimeout(ctx, replicationHedgeDelay)
	defer cancelRemaining()
	var requests sync.WaitGroup
	for _, node := range remaining {
		requests.Go(func() { _, _ = quorum.StoreAt(transport.WithSilentCancel(remainingCtx), node) })
	}
	requests.Wait()
	for relay := range r.missed {
		if !renewed[relay] {
			r.addMissedRenewal(relay, missedRenewal{request: request, expiry: time.Now().Add(network.Retention)})
		}
	}
	return nil
}

func (r *Renewer) addMissedRenewal(relay roster.NodeID, renewal missedRenewal) {
	select {
	case r.missed[relay] <- renewal:
	default:
	}
}

// Run sends each relay the renewals that it has missed, until ctx ends. A receipt may wait only for
// storage nodes, and a relay without the renewal would report the block as pruned too early.
func (r *Renewer) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	for relay, queue := range r.missed {
		workers.Go(func() {
			for ctx.Err() == nil {
				select {
				case <-ctx.Done():
				case renewal := <-queue:
					if time.Now().Before(renewal.expiry) && !r.repeatRenewal(ctx, relay, renewal.request) {
						r.addMissedRenewal(relay, renewal)
						timing.Sleep(ctx, renewalRetryInterval)
					}
				}
			}
		})
	}
	workers.Wait()
	return nil
}

// repeatRenewal reports whether relay gave a final answer. A refusal is one: the relay has pruned
// the record, or has none yet and starts a full window when it gets it.
func (r *Renewer) repeatRenewal(ctx context.Context, relay roster.NodeID, request Request) bool {
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	_, err := r.client.sendRequest(ctx, relay, request)
	return err == nil || errors.As(err, new(*transport.RemoteError)) && !transport.HasCode(err, CodeRateLimit)
}
