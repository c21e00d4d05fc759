package recovery

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

// maxPooledBytes bounds the cells held for all calls together.
const maxPooledBytes = 192 << 20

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

	lock  sync.Mutex
	calls map[header.Hash]*call
}

// NewPool registers the KindCall handler. While a storage node calls for a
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
		newCalls: make(chan *call, 32),
		calls:    make(map[header.Hash]*call),
	}
	for range runtime.Network.Storage {
		p.callerLimits = append(p.callerLimits, rate.NewLimiter(callsPerSecond, callBurst))
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "dasnet_recovery_open_calls", Help: "Blocks for which this relay asks light nodes for cells.",
	}, func() float64 { return float64(len(p.MapOpenCalls())) })
	runtime.Mesh.HandleRequest(KindCall, transport.RequestOptions{MaxSize: callRequestSize}, p.handleCall)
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

// MapOpenCalls returns the geometry of each block that light nodes are asked about.
func (p *Pool) MapOpenCalls() map[header.Hash]square.Geometry {
	p.lock.Lock()
	defer p.lock.Unlock()
	geometries := map[header.Hash]square.Geometry{}
	for hash, entry := range p.calls {
		if entry.asksLightNodes() {
			geometries[hash] = entry.header.Commitment.Geometry()
		}
	}
	return geometries
}

// GetOpenCall returns the element of MapOpenCalls for hash, without building the map.
func (p *Pool) GetOpenCall(hash header.Hash) (geometry square.Geometry, isOpen bool) {
	p.lock.Lock()
	defer p.lock.Unlock()
	if entry := p.calls[hash]; entry != nil && entry.asksLightNodes() {
		return entry.header.Commitment.Geometry(), true
	}
	return geometry, false
}

func (c *call) asksLightNodes() bool { return c.status == CallOpen && c.isLeased() }

// AddUpload verifies a light node's cell and copies it into the block's pool.
// A duplicate is not an error.
func (p *Pool) AddUpload(hash header.Hash, encodedProvenCell []byte) error {
	p.lock.Lock()
	entry := p.calls[hash]
	isAccepting := entry != nil && entry.status == CallOpen
	p.lock.Unlock()
	if !isAccepting {
		p.runtime.CountDrop("upload_without_call")
		return ErrNoCall
	}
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
	if p.countPooledBytes()+len(encodedProvenCell) > maxPooledBytes {
		p.runtime.CountDrop("recovery_pool_full")
		return ErrPoolFull
	}
	if entry.cells != nil && entry.cells.addCell(cell, encodedProvenCell) {
		entry.progressTime = time.Now()
		p.acceptedCells.Inc()
	}
	return nil
}

// countPooledBytes requires p.lock.
func (p *Pool) countPooledBytes() (byteCount int) {
	for _, entry := range p.calls {
		if entry.cells != nil {
			byteCount += entry.cells.countBytes()
		}
	}
	return byteCount
}
