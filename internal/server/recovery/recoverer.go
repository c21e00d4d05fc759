package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// maxJobCount covers the hour that light nodes retain, at one block every 2 s. See also getJobLimit.
	maxJobCount = 2048
	// A job starts once no other has been added for startDelay, or after maxStartDelay. The headers
	// of one incident thus accumulate, so that all nodes select the newest and these share their uploads.
	startDelay, maxStartDelay = 200 * time.Millisecond, time.Second
	// staleReportDuration is how long after a job finished its block may still
	// be reported unavailable by a download that began earlier.
	staleReportDuration = 5 * time.Second
	// dispersalTimeout, and twice the duration of a dispersal, is how long a node waits for a rebuilt block to be pushed before it pulls.
	dispersalTimeout = 2 * time.Second
)

// Recoverer is the storage node's side of recovery. It is safe for concurrent use.
type Recoverer struct {
	runtime           *service.Runtime
	replica           *dispersal.Replica
	rebuiltCount      prometheus.Counter
	insufficientCount prometheus.Counter
	wakeup            chan struct{}

	lock             sync.Mutex
	jobs             map[header.Hash]*job
	finished         []Status     // the last maxFinishedCount, oldest first
	recentCollectors []*collector // the last maxBitmapCount, oldest first
}

// NewRecoverer registers the KindReport handler and the /v1/recoveries routes.
func NewRecoverer(runtime *service.Runtime, replica *dispersal.Replica) *Recoverer {
	metrics := promauto.With(runtime.Metrics)
	r := &Recoverer{
		runtime: runtime,
		replica: replica,
		rebuiltCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "dasnet_recovery_rebuilt_total", Help: "Blocks that this node rebuilt from light nodes' cells.",
		}),
		insufficientCount: runtime.GetSharedCounter(prometheus.CounterOpts{
			Name: "dasnet_recovery_insufficient_total", Help: "Recovery attempts in which light nodes supplied too few cells.",
		}),
		wakeup: make(chan struct{}, 1),
		jobs:   make(map[header.Hash]*job),
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "dasnet_recovery_pending_blocks", Help: "Blocks that no server could supply and that are not yet recovered.",
	}, func() float64 { return float64(r.countJobs()) })
	runtime.Mesh.Handle(KindReport, reportSize, r.handleReport)
	runtime.Mesh.OnLinkChange(func(roster.NodeID, bool) { r.wakeScheduler() })
	serveStatusList(runtime, r)
	runtime.Mux.HandleFunc("GET /v1/recoveries/{header_hash}", r.serveStatusDetail)
	return r
}

// StartRecovery queues a block that no server could supply. It does not block,
// and has no effect on a block that is already queued, or whose header has classUncertified.
func (r *Recoverer) StartRecovery(record ledger.Record) {
	hash, class := record.Header.Hash(), classifyHeader(r.replica, record)
	if class == classUncertified {
		return
	}
	r.lock.Lock()
	defer r.lock.Unlock()
	if existing := r.jobs[hash]; existing != nil {
		existing.class = min(existing.class, class)
		return
	}
	if slices.ContainsFunc(r.finished, func(status Status) bool {
		return status.HeaderHash == hash && time.Since(status.FinishedAt) < staleReportDuration
	}) {
		return
	}
	now := time.Now()
	for _, entry := range r.jobs {
		if entry.failureCount == 0 && entry.dueTime.After(now) {
			entry.dueTime = now.Add(min(startDelay, maxStartDelay-now.Sub(entry.startTime)))
		}
	}
	r.jobs[hash] = &job{
		header: record.Header, hash: hash, class: class, slotCount: countSlots(r.runtime.Network, record.Header.Commitment.Geometry()),
		state: StateQueued, startTime: now, dueTime: now.Add(startDelay),
	}
	if len(r.jobs) > r.getJobLimit() {
		r.removeJob(slices.MaxFunc(slices.Collect(maps.Values(r.jobs)), compareImportance))
		r.runtime.CountDrop("recovery_queue_full")
	}
	r.wakeScheduler()
}

// FinishRecovery ends the recovery of a block, if there is one, because the
// block (StateAvailable) or its fraud proof (StateRejected) reached this node.
func (r *Recoverer) FinishRecovery(hash header.Hash, state State) {
	r.lock.Lock()
	defer r.lock.Unlock()
	entry := r.jobs[hash]
	if entry == nil {
		return
	}
	entry.state = state
	status := r.describeJob(entry)
	status.FinishedAt = time.Now()
	r.finished = appendBounded(r.finished, status, maxFinishedCount)
	r.removeJob(entry)
}

