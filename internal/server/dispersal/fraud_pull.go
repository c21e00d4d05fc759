package dispersal

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// Each announcer after the first is asked in a random round, and each round has twice as many as the previous one.
	// A round lasts fraudHedgeDelay, or hedgeRoundTripCount round trips to that announcer if that is longer.
	// So an overload adds no copies, and no peer can delay the request to another.
	fraudHedgeDelay     = 200 * time.Millisecond
	hedgeRoundTripCount = 3
	// roundTripLifetime is the time after which a waiting announcer's round trip is measured again.
	roundTripLifetime = 2 * time.Second
	// refusedProofDelay is how long the notices of a proof are ignored after a local limit has refused it.
	refusedProofDelay = time.Second
	// maxFraudNoticesPerPeer bounds the table without letting one peer's false
	// notices displace those of another.
	maxFraudNoticesPerPeer = 32
)

// fraudPull is the download of one announced fraud proof. The table's mutex guards its announcers.
type fraudPull struct {
	hash       header.Hash
	ctx        context.Context // ends when a proof is stored or refused
	cancel     context.CancelFunc
	rankOffset uint           // random; rotates the order of the announcers
	announcers roster.NodeSet // peers that await a request or owe its answer
}

// fraudPullTable tracks the announced fraud proofs that this node lacks.
type fraudPullTable struct {
	countDrop func(reason string)

	mutex        sync.Mutex
	pulls        map[header.Hash]*fraudPull
	noticeCounts map[roster.NodeID]int // notices waiting or being requested
}

func newFraudPullTable(countDrop func(reason string)) *fraudPullTable {
	return &fraudPullTable{countDrop: countDrop, pulls: make(map[header.Hash]*fraudPull), noticeCounts: make(map[roster.NodeID]int)}
}

// addNotice returns nil for a notice to ignore. Otherwise the caller must call removeNotice.
func (t *fraudPullTable) addNotice(ctx context.Context, peer roster.NodeID, hash header.Hash) (pull *fraudPull, isFirst bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pull, isPulling := t.pulls[hash]
	// A cancelled pull takes no announcers, because overlapping notices would keep it in the table.
	if isPulling && (pull.announcers.Has(peer) || pull.ctx.Err() != nil) {
		return nil, false
	}
	if t.noticeCounts[peer] == maxFraudNoticesPerPeer {
		t.countDrop("fraud_notice_limit")
		return nil, false
	}
	if !isPulling {
		pull = &fraudPull{hash: hash, rankOffset: rand.Uint(), announcers: roster.NodeSet{}}
		pull.ctx, pull.cancel = context.WithCancel(ctx)
		t.pulls[hash] = pull
	}
	t.noticeCounts[peer]++
	pull.announcers[peer] = true
	return pull, !isPulling
}

func (t *fraudPullTable) removeNotice(peer roster.NodeID, pull *fraudPull) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.noticeCounts[peer]--
	if delete(pull.announcers, peer); len(pull.announcers) == 0 {
		pull.cancel()
		delete(t.pulls, pull.hash)
	}
}

func (t *fraudPullTable) cancelPull(hash header.Hash) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if pull := t.pulls[hash]; pull != nil {
		pull.cancel()
	}
}

// suspendFraudPull keeps a cancelled pull in the table for refusedProofDelay. Anti-entropy then repeats the notices.
func (r *Replica) suspendFraudPull(hash header.Hash) {
	if pull, _ := r.fraudPulls.addNotice(r.ctx, r.runtime.Self, hash); pull != nil {
		pull.cancel()
		time.AfterFunc(refusedProofDelay, func() { r.fraudPulls.removeNotice(r.runtime.Self, pull) })
	}
}

func (r *Replica) handleFraudNotice(from roster.NodeID, hash header.Hash) {
	if r.isRejected(hash) {
		return
	}
	if pull, isFirst := r.fraudPulls.addNotice(r.ctx, from, hash); pull != nil {
		r.startTask(func() {
			defer r.fraudPulls.removeNotice(from, pull)
			if (isFirst || r.waitForHedgeRound(pull, from)) && pull.ctx.Err() == nil && !r.isRejected(hash) {
				r.requestFraudProof(pull, from)
			}
		})
	}
}

// waitForHedgeRound returns false if the pull has ended or peer is unreachable.
func (r *Replica) waitForHedgeRound(pull *fraudPull, peer roster.NodeID) bool {
	noticeTime, servers := time.Now(), slices.Concat(r.peers.storage, r.peers.relays)
	rank := (pull.rankOffset + uint(1+slices.Index(servers, peer))) % uint(len(servers))
	roundCount := time.Duration(bits.Len(1 + rank))
	for delay := roundCount * fraudHedgeDelay; timing.Sleep(pull.ctx, min(delay, roundTripLifetime)); {
		roundTrip, isReachable := r.measureRoundTrip(pull, peer)
		delay = time.Until(noticeTime.Add(roundCount * max(fraudHedgeDelay, hedgeRoundTripCount*roundTrip)))
		if !isReachable || delay <= 0 {
			return isReachable
		}
	}
	return false
}

// requestFraudProof returns once peer has had the time to answer, because its reply to a later request follows the proof.
func (r *Replica) requestFraudProof(pull *fraudPull, peer roster.NodeID) {
	r.peers.sendControl([]roster.NodeID{peer}, KindFraudRequest, EncodeHash(pull.hash))
	if timing.Sleep(pull.ctx, fraudHedgeDelay) {
		r.measureRoundTrip(pull, peer)
	}
}

func (r *Replica) measureRoundTrip(pull *fraudPull, peer roster.NodeID) (roundTrip time.Duration, isReachable bool) {
	start := time.Now()
	_, err := r.sendRequest(pull.ctx, pullTimeout, peer, KindGetHoldings, EncodeHash(pull.hash), maxHoldingsSize)
	return time.Since(start), err == nil
}
