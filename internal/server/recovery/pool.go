package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

var (
	// ErrNoCall means that an upload names a block that this relay is not recovering.
	ErrNoCall = errors.New("no recovery call for this header")
	// ErrPoolFull means that the relay holds as many uploads as it can.
	ErrPoolFull = errors.New("recovery pool is full")
)

// Pool is the relay's side of recovery. It is safe for concurrent use.
type Pool struct {
	runtime       *service.Runtime
	replica       *dispersal.Replica
	onCall        func(header.Header)
	acceptedCells prometheus.Counter
	// callerLimits bounds the new calls of each storage node, by index.
	callerLimits []*rate.Limiter
	// newCalls passes admitted calls to Run, which owns their goroutines.
	newCalls chan *call
	// backlogCount is the argument of the last call to SetBacklog.
	backlogCount atomic.Int64
	// rebuildSizes enforces budget.Rebuilds.
	rebuildSizes *semaphore.Weighted

	lock  sync.Mutex
	calls map[header.Hash]*call
	// pooledBytes is the sum of countBytes over the calls.
	pooledBytes *budget.Account
	rebuilt     []Status // the last maxFinishedCount blocks that this relay rebuilt, oldest first
}

// NewPool registers the KindCall and KindScatter handlers. While a storage node calls for a
// block that this relay cannot get from servers, onCall is invoked every
// tickInterval, without locks and concurrently for different headers.
func NewPool(runtime *service.Runtime, replica *dispersal.Replica, onCall func(header.Header)) *Pool {
	metrics := promauto.With(runtime.Metrics)
	p := &Pool{
		runtime: runtime,
		replica: replica,
		onCall:  onCall,
		acceptedCells: metrics.NewCounter(prometheus.CounterOpts{
			Name: "dasnet_recovery_uploads_total", Help: "Distinct verified cells uploaded by light nodes.",
		}),
		rebuildSizes: semaphore.NewWeighted(int64(runtime.Budgets.Get(budget.Rebuilds).GetSize())),
		pooledBytes:  runtime.Budgets.Get(budget.RecoveryCells),
		newCalls:     make(chan *call, 2*maxSlotCount),
		calls:        make(map[header.Hash]*call),
	}
	for range runtime.Network.Storage {
		p.callerLimits = append(p.callerLimits, rate.NewLimiter(callsPerSecond, callBurst))
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "dasnet_recovery_open_calls", Help: "Blocks for which this relay asks light nodes for cells.",
	}, func() float64 { return float64(len(p.GetOpenCalls())) })
	runtime.Mesh.HandleRequest(KindCall, transport.RequestOptions{MaxSize: callRequestSize}, p.handleCall)
	runtime.Mesh.Handle(KindScatter, maxScatterSize, p.handleScatter)
	serveStatusList(runtime, p)
	return p
}

// Run serves calls until ctx is cancelled, and then returns nil.
func (p *Pool) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	for {
		select {
		case <-ctx.Done():
			return nil
		case entry := <-p.newCalls:
			workers.Go(func() { p.runCall(ctx, entry) })
		}
	}
}

// OpenCalls is the set of the blocks that light nodes are asked about.
type OpenCalls map[onion.CalledBlock]bool

// CountBlocks returns how many of blocks are in the set.
func (o OpenCalls) CountBlocks(blocks onion.CalledBlocks) (count int) {
	for _, block := range blocks {
		if o[block] {
			count++
		}
	}
	return count
}

// GetOpenCalls returns a snapshot.
func (p *Pool) GetOpenCalls() OpenCalls {
	p.lock.Lock()
	defer p.lock.Unlock()
	open := OpenCalls{}
	for _, entry := range p.calls {
		if entry.asksLightNodes() {
			open[entry.block] = true
		}
	}
	return open
}

// IsOpen reports whether GetOpenCalls would contain block.
func (p *Pool) IsOpen(block onion.CalledBlock) bool {
	p.lock.Lock()
	defer p.lock.Unlock()
	entry := p.calls[block.HeaderHash]
	return entry != nil && entry.block == block && entry.asksLightNodes()
}