// removeJob requires r.lock.
func (r *Recoverer) removeJob(entry *job) {
	if entry.cancelAttempt != nil {
		entry.cancelAttempt()
	}
	delete(r.jobs, entry.hash)
	r.wakeScheduler()
}

// runAttempt collects and decodes one block and publishes the result.
func (r *Recoverer) runAttempt(ctx context.Context, entry *job, attempt *collector) {
	if !isBlockLost(ctx, r.runtime, r.replica, entry.hash) {
		r.lock.Lock()
		defer r.lock.Unlock()
		entry.scheduleRetry(StateQueued)
		return
	}
	r.runtime.Logger.Info("asking light nodes for block", "height", entry.header.Height, "header_hash", entry.hash)
	extended, err := attempt.collectSquare(ctx)
	cellCount := attempt.countCells()
	r.lock.Lock()
	entry.cellCount = cellCount
	queueDelay := r.getQueueDelay(entry)
	r.lock.Unlock()
	logger := r.runtime.Logger.With("height", entry.header.Height, "header_hash", entry.hash, "cell_count", cellCount)
	var fraud *square.FraudError
	switch {
	case err == nil:
		defer extended.Release()
		// Servers decode only a few blocks at once, so every forwarder must receive a wave in the order of its heights.
		if !timing.Sleep(ctx, queueDelay) {
			return
		}
		logger.Info("rebuilt block from light nodes", "duration", time.Since(entry.startTime))
		r.rebuiltCount.Inc()
		r.FinishRecovery(entry.hash, StateRebuilt)
		r.replica.PublishBlock(entry.header, extended)
		r.broadcastReport(report{hash: entry.hash, isRebuilt: true, cellCount: uint32(cellCount)})
	case errors.As(err, &fraud):
		logger.Warn("light nodes' cells prove that the block is encoded incorrectly")
		r.FinishRecovery(entry.hash, StateRejected)
		r.replica.PublishFraud(entry.header, fraud.Proof)
	case ctx.Err() != nil:
	case errors.Is(err, square.ErrNotEnoughCells):
		r.broadcastReport(report{hash: entry.hash, cellCount: uint32(cellCount)})
		r.lock.Lock()
		defer r.lock.Unlock()
		r.recordInsufficient(entry)
	default:
		logger.Warn("recovery attempt failed", "error", err)
		r.lock.Lock()
		defer r.lock.Unlock()
		entry.scheduleRetry(StateQueued)
	}
}

// recordInsufficient requires r.lock.
func (r *Recoverer) recordInsufficient(entry *job) {
	entry.scheduleRetry(StateInsufficient)
	r.wakeScheduler()
	r.insufficientCount.Inc()
	r.runtime.Logger.Warn("too few cells from light nodes to rebuild block",
		"height", entry.header.Height, "header_hash", entry.hash, "cell_count", entry.cellCount,
		"minimum_cell_count", getMinimumCellCount(entry.header), "retry_in", time.Until(entry.dueTime).Round(time.Second))
}

func (r *Recoverer) broadcastReport(message report) {
	payload := message.encode()
	for _, node := range r.runtime.Network.ListNodes(roster.RoleStorage) {
		if r.runtime.Mesh.IsConnected(node) {
			r.runtime.Mesh.Send(node, KindReport, transport.PriorityHigh, payload)
		}
	}
}

func (r *Recoverer) handleReport(from roster.NodeID, payload []byte) error {
	if from.Role != roster.RoleStorage {
		return fmt.Errorf("recovery report from %s, which is not a storage node", from)
	}
	message, err := decodeReport(payload)
	if err != nil {
		return err
	}
	r.lock.Lock()
	defer r.lock.Unlock()
	switch entry := r.jobs[message.hash]; {
	case entry == nil:
	case message.isRebuilt:
		r.exemptOfferedBlock(entry)
		entry.requestFetch(time.Now().Add(dispersalTimeout + 2*getDispersalDuration(entry.header.Commitment.BlockLength)))
	case !entry.addFailureReport(from, int(message.cellCount), time.Now()):
	case entry.state == StateCollecting:
		// Reports are unverified, so they never end an attempt that still receives cells.
		if attempt := r.findCollector(entry.hash); attempt != nil {
			attempt.hasPeerFailed.Store(true)
		}
	default:
		r.recordInsufficient(entry)
	}
	return nil
}

func appendBounded[Element any](elements []Element, element Element, maxCount int) []Element {
	if len(elements) == maxCount {
		elements = slices.Delete(elements, 0, 1)
	}
	return append(elements, element)
}
