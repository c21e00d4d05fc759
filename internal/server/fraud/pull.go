package fraud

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
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// Each announcer after the first is asked in a random round, and each round has twice as many as the previous one.
	// A round lasts fraudHedgeDelay, or hedgeRoundTripCount round trips to that announcer if that is longer.
	// So an overload adds no copies, and no peer can delay the request to another.
	fraudHedgeDelay     = 200 * time.Millisecond
	hedgeRoundTripCount = 3
	// roundTripLifetime is the time after which a waiting announcer's round trip is measured again.
	roundTripLifetime = 2 * time.Second
	roundTripTimeout  = 10 * time.Second
	// refusedProofDelay is how long the notices of a proof are ignored after a local limit has refused it.
	refusedProofDelay = time.Second
	// maxFraudNoticesPerPeer bounds the table without letting one peer's false
	// notices displace those of another.
	maxFraudNoticesPerPeer = 32
)

// fraudPull is the download of one announced fraud proof. Puller.mutex guards its announcers.
type fraudPull struct {
	hash       header.Hash
	ctx        context.Context // ends when a proof is stored or refused
	cancel     context.CancelFunc
	rankOffset uint           // random; rotates the order of the announcers
	announcers roster.NodeSet // peers that await a request or owe its answer
}

// Puller requests the announced fraud proofs that this node lacks. It is safe for concurrent use.
type Puller struct {
	Config

	mutex        sync.Mutex
	pulls        map[header.Hash]*fraudPull
	noticeCounts map[roster.NodeID]int // notices waiting or being requested
}

// NewPuller registers the handlers of notices and of requests for proofs. The caller handles the proofs.
func NewPuller(config Config) *Puller {
	p := &Puller{Config: config, pulls: map[header.Hash]*fraudPull{}, noticeCounts: map[roster.NodeID]int{}}
	p.Runtime.Mesh.Handle(dispersalproto.KindFraudNotice, dispersalproto.HashMessageSize, dispersalproto.NewHashHandler(p.HandleNotice))
	p.Runtime.Mesh.Handle(dispersalproto.KindFraudRequest, dispersalproto.HashMessageSize, dispersalproto.NewHashHandler(p.handleRequest))
	return p
}

func (p *Puller) handleRequest(from roster.NodeID, hash header.Hash) {
	proof, hasProof := p.Ledger.GetFraudProof(hash)
	if record, found := p.Ledger.Get(hash); found && hasProof {
		p.Runtime.Mesh.Send(from, dispersalproto.KindFraudProof, transport.PriorityHigh, dispersalproto.BlockPrefix{Header: record.Header}.Encode(), proof)
	}
}

// addNotice returns nil for a notice to ignore. Otherwise the caller must call removeNotice.
func (p *Puller) addNotice(ctx context.Context, peer roster.NodeID, hash header.Hash) (pull *fraudPull, isFirst bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pull, isPulling := p.pulls[hash]
	// A cancelled pull takes no announcers, because overlapping notices would keep it in the table.
	if isPulling && (pull.announcers.Has(peer) || pull.ctx.Err() != nil) {
		return nil, false
	}
	if p.noticeCounts[peer] == maxFraudNoticesPerPeer {
		p.Runtime.CountDrop("fraud_notice_limit")
		return nil, false
	}
	if !isPulling {
		pull = &fraudPull{hash: hash, rankOffset: rand.Uint(), announcers: roster.NodeSet{}}
		pull.ctx, pull.cancel = context.WithCancel(ctx)
		p.pulls[hash] = pull
	}
	p.noticeCounts[peer]++
	pull.announcers[peer] = true
	return pull, !isPulling
}

func (p *Puller) removeNotice(peer roster.NodeID, pull *fraudPull) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.noticeCounts[peer]--
	if delete(pull.announcers, peer); len(pull.announcers) == 0 {
		pull.cancel()
		delete(p.pulls, pull.hash)
	}
}

// CancelPull follows the storing of the proof against the header of hash.
func (p *Puller) CancelPull(hash header.Hash) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if pull := p.pulls[hash]; pull != nil {
		pull.cancel()
	}
}

// SuspendPull keeps a cancelled pull in the table for refusedProofDelay. Anti-entropy then repeats the notices.
func (p *Puller) SuspendPull(hash header.Hash) {
	if pull, _ := p.addNotice(p.Tasks.Context(), p.Runtime.Self, hash); pull != nil {
		pull.cancel()
		time.AfterFunc(refusedProofDelay, func() { p.removeNotice(p.Runtime.Self, pull) })
	}
}

// HandleNotice requests the proof that from has announced, unless another announcer supplies it first.
func (p *Puller) HandleNotice(from roster.NodeID, hash header.Hash) {
	if p.isRejected(hash) {
		return
	}
	if pull, isFirst := p.addNotice(p.Tasks.Context(), from, hash); pull != nil {
		p.Tasks.Go(func() {
			defer p.removeNotice(from, pull)
			if (isFirst || p.waitForHedgeRound(pull, from)) && pull.ctx.Err() == nil && !p.isRejected(hash) {
				p.requestFraudProof(pull, from)
			}
		})
	}
}

// waitForHedgeRound returns false if the pull has ended or peer is unreachable.
func (p *Puller) waitForHedgeRound(pull *fraudPull, peer roster.NodeID) bool {
	noticeTime, servers := time.Now(), slices.Concat(p.Peers.Storage, p.Peers.Relays)
	rank := (pull.rankOffset + uint(1+slices.Index(servers, peer))) % uint(len(servers))
	roundCount := time.Duration(bits.Len(1 + rank))
	for delay := roundCount * fraudHedgeDelay; timing.Sleep(pull.ctx, min(delay, roundTripLifetime)); {
		roundTrip, isReachable := p.measureRoundTrip(pull, peer)
		delay = time.Until(noticeTime.Add(roundCount * max(fraudHedgeDelay, hedgeRoundTripCount*roundTrip)))
		if !isReachable || delay <= 0 {
			return isReachable
		}
	}
	return false
}

// requestFraudProof returns once peer has had the time to answer, because its reply to a later request follows the proof.
func (p *Puller) requestFraudProof(pull *fraudPull, peer roster.NodeID) {
	p.Peers.SendControl([]roster.NodeID{peer}, dispersalproto.KindFraudRequest, dispersalproto.EncodeHash(pull.hash))
	if timing.Sleep(pull.ctx, fraudHedgeDelay) {
		p.measureRoundTrip(pull, peer)
	}
}

func (p *Puller) measureRoundTrip(pull *fraudPull, peer roster.NodeID) (roundTrip time.Duration, isReachable bool) {
	start := time.Now()
	_, err := p.Peers.SendRequest(pull.ctx, roundTripTimeout, peer, dispersalproto.KindGetHoldings, dispersalproto.EncodeHash(pull.hash), dispersalproto.MaxHoldingsSize)
	return time.Since(start), err == nil
}
