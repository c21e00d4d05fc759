// Package swarm runs many light nodes in one process. Each is a light.Node with
// its own secret, store, connection, circuits and verification; they share only
// the parsed network file.
package swarm

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/devnet/conditions"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport/netem"
	"github.com/baltra/dasnet/light"
)

// The metrics of a swarm. They total its honest light nodes.
const (
	MetricReceivedBytes = "dasnet_swarm_received_bytes_total"
	MetricSentBytes     = "dasnet_swarm_sent_bytes_total"
	MetricWrites        = "dasnet_swarm_writes_total"
	MetricEvents        = "dasnet_swarm_events_total"
	MetricDials         = "dasnet_swarm_dials_total"
	MetricStoredBytes   = "dasnet_swarm_stored_bytes"
	MetricStoredRecords = "dasnet_swarm_stored_records"
)

// Config selects one swarm of a plan.
type Config struct {
	Plan             *plan.Plan
	SwarmIndex       int
	DataDirectory    string
	HistoryDirectory string
}

type swarm struct {
	Config
	host        plan.Host
	share       plan.Swarm
	network     *roster.Network
	logger      *slog.Logger
	recorder    *history.Writer
	connections *connectionLog // nil unless the run measures linkability
	injector    *conditions.Injector
	// isEmulated means that connections pass through the injector's emulators.
	isEmulated bool
	traffic    netem.Counter
	dialCount  atomic.Int64
	usage      storeUsage
	events     *prometheus.CounterVec
	progress   swarmProgress

	members       []*member // by light index minus share.FirstLight
	isStarted     bool
	runningEvents sync.WaitGroup
	runningNodes  sync.Map // from history.LightID to *light.Node
}

// Run runs the swarm until ctx ends.
func Run(ctx context.Context, config Config) (err error) {
	s := &swarm{Config: config, isEmulated: conditions.AffectsLinks(config.Plan.Timeline)}
	if s.host, s.share, err = s.Plan.FindSwarm(s.SwarmIndex); err != nil {
		return err
	}
	if s.logger, err = service.NewLogger(os.Stderr, s.Plan.LogLevel); err != nil {
		return err
	}
	s.events = newEventCounter()
	s.logger = slog.New(countingHandler{s.logger.Handler(), s.events})
	if s.network, err = roster.LoadNetwork(s.Plan.GetNetworkPath()); err != nil {
		return err
	}
	if s.Plan.ShareSignatureChecks {
		s.network = s.network.WithSharedSignatureChecks()
	}
	lock, err := service.LockDirectory(s.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	name := history.Node{Role: history.RoleSwarm, Index: s.SwarmIndex}.String()
	if s.recorder, err = s.Plan.OpenHistory(s.HistoryDirectory, s.host.Name, name); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.recorder.Close()) }()
	if s.connections, err = openConnectionLog(s.Config); err != nil {
		return err
	}
	defer s.connections.Close()
	return s.serve(ctx)
}

func (s *swarm) serve(ctx context.Context) error {
	server, err := service.NewHTTPServer(plan.JoinAddress(plan.LoopbackAddress, s.share.HTTPPort))
	if err != nil {
		return err
	}
	defer server.Close()
	if s.Plan.Profiling {
		server.EnableProfiling()
	}
	s.registerMetrics(server.Metrics)
	s.usage.pages.pageSize = retained.GetMaxSize(int(s.Plan.Timeline.Network.BlockSize))
	if err := s.createMembers(); err != nil {
		return err
	}
	if err := s.usage.pages.reservePages(len(s.members) * s.countRetainedBlocks()); err != nil {
		return err
	}
	followEvents, err := s.Plan.ReplayEvents(plan.GetStartPath(s.HistoryDirectory), s.dispatchEvent)
	s.runningEvents.Wait()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Run(ctx) })
	group.Go(func() error { return s.recordRefusals(ctx) })
	group.Go(func() error { return s.recordMissingVerdicts(ctx) })
	if s.Plan.Timeline.ReservesSwarmMemory() {
		reservedSize := len(s.members) * reservedSizePerNode
		reserveHeap(reservedSize)
		group.Go(func() error { return collectBetweenBursts(ctx, reservedSize) })
	}
	group.Go(func() error {
		s.startMembers(ctx)
		server.SetReady(true)
		return followEvents(ctx)
	})
	err = group.Wait()
	s.runningEvents.Wait()
	forEachMember(s.members, (*member).stopNode)
	s.recordPresence(history.Presence{Lights: listOnlineIDs(s.members)})
	return err
}

// countRetainedBlocks returns the number of blocks that the timeline submits before the first one leaves retention.
func (s *swarm) countRetainedBlocks() (blockCount int) {
	if timeline := s.Plan.Timeline; len(timeline.Tenants) > 0 {
		blockCount = min(timeline.TenantIntervalCount, int(s.getRetention()/time.Duration(timeline.Network.Interval))) + 1
	}
	for _, block := range s.Plan.Timeline.Blocks {
		if time.Duration(block.At) <= s.getRetention() {
			blockCount++
		}
	}
	return blockCount
}

func (s *swarm) getRetention() time.Duration { return min(s.network.Retention, light.DefaultRetention) }

func (s *swarm) registerMetrics(registry *prometheus.Registry) {
	registry.MustRegister(s.events)
	factory := promauto.With(registry)
	factory.NewCounterFunc(prometheus.CounterOpts{Name: MetricReceivedBytes, Help: "Bytes read from light nodes' sockets."},
		func() float64 { return float64(s.traffic.ReceivedBytes()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: MetricSentBytes, Help: "Bytes written to light nodes' sockets."},
		func() float64 { return float64(s.traffic.SentBytes()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: MetricWrites, Help: "Writes to light nodes' sockets."},
		func() float64 { return float64(s.traffic.WriteCount()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: MetricDials, Help: "Connection attempts of light nodes."},
		func() float64 { return float64(s.dialCount.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: MetricStoredBytes, Help: "Size of the block records that light nodes hold."},
		func() float64 { return float64(s.usage.byteCount.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: MetricStoredRecords, Help: "Block records that light nodes hold."},
		func() float64 { return float64(s.usage.recordCount.Load()) })
}

func (s *swarm) recordPresence(presence history.Presence) {
	if len(presence.Lights) > 0 {
		s.recorder.Record(presence)
	}
}

func (s *swarm) recordFailure(m *member, err error) {
	s.recorder.Record(history.Failure{Message: fmt.Sprintf("%s: %v", m.Node, err)})
}
