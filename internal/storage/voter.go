package storage

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/ledger"
	"github.com/baltra/dasnet/internal/shardstore"
)

// catchUpMargin extends catch-up to the headers of peers that connect just after it.
const catchUpMargin = 2 * time.Second

// abstention is the reason for not signing a verified block, and a metric label.
type abstention string

const (
	noAbstention          abstention = ""
	abstainSignedOther    abstention = "signed_other_header"
	abstainCertifiedOther abstention = "other_header_certified"
	abstainUnknownHistory abstention = "may_have_signed_other_header"
)

// voter stores verified blocks and decides which of them this node signs.
type voter struct {
	*node
	record *signingRecord
	// catchUp is nil until the ledger has caught up with peers.
	catchUp atomic.Pointer[catchUpState]

	deferredLock sync.Mutex
	deferred     map[header.Hash]*deferredVote
}

// catchUpState bounds what earlier runs of this node may have signed. A node
// cannot tell whether its disk is current, so it assumes at every start that
// the signing record is incomplete.
type catchUpState struct {
	// endTime: a header first seen by then may predate this run.
	endTime time.Time
	// lowestHeight: peers no longer know the headers of lower heights.
	lowestHeight uint64
}

func newVoter(n *node, record *signingRecord) *voter {
	return &voter{node: n, record: record, deferred: make(map[header.Hash]*deferredVote)}
}

func (v *voter) run(ctx context.Context) error {
	// This detects an unwritable disk, and keeps the full write off the first vote's path.
	if err := v.record.persistAll(); err != nil {
		v.health.reportWriteFailure(slotCount*slotSize, err)
	}
	v.restoreVotes()
	if !waitForSignal(ctx, v.replica.Ready()) {
		return nil
	}
	catchUp := &catchUpState{endTime: v.runtime.Now().Add(catchUpMargin)}
	// A shorter history does not imply pruning: blocks are certified out of
	// order, and after the loss of every disk, recovery goes newest first.
	if oldest := v.replica.Ledger().Oldest(); oldest+header.HeightWindow <= v.replica.Ledger().Head() {
		catchUp.lowestHeight = oldest
	}
	v.catchUp.Store(catchUp)
	v.health.markCaughtUp()
	runPeriodically(ctx, deferredRetryInterval, func() { v.retryDeferredVotes(ctx) })
	return nil
}

// commitBlock stores a block that this node verified whole, by calling
// storeShards, and then votes for it if it needs and may have a vote.
func (v *voter) commitBlock(blockHeader header.Header, storeShards func() error) {
	key := shardstore.NewKey(blockHeader)
	record, _ := v.replica.Ledger().Get(key.Hash)
	isComplete := true
	switch catchUp := v.catchUp.Load(); {
	case len(record.Certificate) > 0:
		if len(v.shards.FindMissingShards(key, v.custodyShards)) > 0 {
			v.writeDurably(blockHeader, storeShards) // custody repair retries after a failure
		}
	case catchUp == nil:
		v.writeDurably(blockHeader, storeShards)
		isComplete = false
	default:
		reason := v.claimHeader(key, catchUp)
		if reason == noAbstention {
			isComplete = v.storeAndVote(blockHeader, storeShards)
			break
		}
		v.metrics.abstentions.WithLabelValues(string(reason)).Inc()
		v.runtime.Logger.Warn("not signing block", "height", key.Height, "header_hash", key.Hash, "reason", reason)
		if reason == abstainUnknownHistory {
			v.writeDurably(blockHeader, storeShards) // it may be a recovered block whose certificate was lost
		}
	}
	if isComplete {
		v.removeDeferredVote(key.Hash)
	} else {
		v.deferVote(blockHeader)
	}
}

// claimHeader reserves key's height for key's header unless a rule forbids signing it.
func (v *voter) claimHeader(key shardstore.Key, catchUp *catchUpState) abstention {
	mayHaveSignedOther := key.Height < catchUp.lowestHeight
	for _, other := range v.listHeight(key.Height) {
		if other.Hash == key.Hash {
			continue
		}
		if other.Flags.Has(ledger.FlagCertified) {
			return abstainCertifiedOther
		}
		if record, _ := v.replica.Ledger().Get(other.Hash); !record.Rejected && !record.FirstSeen.After(catchUp.endTime) {
			mayHaveSignedOther = true
		}
	}
	if mayHaveSignedOther && !v.record.hasClaim(key) {
		return abstainUnknownHistory
	}
	if !v.record.claimHeight(key) {
		return abstainSignedOther
	}
	return noAbstention
}

// storeAndVote makes the shards and the claim durable concurrently, since either
// is harmless without the other, and signs only if both succeed.
func (v *voter) storeAndVote(blockHeader header.Header, storeShards func() error) (hasVoted bool) {
	isDurable := v.writeDurably(blockHeader, func() error {
		var claimWrite errgroup.Group
		claimWrite.Go(func() error { return v.record.persistClaim(blockHeader.Height) })
		return errors.Join(storeShards(), claimWrite.Wait())
	})
	if isDurable {
		v.metrics.votes.Inc()
		v.certifier.SubmitVote(blockHeader, header.SignVote(v.runtime.Key, blockHeader.Hash()))
	}
	return isDurable
}

// writeDurably times write and reports whether it succeeded.
func (v *voter) writeDurably(blockHeader header.Header, write func() error) bool {
	startTime := time.Now()
	if err := write(); err != nil {
		v.health.reportWriteFailure(v.getCustodySize(blockHeader), err)
		return false
	}
	v.runtime.ObserveStage("fsync", time.Since(startTime))
	return true
}
