package dispersal

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/server/witness"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// flushTimeout is how long a stalled disk delays the certificate of a block that needs this server as a witness.
	flushTimeout = 500 * time.Millisecond
	// lateFlushTimeout replaces flushTimeout for a late receipt. Each such request starts a new
	// flush, so a disk that is slower than this timeout never confirms one.
	lateFlushTimeout = 10 * time.Second
	// maxFlushCount exceeds the number of blocks in flight.
	maxFlushCount = 2 * header.HeightWindow
)

// flushTable lets the requests of all aggregators and rounds for one header share a flush of the ledger.
type flushTable struct {
	flushLedger func(context.Context) error

	mutex   sync.Mutex
	flushes []*flush // oldest first
}

type flush struct {
	hash        header.Hash
	incarnation uint64
	startTime   time.Time
	done        chan struct{}
	err         error // valid after done
}

// Witnesses returns the client with which this server finds the witnesses of a certificate.
func (r *Replica) Witnesses() *witness.Client { return r.witnesses }

// serveWitnessRequest stores headers, and answers for those that this server's term admits.
func (r *Replica) serveWitnessRequest(ctx context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
	request, err := witness.DecodeRequest(payload)
	if err != nil {
		return nil, err
	}
	isProducer, isLate, timeout := from.Role == roster.RoleProducer, request.Certificate != nil, flushTimeout
	if isLate && !isProducer {
		return nil, fmt.Errorf("%s may not send this witness request", from)
	}
	generation, _ := r.ledger.GetGeneration()
	reply := witness.Reply{Version: witness.Version{Incarnation: r.runID + generation}, Results: make([]witness.Result, len(request.Headers))}
	flushes := map[int]*flush{}
	for index, blockHeader := range request.Headers {
		var isAdded bool
		if isAdded, err = r.witnessRecord(ledger.Record{Header: blockHeader, Certificate: request.Certificate}, isProducer); err == nil {
			flushes[index] = r.startFlush(blockHeader.Hash(), reply.Incarnation, isLate || isAdded)
		}
	}
	if len(flushes) == 0 {
		return nil, err
	}
	if reply.CatchUpCount = r.syncer.CountServedCatchUps(); isLate {
		reply.HasShards, timeout = r.source.GetHeldShards(request.Headers[0]) != 0, lateFlushTimeout
	}
	for index, started := range flushes {
		if reply.Results[index] = witness.ResultInMemory; started.waitForResult(ctx, timeout) {
			reply.Results[index] = witness.ResultDurable
		}
	}
	return reply.Encode(), nil
}

// witnessRecord returns nil if the ledger has the record in memory, and this server may count as its witness.
func (r *Replica) witnessRecord(offered ledger.Record, isProducer bool) (isAdded bool, _ error) {
	wasCurrent := r.syncer.IsCurrent()
	record, added, err := r.storeCandidate(admission.Candidate{Record: offered, Origin: admission.OriginGossip, FromProducer: isProducer})
	if refusal, isRefused := errors.AsType[*admission.RefusalError](err); isRefused && refusal.Reason == "header_pruned" {
		return false, transport.WithCode(witness.CodePruned, err)
	} else if err == nil && isProducer {
		err = r.renewRetention(record)
	}
	if err != nil {
		return false, err
	}
	if added != 0 && !record.Verified {
		r.downloads.Start(record)
	}
	switch {
	case r.runtime.Self.Role == roster.RoleStorage && !wasCurrent:
		return false, errors.New("the storage node is not current")
	case !r.IsAdmittedByTerm(record.Header):
		return false, fmt.Errorf("the latest term does not admit the header of term %d at height %d", record.Header.Term, record.Header.Height)
	}
	return added != 0, nil
}

// startFlush returns the header's earlier flush, unless that has failed or the record has changed.
func (r *Replica) startFlush(hash header.Hash, incarnation uint64, isChanged bool) *flush {
	t := &r.flushes
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, earlier := range t.flushes {
		if !isChanged && earlier.hash == hash && earlier.incarnation == incarnation && (!timing.IsClosed(earlier.done) || earlier.err == nil) {
			return earlier
		}
	}
	started := &flush{hash: hash, incarnation: incarnation, startTime: time.Now(), done: make(chan struct{})}
	t.flushes = append(t.flushes[max(0, len(t.flushes)+1-maxFlushCount):], started)
	r.startTask(func() {
		defer close(started.done)
		started.err = t.flushLedger(r.ctx)
	})
	return started
}

// waitForResult reports whether the flush succeeds within timeout of its start, or has succeeded since.
func (f *flush) waitForResult(ctx context.Context, timeout time.Duration) bool {
	if remaining := timeout - time.Since(f.startTime); remaining > 0 {
		select {
		case <-f.done:
		case <-ctx.Done():
		case <-time.After(remaining):
		}
	}
	return timing.IsClosed(f.done) && f.err == nil
}
