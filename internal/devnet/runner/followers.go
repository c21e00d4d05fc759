package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/devnet/conditions"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// deliveryFlushInterval is long, because the followers that get one result within it share a record.
const deliveryFlushInterval = 10 * time.Second

// newGatewayNode selects the command that operators run, unless the scenario emulates links.
func (r *runner) newGatewayNode(executable string, gateway plan.Gateway) *node {
	n := r.newNode(history.RoleGateway, gateway.Index, gateway.HTTPPort)
	listenAddress, dialAddress := r.host.GetGatewayAddresses(gateway)
	n.Command = []string{executable, "gateway"}
	if conditions.AffectsLinks(r.timeline) {
		n.Command = []string{executable, "devnet", "gateway", "--plan", r.Plan.Directory, "--index", strconv.Itoa(gateway.Index)}
	}
	n.Command = append(n.Command, "--network", r.Plan.GetNetworkPath(), "--http", listenAddress, "--log-level", r.Plan.LogLevel)
	if r.Plan.Profiling {
		n.Command = append(n.Command, "--pprof")
	}
	n.HTTP, n.state.Running, n.environment = dialAddress, true, append(n.environment, "STATE_DIRECTORY="+n.DataDirectory)
	return n
}

// runFollowers runs every group of followers that the plan assigns to this host.
func (r *runner) runFollowers(ctx context.Context) {
	var groups sync.WaitGroup
	defer groups.Wait()
	for _, host := range r.Plan.Hosts {
		for _, gateway := range host.Gateways {
			for table, spec := range r.timeline.Followers {
				end := r.timeline.GetFollowerEnd(spec)
				if gateway.FollowerHost != r.HostName || spec.At < r.launchOffset || spec.At >= end {
					continue
				}
				group := &followerGroup{runner: r, log: newDeliveryLog(), description: history.FollowerGroup{
					Gateway: gateway.Index, Table: table, Counts: r.timeline.CountFollowers(spec, gateway.Index),
					Started: history.FromTime(r.Start.GetTime(spec.At)), Ended: history.FromTime(r.Start.GetTime(end)),
				}}
				_, group.gatewayAddress = host.GetGatewayAddresses(gateway)
				groups.Go(func() {
					if err := group.followBetween(ctx, spec.At, end); err != nil && ctx.Err() == nil {
						r.recordFailure(fmt.Errorf("followers of gateway %d: %w", gateway.Index, err))
					}
				})
			}
		}
	}
}

// followerGroup holds the followers of one table at one gateway. Each has its own connections and verifies its own replies.
type followerGroup struct {
	*runner
	gatewayAddress string
	description    history.FollowerGroup
	log            *deliveryLog
}

// followBetween follows the heights after the head at start, up to the head at end. Followers that are behind get fetchTimeout more.
func (g *followerGroup) followBetween(ctx context.Context, start, end scenario.Duration) error {
	network, err := roster.LoadNetwork(g.Plan.GetNetworkPath())
	if err != nil || !g.Start.WaitUntil(ctx, start) {
		return err
	}
	head, err := g.findHeadHeight(ctx)
	if err != nil {
		return err
	}
	g.description.FirstHeight = head + 1
	var progress []*atomic.Uint64
	tasks := []func(context.Context){func(ctx context.Context) { timing.RunPeriodically(ctx, deliveryFlushInterval, g.flushLog) }}
	for tenant, count := range g.description.Counts {
		for range count {
			lastHeight := new(atomic.Uint64)
			lastHeight.Store(head)
			progress = append(progress, lastHeight)
			tasks = append(tasks, func(ctx context.Context) { g.recordFailure(g.followNamespace(ctx, network, tenant, lastHeight)) })
		}
	}
	defer g.flushLog()
	defer startTasks(ctx, tasks...)()
	g.Start.WaitUntil(ctx, end)
	if g.description.LastHeight, err = g.findHeadHeight(ctx); err != nil {
		return err
	}
	waitCtx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	plan.Poll(waitCtx, readinessPollInterval, func() bool {
		return !slices.ContainsFunc(progress, func(lastHeight *atomic.Uint64) bool { return lastHeight.Load() < g.description.LastHeight })
	})
	if ctx.Err() == nil {
		g.recorder.Record(g.description)
	}
	return nil
}

func (g *followerGroup) findHeadHeight(ctx context.Context) (uint64, error) {
	return retryFetch(ctx, fetchRetryInterval, func(ctx context.Context) (uint64, error) {
		head, err := g.reader.GetHead(ctx)
		if errors.Is(err, client.ErrNotFound) {
			err = nil
		}
		return head.Header.Height, err
	})
}

