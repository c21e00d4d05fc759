// Package producer accepts blocks over HTTP, assigns their heights, signs their
// headers and disperses them until storage nodes certify them.
//
// It never signs a second header at a height that its disk or any reachable
// server knows: a block is durably bound to its height before it is signed, and
// nothing is signed after a start until a witness quorum has reported its highest
// headers. A signed header leaves the process only once a witness quorum has
// reserved its height. A receipt is given only once a witness quorum has stored the header.
package producer

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/baltra/dasnet/internal/node/gateway"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/inspection"
	"github.com/baltra/dasnet/internal/server/reservation"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
)

// Defaults of Options.
const (
	DefaultCertifyTimeout  = 30 * time.Second
	DefaultMaxPendingBytes = 256 << 20
)

// maxExtendingBytes bounds the total length of the submissions that hold an
// extended square, which takes four times a block's length.
const maxExtendingBytes = 2 * square.MaxBlockLength

// Options configures the producer. The zero value is valid on loopback.
type Options struct {
	// Token, if not empty, is required as a bearer token on every API route.
	// It is mandatory if the HTTP address is not a loopback address.
	Token string
	// CertifyTimeout is the time from the end of an upload to the 503 reply.
	CertifyTimeout time.Duration
	// MaxPendingBytes bounds the total length of the blocks that are being
	// received or await a certificate. Further submissions get 503.
	MaxPendingBytes int
	// LegacyCommitmentsFile is the path of the list that the network file pins, if any.
	LegacyCommitmentsFile string

	offerTimeout time.Duration // See waitForLatestOrOffers.
}

// disperser is implemented by dispersal.Sender. It does not retain the square.
type disperser interface {
	Disperse(h header.Header, extended *square.Square, attempt int)
	SetLatestCertificate(h header.Header, certificate header.Certificate)
	IsWaiting(hash header.Hash) bool
	ConfirmHeader(ctx context.Context, h header.Header, certificate header.Certificate) error
}

type producer struct {
	runtime *service.Runtime
	options Options
	store   *store
	fetcher *retrieval.Fetcher
	sender  disperser
	pending *pendingSet
	pacer   *pacer
	// reservations is a copy of the servers' records, so that a start fetches only the newer ones.
	reservations *reservation.Table
	deliveries   *reservation.Table // see hasDeliveredRecord

	extendingBytes *semaphore.Weighted
	// storeFailures carries an error after which it is unknown whether a
	// height is bound on disk. The producer then stops.
	storeFailures chan error

	// sequencer is a cancellable lock for nextHeight. It is held from
	// construction until synchronizeHeight has finished.
	sequencer  *semaphore.Weighted
	nextHeight uint64
	// hasLostHeight is set when another process has used a height, until resynchronizeState.
	hasLostHeight atomic.Bool
	// isSynchronized is set when synchronizeHeight has finished.
	isSynchronized atomic.Bool

	arrivals arrivalLog
}

// Run serves the producer's API on runtime until ctx ends.
func Run(ctx context.Context, runtime *service.Runtime, options Options) error {
	options.offerTimeout = defaultOfferTimeout
	p, err := newProducer(runtime, options)
	if err != nil {
		return err
	}
	sender := dispersal.NewSender(runtime, p.handleCertificate)
	p.sender = sender
	if err := p.restoreState(); err != nil {
		return err
	}
	return runtime.Run(ctx, append(p.listTasks(), sender.RefreshJointCertificate, sender.RepeatMissedRenewals)...)
}

func newProducer(runtime *service.Runtime, options Options) (*producer, error) {
	options.CertifyTimeout = cmp.Or(options.CertifyTimeout, DefaultCertifyTimeout)
	options.MaxPendingBytes = cmp.Or(options.MaxPendingBytes, DefaultMaxPendingBytes)
	if options.CertifyTimeout < 0 {
		return nil, fmt.Errorf("certify timeout %s is negative", options.CertifyTimeout)
	}
	if minimum := getReservationSize(runtime.Network.MaxBlockSize); options.MaxPendingBytes < minimum {
		return nil, fmt.Errorf("pending limit of %d bytes is below the %d bytes that the largest block needs", options.MaxPendingBytes, minimum)
	}
	if err := checkListenAddress(runtime.HTTPAddress, options.Token); err != nil {
		return nil, err
	}
	blocks, err := openStore(runtime.DataDirectory, runtime.Logger)
	if err != nil {
		return nil, err
	}
	p := &producer{
		runtime:        runtime,
		options:        options,
		store:          blocks,
		fetcher:        retrieval.NewFetcher(runtime.Mesh, runtime.Network, retrieval.Options{}),
		pending:        newPendingSet(options.MaxPendingBytes, runtime.Network.Retention/receiptAgeDivisor),
		extendingBytes: semaphore.NewWeighted(maxExtendingBytes),
		storeFailures:  make(chan error, 1),
		pacer:          newPacer(runtime.Network),
		reservations:   reservation.OpenTable(runtime.DataDirectory, runtime.Logger),
		deliveries:     reservation.OpenDeliveryTable(runtime.DataDirectory, runtime.Logger),
		sequencer:      semaphore.NewWeighted(1),
	}
	p.sequencer.TryAcquire(1)
	p.registerMetrics()
	inspection.ServeStatus(runtime, func() (uint64, uint64) { return p.pending.getStatus().certifiedHeight, 0 })
	reads, err := gateway.NewHandler(runtime.HTTPServer(), gateway.HandlerConfig{
		Network: runtime.Network, Fetcher: p.fetcher, Logger: runtime.Logger, LegacyCommitmentsFile: options.LegacyCommitmentsFile,
		RollupRecordFile: filepath.Join(runtime.DataDirectory, "rollup"), IsPasswordToken: options.Token != "",
	})
	if err != nil {
		return nil, err
	}
	p.registerRoutes(reads)
	return p, nil
}

func (p *producer) listTasks() []func(context.Context) error {
	stopOnStoreFailure := func(ctx context.Context) error {
		select {
		case <-ctx.Done():
			return nil
		case err := <-p.storeFailures:
			return err
		}
	}
	synchronizeAndRetry := func(ctx context.Context) error {
		if !p.synchronizeHeight(ctx) {
			return nil
		}
		var poller sync.WaitGroup
		defer poller.Wait()
		poller.Go(func() { p.pollNetworkHeight(ctx) })
		poller.Go(func() { p.pollReadiness(ctx) })
		p.runRetries(ctx)
		return nil
	}
	return []func(context.Context) error{stopOnStoreFailure, synchronizeAndRetry, p.runPruner}
}

// handleCertificate takes a verified certificate. It does not block.
func (p *producer) handleCertificate(h header.Header, certificate header.Certificate) {
	p.pending.setHeader(h)
	if block := p.pending.finishBlock(h.Hash(), certificate, nil); block != nil {
		p.runtime.Logger.Info("block certified", "height", h.Height, "header_hash", block.file.Hash,
			"bytes", h.Commitment.BlockLength, "elapsed_ms", time.Since(block.submittedAt).Milliseconds())
	}
}
