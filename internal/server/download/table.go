// Package download collects the blocks that a server lacks. It takes pushed rows and cells, forwards assigned
// rows, pulls from peers when a broadcast stalls, and decodes each block. A server that is only late does none
// of that twice: it keeps rows waiting in the senders' queues. docs/formats/dispersal.md specifies the protocol.
package download

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/taskgroup"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/blockcache"
	"github.com/baltra/dasnet/internal/server/blocklimit"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/forwarding"
	"github.com/baltra/dasnet/internal/server/peerset"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// MaxCount bounds the downloads of a Table.
	MaxCount = 256

	// One core decodes one block at a time, so that the earlier block finishes first.
	maxConcurrentDecodes = 2

	// Pull rounds that are unlikely to succeed share this rate, per second.
	backgroundRoundRate, backgroundRoundBurst = 1, 24
)

// Config holds the collaborators of a Table. All fields are required.
type Config struct {
	Runtime *service.Runtime
	Tasks   *taskgroup.Group
	Peers   peerset.Set
	Ledger  *ledger.Ledger
	Cache   *blockcache.Cache
	Limiter *blocklimit.Limiter
	Events
}

// Events are the callbacks of a Table. They are called concurrently, and without its locks.
type Events struct {
	// AdmitPush returns the download for pushed data of a block that has none, or nil to drop the data. An error closes the link.
	AdmitPush func(from roster.NodeID, prefix dispersalproto.BlockPrefix) (*Download, error)
	// HasShards reports whether a shard of the block is on this node's disk.
	HasShards func(header.Header) bool
	// OnBlock reports a verified and cached block, and must end the first use of its square. It may block.
	OnBlock func(*blockcache.Block) error
	// OnFraud reports each decode that yields a fraud proof. The download continues until it is cancelled.
	OnFraud func(header.Header, *square.FraudError)
	// OnMisencoded reports each decode that shows an incorrect encoding without a compact proof.
	OnMisencoded func(d *Download, isFirst bool)
	// OnUnavailable reports, with backoff, that no peer has supplied a block. ctx is that of the download.
	OnUnavailable func(ctx context.Context, record ledger.Record, hasStoredShards bool)
}

// Table holds the blocks in progress and the budgets that they share. It is safe for concurrent use.
type Table struct {
	Config
	metrics struct{ pullRounds, pulledBytes prometheus.Counter }

	forwarder        *forwarding.Queue
	stall            stallEstimator
	decoders         decoderPool
	credit           relayCredit
	backgroundRounds *rate.Limiter
	// Decoding from loose cells may fail, so it has its own slot and cannot delay a block that has K rows.
	decodeSlots, speculativeSlots *semaphore.Weighted
	savedRowBytes                 *budget.Account

	mutex     sync.RWMutex // taken before Download.mutex
	downloads map[header.Hash]*Download
}

// NewTable registers the handlers of block data, and the metrics of downloads. Call Maintain periodically.
func NewTable(config Config) *Table {
	t := &Table{
		Config:           config,
		forwarder:        forwarding.NewQueue(config.Runtime, config.Peers),
		decoders:         decoderPool{account: config.Runtime.Budgets.Get(budget.Decoders), changed: make(chan struct{})},
		backgroundRounds: rate.NewLimiter(backgroundRoundRate, backgroundRoundBurst),
		decodeSlots:      semaphore.NewWeighted(int64(min(maxConcurrentDecodes, runtime.GOMAXPROCS(0)))),
		speculativeSlots: semaphore.NewWeighted(1),
		savedRowBytes:    config.Runtime.Budgets.Get(budget.SavedRows),
		downloads:        map[header.Hash]*Download{},
	}
	factory := promauto.With(t.Runtime.Metrics)
	t.metrics.pullRounds = factory.NewCounter(prometheus.CounterOpts{Name: "dasnet_dispersal_pull_rounds_total", Help: "Rounds of probes sent after a broadcast stalled."})
	t.metrics.pulledBytes = factory.NewCounter(prometheus.CounterOpts{Name: "dasnet_dispersal_pulled_bytes_total", Help: "Bytes of half-rows pulled from peers."})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "dasnet_dispersal_downloads", Help: "Known headers whose block is being collected."},
		func() float64 { return float64(t.Count()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "dasnet_dispersal_decoder_bytes", Help: "Padded length of the blocks that have a decoder."},
		func() float64 { return float64(t.decoders.countBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "dasnet_dispersal_forwarding_bytes_per_second", Help: "Measured rate at which a storage node forwards rows; 0 if unknown."},
		func() float64 { return float64(t.forwarder.GetRate()) })

	const maxPushSize = dispersalproto.MaxBlockPrefixSize + dispersalproto.MaxBodySize
	mesh := t.Runtime.Mesh
	mesh.Handle(dispersalproto.KindRows, maxPushSize, t.newPushHandler((*Download).addPushedRows))
	mesh.Handle(dispersalproto.KindCells, maxPushSize, t.newPushHandler((*Download).addPushedCells))
	mesh.Handle(dispersalproto.KindRootList, maxPushSize, t.newPushHandler((*Download).addPushedRootList))
	mesh.Handle(dispersalproto.KindBlockNotice, dispersalproto.HashMessageSize, dispersalproto.NewHashHandler(t.handleBlockNotice))
	mesh.HandleRequest(dispersalproto.KindGetHoldings, transport.RequestOptions{MaxSize: dispersalproto.HashMessageSize}, t.serveHoldings)
	mesh.HandleRequest(dispersalproto.KindGetRows, transport.RequestOptions{MaxSize: dispersalproto.MaxRowSelectionSize}, t.serveRows)
	mesh.OnLinkChange(t.handleLinkChange)
	return t
}