// followNamespace follows the heights after lastHeight, which it raises.
func (g *followerGroup) followNamespace(ctx context.Context, network *roster.Network, tenant string, lastHeight *atomic.Uint64) error {
	connections := new(http.Transport)
	defer connections.CloseIdleConnections()
	reader, err := client.NewGatewayReader(network, g.gatewayAddress, client.GatewayOptions{HTTPClient: &http.Client{Transport: connections}})
	if err != nil {
		return err
	}
	for list, err := range reader.FollowBlobs(ctx, lastHeight.Load()+1, tenant) {
		if ctx.Err() != nil {
			break
		}
		if expectedHeight := lastHeight.Load() + 1; list.Height != expectedHeight {
			return fmt.Errorf("a follower of %s got height %d, expected %d", tenant, list.Height, expectedHeight)
		}
		g.log.addResult(tenant, list, err)
		lastHeight.Add(1)
	}
	return nil
}

func (g *followerGroup) flushLog() {
	if deliveries := g.log.takeDeliveries(); len(deliveries.Results) > 0 {
		deliveries.Gateway, deliveries.Table = g.description.Gateway, g.description.Table
		g.recorder.Record(deliveries)
	}
}

// deliveryLog merges equal results of several followers.
type deliveryLog struct {
	seed maphash.Seed

	mutex   sync.Mutex
	results map[resultKey]*loggedResult
}

// resultKey has a fast hash of every byte, so that equal results need one SHA-256 together.
type resultKey struct {
	tenant, errorText   string
	height, contentHash uint64
}

type loggedResult struct {
	getChecksum func() uint32
	times       []history.Time
}

func newDeliveryLog() *deliveryLog {
	return &deliveryLog{seed: maphash.MakeSeed(), results: map[resultKey]*loggedResult{}}
}

func (l *deliveryLog) addResult(tenant string, list client.BlobList, err error) {
	now := history.Now()
	var hash maphash.Hash
	hash.SetSeed(l.seed)
	maphash.WriteComparable(&hash, list.HeaderHash)
	for _, blob := range list.Blobs {
		maphash.WriteComparable(&hash, [2]int{blob.Offset, len(blob.Data)})
		maphash.WriteComparable(&hash, maphash.Bytes(l.seed, blob.Data))
	}
	key := resultKey{tenant: tenant, height: list.Height, contentHash: hash.Sum64()}
	if err != nil {
		key.errorText = fmt.Sprintf("%.200s", err)
	}
	l.mutex.Lock()
	result := l.results[key]
	if result == nil {
		result = &loggedResult{getChecksum: sync.OnceValue(func() uint32 {
			return history.ComputeListChecksum(history.Hash(list.HeaderHash), describeBlobs(list))
		})}
		l.results[key] = result
	}
	result.times = append(result.times, now)
	l.mutex.Unlock()
	result.getChecksum() // The first call releases the blobs.
}

func describeBlobs(list client.BlobList) (blobs []history.ReadBlob) {
	for _, stored := range list.Blobs {
		blobs = append(blobs, history.ReadBlob{Offset: stored.Offset, Digest: history.ComputeDigest(stored.Data)})
	}
	return blobs
}

// takeDeliveries empties the log.
func (l *deliveryLog) takeDeliveries() history.Deliveries {
	l.mutex.Lock()
	results := l.results
	l.results = map[resultKey]*loggedResult{}
	l.mutex.Unlock()
	deliveries := history.Deliveries{Time: history.Now()}
	for _, result := range results {
		slices.Sort(result.times)
		deliveries.Time = min(deliveries.Time, result.times[0])
	}
	for _, key := range slices.SortedFunc(maps.Keys(results), func(left, right resultKey) int {
		return cmp.Or(cmp.Compare(left.height, right.height), cmp.Compare(left.tenant, right.tenant))
	}) {
		delivery := history.Delivery{Tenant: key.tenant, Height: key.height, Error: key.errorText}
		if key.errorText == "" {
			delivery.Checksum = results[key].getChecksum()
		}
		var previousMS int64
		for _, at := range results[key].times {
			offsetMS := at.Sub(deliveries.Time).Milliseconds()
			delivery.GapsMS, previousMS = append(delivery.GapsMS, offsetMS-previousMS), offsetMS
		}
		deliveries.Results = append(deliveries.Results, delivery)
	}
	return deliveries
}
