package storage

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

const probeInterval = time.Second

// health derives readiness from catch-up and from the state of the disk.
type health struct {
	runtime     *service.Runtime
	shards      *shardstore.Store
	record      *signingRecord
	replica     *dispersal.Replica
	diskHealthy prometheus.Gauge
	diskErrors  prometheus.Counter

	lock       sync.Mutex
	isCaughtUp bool
	// failedSize is the largest write, in bytes, that failed since the last successful probe; 0 if none.
	failedSize int
}

func newHealth(runtime *service.Runtime, shards *shardstore.Store, record *signingRecord, replica *dispersal.Replica) *health {
	factory := promauto.With(runtime.Metrics)
	h := &health{
		runtime: runtime,
		shards:  shards,
		record:  record,
		replica: replica,
		diskHealthy: factory.NewGauge(prometheus.GaugeOpts{
			Name: "dasnet_storage_disk_healthy", Help: "0 from a failed write until a probe write succeeds, otherwise 1.",
		}),
		diskErrors: factory.NewCounter(prometheus.CounterOpts{
			Name: "dasnet_storage_disk_errors_total", Help: "Failed writes of shards, of the signing record or of the term.",
		}),
	}
	h.diskHealthy.Set(1)
	return h
}

// updateState applies update and publishes the result.
func (h *health) updateState(update func()) {
	h.lock.Lock()
	defer h.lock.Unlock()
	update()
	if h.failedSize == 0 {
		h.diskHealthy.Set(1)
	} else {
		h.diskHealthy.Set(0)
	}
	h.runtime.SetReady(h.isCaughtUp && h.failedSize == 0)
}

func (h *health) setCaughtUp(isCaughtUp bool) { h.updateState(func() { h.isCaughtUp = isCaughtUp }) }

func (h *health) reportWriteFailure(size int, err error) {
	h.runtime.Logger.Error("disk write failed; the block is not signed until it is stored", "error", err)
	h.diskErrors.Inc()
	h.updateState(func() { h.failedSize = max(h.failedSize, size) })
}

func (h *health) getFailedSize() int {
	h.lock.Lock()
	defer h.lock.Unlock()
	return h.failedSize
}

func (h *health) isDiskHealthy() bool { return h.getFailedSize() == 0 }

// run watches the shard directory, which an idle node does not write to, and probes a failed disk until it accepts writes again.
func (h *health) run(ctx context.Context) error {
	timing.RunPeriodically(ctx, probeInterval, func() {
		if err := h.shards.CheckDirectory(); err != nil && h.isDiskHealthy() {
			h.reportWriteFailure(1, err)
		}
		if size := h.getFailedSize(); size > 0 && h.shards.ProbeDisk(size) == nil && h.record.persistAll() == nil && h.replica.PersistTerm() == nil {
			h.runtime.Logger.Info("disk accepts writes again")
			h.updateState(func() { h.failedSize = 0 })
		}
	})
	return nil
}