// Start returns the download of record's block, or nil if the block is cached or rejected.
func (t *Table) Start(record ledger.Record) *Download {
	source := originRecord
	if record.Verified {
		source = originRepeated
	}
	d, _ := t.startDownload(record.Header, source)
	return d
}

// StartProvisional is Start for a verified header that the ledger lacks. A valid block is discarded unless a record exists by then.
func (t *Table) StartProvisional(blockHeader header.Header) (_ *Download, isNew bool) {
	return t.startDownload(blockHeader, originProvisional)
}

// RestoreMisencoded serves rows from Download.EncodeRows in an earlier run. They were
// decoded then, and take no tokens. It returns false at the first invalid row.
func (t *Table) RestoreMisencoded(rejected header.Header, encodedRows []byte) bool {
	source := originProvisional
	if _, found := t.Ledger.Get(rejected.Hash()); found {
		source = originRecord
	}
	d, _ := t.startDownload(rejected, source)
	if d == nil {
		return false
	}
	d.update(func(p *progress) {
		p.markMisencoded()
		p.decodedVersion = p.geometry.K
	})
	return d.addEncodedRows(encodedRows)
}

// startDownload cancels the download that has been without data for longest if the table is full.
func (t *Table) startDownload(blockHeader header.Header, source origin) (_ *Download, isNew bool) {
	hash := blockHeader.Hash()
	t.mutex.Lock() // It covers the checks, so that a download which has just ended is not started again.
	defer t.mutex.Unlock()
	if d := t.downloads[hash]; d != nil {
		return d, false
	}
	if record, _ := t.Ledger.Get(hash); record.Rejected || t.Cache.GetBlock(hash) != nil {
		return nil, false
	}
	if len(t.downloads) == MaxCount {
		victim := slices.MinFunc(slices.Collect(maps.Values(t.downloads)), compareLastData)
		victim.cancel()
		t.Runtime.CountDrop("download_evicted")
		delete(t.downloads, victim.hash)
	}
	d := newDownload(t, blockHeader, source, time.Now())
	t.downloads[hash] = d
	t.Tasks.Go(d.run)
	return d, true
}

func (t *Table) removeDownload(d *Download) {
	d.cancel()
	d.releaseDecoder()
	d.releaseSavedRows()
	t.mutex.Lock()
	if t.downloads[d.hash] == d {
		delete(t.downloads, d.hash)
	}
	t.mutex.Unlock()
	t.UpdateCredit()
}

// Get returns nil if the block is not in progress.
func (t *Table) Get(hash header.Hash) *Download {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.downloads[hash]
}

// Count returns the number of blocks in progress.
func (t *Table) Count() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.downloads)
}

func (t *Table) listDownloads() []*Download {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Collect(maps.Values(t.downloads))
}

// Cancel ends the download of a block that was rejected or obtained otherwise.
func (t *Table) Cancel(hash header.Hash) {
	if d := t.Get(hash); d != nil {
		d.cancel()
	}
}

// HasReceivedData reports whether any download has had a decoder.
func (t *Table) HasReceivedData() bool { return t.decoders.hasHadHolder() }

// Maintain releases the idle decoders that are not worth keeping, and updates a relay's credit.
func (t *Table) Maintain(now time.Time) {
	for _, d := range t.decoders.listExpired(now, t.hasRejectionCertificate) {
		d.releaseDecoder()
	}
	t.UpdateCredit()
}

func (t *Table) hasRejectionCertificate(hash header.Hash) bool {
	record, _ := t.Ledger.Get(hash)
	return record.RejectionCertificate != nil
}

func (t *Table) servesSamples() bool { return t.Runtime.Self.Role == roster.RoleRelay }

func (t *Table) handleBlockNotice(from roster.NodeID, hash header.Hash) {
	if d := t.Get(hash); d != nil && from.Role != roster.RoleProducer {
		d.AddHolder(from)
	}
}
