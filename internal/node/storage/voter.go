package storage

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
)

// catchUpMargin extends catch-up to the headers of peers that connect just after it.
const catchUpMargin = 2 * time.Second

// abstention is the reason for not signing a verified block, and a metric label.
type abstention string

const (
	noAbstention          abstention = ""
	abstainSignedOther    abstention = "signed_other_header"
	abstainCertifiedOther abstention = "other_header_certified"
	abstainSizeLimit      abstention = "above_max_block_size"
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
	// priorHeaders holds the undecided headers that may predate this run. It is
	// nil until catchUpMargin has passed, which means that every header may.
	priorHeaders map[header.Hash]bool
	// lowestHeight: peers no longer know the headers of lower heights.
	lowestHeight uint64
}

func (s *catchUpState) mayPredateRun(hash header.Hash) bool {
	return s.priorHeaders == nil || s.priorHeaders[hash]
}

func newVoter(n *node, record *signingRecord) *voter {
	return &voter{node: n, record: record, deferred: make(map[header.Hash]*deferredVote)}
}

func (v *voter) run(ctx context.Context) error {
	// This detects an unwritable disk, and keeps the full write off the first vote's path.
	if err := v.record.persistAll(); err != nil {
		v.health.reportWriteFailure(slotCount*slotSize, err)
	}
	if !v.repeatVotesUntilReady(ctx) {
		return nil
	}
	lowestHeight, marginEnd := v.findLowestHeight(), time.After(catchUpMargin)
	v.catchUp.Store(&catchUpState{lowestHeight: lowestHeight})
	pollBacklog(ctx, v.countPendingWork, func() {
		select {
		case <-marginEnd:
			v.catchUp.Store(&catchUpState{lowestHeight: lowestHeight, priorHeaders: v.listUndecidedHeaders(lowestHeight)})
		default:
		}
		v.health.setCaughtUp(v.replica.IsCaughtUp())
		v.retryDeferredVotes(ctx)
	})
	return nil
}

// findLowestHeight returns the lowest height that may still need this node's vote.
func (v *voter) findLowestHeight() uint64 {
	head := v.replica.Ledger().Head()
	return max(head-min(head, slotCount), v.replica.Ledger().PrunedHeight(), v.replica.GetPeerPrunedHeight()) + 1
}

// listUndecidedHeaders returns the headers from firstHeight on that are neither certified nor rejected.
func (v *voter) listUndecidedHeaders(firstHeight uint64) map[header.Hash]bool {
	headers := make(map[header.Hash]bool)
	for _, summary := range v.replica.Ledger().ListSummaries(firstHeight, math.MaxUint64, math.MaxInt) {
		if !summary.Flags.Has(ledger.FlagCertified | ledger.FlagRejected) {
			headers[summary.Hash] = true
		}
	}
	return headers
}

// commitBlock stores a block that this node verified whole, by calling
// storeShards, and then votes for it if it needs and may have a vote.
func (v *voter) commitBlock(blockHeader header.Header, storeShards func() error) {
	key := shardstore.NewKey(blockHeader)
	record, _ := v.replica.Ledger().Get(key.Hash)
	siblings := v.listHeight(key.Height)
	isComplete := true
	switch catchUp := v.catchUp.Load(); {
	case len(record.Certificate) > 0:
		if len(v.shards.FindMissingShards(key, v.custodyShards)) > 0 {
			_ = v.writeDurably(blockHeader, storeShards) // custody repair retries after a failure
		}
	case catchUp == nil || !v.replica.IsCaughtUp() || v.mustWait(blockHeader):
		_ = v.writeDurably(blockHeader, storeShards) // the deferred vote retries after a failure
		isComplete = false
	default:
		reason := v.claimHeader(blockHeader, siblings, catchUp)
		if reason == noAbstention {
			isComplete = v.storeAndVote(blockHeader, storeShards)
			break
		}
		v.metrics.abstentions.WithLabelValues(string(reason)).Inc()
		v.runtime.Logger.Warn("not signing block", "height", key.Height, "header_hash", key.Hash, "reason", reason)
		// It may be a recovered block whose certificate was lost, and whose height was then used again.
		isComplete = v.writeDurably(blockHeader, storeShards) == nil
	}
	if isComplete {
		v.removeDeferredVote(key.Hash)
	} else {
		v.deferVote(blockHeader)
	}
}

// mustWait reports whether a vote for blockHeader needs a higher head, the other headers of its height, or an
// allocation that admits its term. A repeated vote needs no allocation, because it equals a delayed message.
func (v *voter) mustWait(blockHeader header.Header) bool {
	return v.replica.IsAboveHeightLimit(blockHeader.Height) || blockHeader.Height <= v.replica.GetUnsyncedHeight() ||
		!v.replica.IsAdmittedByTerm(blockHeader) && !v.record.hasClaim(shardstore.NewKey(blockHeader))
}

// claimHeader reserves the height of blockHeader unless a rule forbids signing it.
// siblings are all known headers of that height.
func (v *voter) claimHeader(blockHeader header.Header, siblings []ledger.Summary, catchUp *catchUpState) abstention {
	key := shardstore.NewKey(blockHeader)
	// A vote for a header that was certified before cannot give its height another certified header.
	wasCertified := v.replica.WasCertified(key.Hash)
	isFirstVote := !wasCertified && !v.record.hasClaim(key)
	if isFirstVote && blockHeader.Commitment.BlockLength > v.runtime.Network.MaxBlockSize {
		return abstainSizeLimit
	}
	mayHaveSignedOther := key.Height < catchUp.lowestHeight
	for _, other := range siblings {
		if other.Hash == key.Hash {
			continue
		}
		if other.Flags.Has(ledger.FlagCertified) || !wasCertified && v.replica.WasCertified(other.Hash) {
			return abstainCertifiedOther
		}
		if !other.Flags.Has(ledger.FlagRejected) && catchUp.mayPredateRun(other.Hash) {
			mayHaveSignedOther = true
		}
	}
	if mayHaveSignedOther && isFirstVote {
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
	err := v.writeDurably(blockHeader, func() error {
		var claimWrite errgroup.Group
		claimWrite.Go(func() error { return v.record.persistClaim(blockHeader.Height) })
		return errors.Join(storeShards(), claimWrite.Wait())
	})
	if err == nil {
		v.metrics.votes.Inc()
		v.certifier.SubmitVote(blockHeader, header.SignVote(v.runtime.Key, blockHeader.Hash()))
	}
	return err == nil
}
