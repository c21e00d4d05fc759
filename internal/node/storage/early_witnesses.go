package storage

import (
	"context"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// earlyWitnessLifetime is how long after its header the certificate of a block can use the result of earlyWitnesses.
const earlyWitnessLifetime = 20 * time.Second

// earlyWitnesses asks a mixed witness quorum for a new header while its block is being dispersed, if this node will
// aggregate its votes and they will probably be too few. The two rounds then add no time to the certificate.
type earlyWitnesses struct {
	*node
	queue chan header.Header
	// results maps a header.Hash to a channel that is closed once the header is witnessed.
	results sync.Map
}

func newEarlyWitnesses(n *node) *earlyWitnesses {
	return &earlyWitnesses{node: n, queue: make(chan header.Header, header.HeightWindow)}
}

// handleHeader does not block. Without an early result the publisher finds the witnesses itself.
func (w *earlyWitnesses) handleHeader(record ledger.Record) {
	if record.Certificate == nil && record.Header.Height > w.replica.Ledger().Head() && w.replica.IsCaughtUp() {
		select {
		case w.queue <- record.Header:
		default:
		}
	}
}

func (w *earlyWitnesses) run(ctx context.Context) error {
	var confirmations sync.WaitGroup
	defer confirmations.Wait()
	for witnesses := w.replica.Witnesses(); ; {
		select {
		case <-ctx.Done():
			return nil
		case next := <-w.queue:
			if witnesses.ExpectsMixedQuorum() && witnesses.CheckLinks() == nil && w.certifier.IsAggregator(next.Hash()) &&
				w.replica.IsAdmittedByTerm(next) && !w.replica.IsAboveHeightLimit(next.Height) {
				confirmations.Go(func() { w.confirmHeader(ctx, next) })
			}
		}
	}
}

func (w *earlyWitnesses) confirmHeader(ctx context.Context, blockHeader header.Header) {
	witnessed := make(chan struct{})
	if _, isRunning := w.results.LoadOrStore(blockHeader.Hash(), witnessed); isRunning {
		return
	}
	defer w.results.Delete(blockHeader.Hash())
	requestCtx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	if w.replica.Witnesses().ConfirmInMemory(requestCtx, blockHeader, nil) == nil {
		close(witnessed)
		timing.Sleep(ctx, earlyWitnessLifetime)
	}
}

// getResult returns a channel that is closed once the header is witnessed, or nil.
func (w *earlyWitnesses) getResult(hash header.Hash) <-chan struct{} {
	result, _ := w.results.Load(hash)
	witnessed, _ := result.(chan struct{})
	return witnessed
}
