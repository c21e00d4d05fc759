package voting

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/budget"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// networkRepairsPerSecond is the mean rate of all relays together, because
	// each repair costs every relay a signature and a pairing check.
	networkRepairsPerSecond = 16
	voteRequestTimeout      = 2 * time.Second
	// voteRequestBurst lets the requests of one relay arrive together after a network delay.
	voteRequestBurst = 4
)

// repairer creates the missing joint certificates of retained blocks, newest first. It
// requests the other relays' votes, so relays need not work on the same block at the same time.
type repairer struct {
	*RelayCertifier
	// meanInterval separates two repairs by this relay.
	meanInterval time.Duration
	// requestLimits bounds the signatures that each relay can request.
	requestLimits []*rate.Limiter
}

func newRepairer(certifier *RelayCertifier) *repairer {
	relayCount := len(certifier.runtime.Network.Relays)
	r := &repairer{
		RelayCertifier: certifier,
		meanInterval:   time.Duration(relayCount) * time.Second / networkRepairsPerSecond,
	}
	for range relayCount {
		r.requestLimits = append(r.requestLimits, rate.NewLimiter(rate.Every(r.meanInterval/2), voteRequestBurst))
	}
	r.runtime.Mesh.HandleRequest(KindGetRelayVote, voteRequestOptions, r.serveVote)
	return r
}

// run fetches blocks and collects votes independently, because most relays must fetch
// each block that they all missed, whereas one of them suffices to collect its votes.
func (r *repairer) run(ctx context.Context) {
	if !timing.WaitForSignal(ctx, r.replica.Ready()) {
		return
	}
	var fetcher sync.WaitGroup
	defer fetcher.Wait()
	fetcher.Go(func() { r.runScan(ctx, repairScan{ledger: r.replica.Ledger()}, r.fetchBlock) })
	r.runScan(ctx, repairScan{ledger: r.replica.Ledger(), isVerified: true}, r.collectVotes)
}

// runScan passes each record of scan to repairRecord, which returns the delay before the next one.
func (r *repairer) runScan(ctx context.Context, scan repairScan, repairRecord func(context.Context, ledger.Record) time.Duration) {
	// A height certified since the previous step is left to the rows and votes that are in transit.
	head, delay := scan.ledger.Head(), r.drawDelay()
	for timing.Sleep(ctx, delay) {
		delay = r.drawDelay()
		if r.isQuorumConnected() {
			if record, found := scan.findNextRecord(head); found {
				delay = repairRecord(ctx, record)
			}
		}
		head = scan.ledger.Head()
	}
}

// drawDelay is random, so that relays collect the votes of different blocks.
func (r *repairer) drawDelay() time.Duration { return r.meanInterval/2 + rand.N(r.meanInterval) }

func (r *repairer) isQuorumConnected() bool {
	isReachable := func(node roster.NodeID) bool { return node == r.runtime.Self || r.runtime.Mesh.IsConnected(node) }
	return r.runtime.Network.CheckRelayQuorum(isReachable) == nil
}

func (r *repairer) fetchBlock(ctx context.Context, record ledger.Record) (delay time.Duration) {
	delay = time.Second / networkRepairsPerSecond
	if err := r.replica.FetchBlock(ctx, record.Header); err != nil {
		r.runtime.CountDrop("relay_vote_block_unavailable")
		delay = r.drawDelay()
	}
	return max(delay, time.Duration(record.Header.Commitment.BlockLength)*time.Second/time.Duration(budget.GetVoteRepairRate(r.runtime.Network)))
}

func (r *repairer) collectVotes(ctx context.Context, record ledger.Record) (delay time.Duration) {
	hash := record.Header.Hash()
	r.votes.addVote(r.runtime.Self.Index, r.signVote(hash))
	r.requestVotes(ctx, hash)
	r.votes.scheduleTally(hash) // Votes that were already recorded do not schedule it.
	return r.drawDelay()
}

// requestVotes records the votes of the other relays that have verified the block.
func (r *repairer) requestVotes(ctx context.Context, hash header.Hash) {
	ctx, cancel := context.WithTimeout(ctx, voteRequestTimeout)
	defer cancel()
	payload := dispersalproto.EncodeHash(hash)
	var requests sync.WaitGroup
	for _, peer := range r.peers {
		requests.Go(func() {
			reply, err := r.runtime.Mesh.Request(ctx, peer, KindGetRelayVote, payload, header.VoteSize)
			if err == nil && len(reply) == header.VoteSize {
				r.votes.addVote(peer.Index, RelayVoteMessage{Hash: hash, Vote: header.Vote(reply)})
			}
		})
	}
	requests.Wait()
}

// serveVote returns this relay's vote, or an empty reply if it has not verified the block or has pruned it.
func (r *repairer) serveVote(_ context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
	hash, err := admitVoteRequest(from, payload, r.requestLimits)
	if err != nil {
		return nil, err
	}
	if record, _ := r.replica.Ledger().Get(hash); !record.Verified {
		return nil, nil
	}
	message := r.signVote(hash)
	return message.Vote[:], nil
}