// Activity summarizes a relay's calls.
type Activity struct {
	// IsChecking means that a call may be about to open.
	IsChecking bool
	// IsDelivering means that the first cells of a block are on their way to the collectors, and may suffice.
	IsDelivering bool
	// Dispersing holds the blocks whose cells are released, and that are not overdue.
	Dispersing OpenCalls
}

// GetActivity returns a snapshot.
func (p *Pool) GetActivity() (activity Activity) {
	p.lock.Lock()
	defer p.lock.Unlock()
	activity.Dispersing = OpenCalls{}
	for _, entry := range p.calls {
		if time.Now().Before(entry.deliveryTime) {
			activity.Dispersing[entry.block] = true
		}
		activity.IsChecking = activity.IsChecking || entry.status == CallChecking
		activity.IsDelivering = activity.IsDelivering || entry.status == CallOpen && time.Since(entry.gatherTime) < deliveryDuration
	}
	return activity
}

func (c *call) asksLightNodes() bool { return c.status == CallOpen && c.isLeased() }

// SetBacklog reports the size of the batch of uploads that the relay is decrypting, as a middle or as an exit.
// All relays have about the same work, so the first release waits while uploadCount is large.
func (p *Pool) SetBacklog(uploadCount int) { p.backlogCount.Store(int64(uploadCount)) }

// AddUpload verifies a light node's encoded proven cells, one or nil for each of blocks, and copies
// them into their pools. It returns the first error, and continues after it. A duplicate is not an error.
func (p *Pool) AddUpload(blocks onion.CalledBlocks, cells [][]byte) (err error) {
	source := sourceUpload
	if len(blocks) > 1 || p.hasSeveralCalls() {
		source = sourceBatchUpload
	}
	for index, cell := range cells {
		if cell == nil {
			continue
		}
		if entry := p.findAcceptingCall(blocks[index].HeaderHash); entry != nil {
			err = cmp.Or(err, p.poolCell(entry, cell, source))
		} else {
			err = cmp.Or(err, ErrNoCall)
		}
	}
	return err
}

// hasSeveralCalls reports whether light nodes may answer for several blocks, each with its own uploads. A node's
// exits exclude its contacts, so they coincide more often than those of two nodes, and must be hidden too.
func (p *Pool) hasSeveralCalls() bool {
	p.lock.Lock()
	defer p.lock.Unlock()
	return len(p.calls) > 1
}

// findAcceptingCall counts a drop and returns nil unless the block has a call that is not closed.
func (p *Pool) findAcceptingCall(hash header.Hash) *call {
	p.lock.Lock()
	defer p.lock.Unlock()
	if entry := p.calls[hash]; entry != nil && entry.cells != nil {
		return entry
	}
	p.runtime.CountDrop("upload_without_call")
	return nil
}

func (p *Pool) poolCell(entry *call, encodedProvenCell []byte, source cellSource) error {
	cell, err := square.DecodeProvenCell(entry.header.Commitment.Geometry(), encodedProvenCell)
	if err == nil {
		err = cell.Verify(entry.header.Commitment)
	}
	if err != nil {
		p.runtime.CountDrop("invalid_upload")
		return fmt.Errorf("upload for height %d: %w", entry.header.Height, err)
	}

	p.lock.Lock()
	defer p.lock.Unlock()
	if p.pooledBytes.GetUsedSize()+len(encodedProvenCell) > p.pooledBytes.GetLimit() {
		p.runtime.CountDrop("recovery_pool_full")
		return ErrPoolFull
	}
	if entry.cells == nil {
		return nil
	}
	if previousSize := entry.cells.countBytes(); entry.cells.addCell(cell, encodedProvenCell, source) {
		entry.progressTime = time.Now()
		p.pooledBytes.AddUsedSize(entry.cells.countBytes() - previousSize)
		if source != sourceScatter {
			p.acceptedCells.Inc()
		}
	}
	return nil
}
