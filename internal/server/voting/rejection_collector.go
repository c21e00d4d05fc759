package voting

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/ranking"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/service"
)

const (
	// firstRoundDelay lets the other servers finish the block. The delay doubles with each round, and is stretched at random by up to itself.
	firstRoundDelay = 125 * time.Millisecond
	// The relays begin in the header's ranking, collectorsPerTurn of them in each turnDelay and the rest after
	// maxTurnCount turns. So most get the certificate by gossip without asking, even if half of them are faulty.
	collectorsPerTurn, turnDelay, maxTurnCount = 2, 200 * time.Millisecond, 8
	// The delay is at most maxUrgentRoundDelay for urgentDuration, the deadline of a rejection, and then maxRoundDelay.
	maxUrgentRoundDelay, urgentDuration, maxRoundDelay = time.Second, 10 * time.Second, 16 * time.Second
	// rejectionVoteTimeout outlasts an overload. Without a certificate every light node downloads the large proof, which prolongs it.
	rejectionVoteTimeout = 30 * time.Second
	// rejectionRoundCount rounds of requests span at least 8 minutes. Up to maxProlongedCount collections
	// then continue until their headers are pruned.
	rejectionRoundCount, maxProlongedCount = 44, 32
)

// RejectionCollector creates rejection certificates on a relay. It requests the votes of all servers for each
// mis-encoded block, and publishes their sum through the Replica.
type RejectionCollector struct {
	runtime *service.Runtime
	replica *dispersal.Replica
	voter   *RejectionVoter
	queued  chan header.Header
	// collecting holds the header.Hash of each running collection.
	collecting sync.Map
	// prolongedSlots is held by the collections that have exceeded rejectionRoundCount.
	prolongedSlots *semaphore.Weighted
}

// NewRejectionCollector also creates the relay's RejectionVoter. The caller passes
// Events.OnMisencoded to HandleMisencoded, and calls Run.
func NewRejectionCollector(runtime *service.Runtime, replica *dispersal.Replica) *RejectionCollector {
	return &RejectionCollector{
		runtime: runtime, replica: replica, voter: NewRejectionVoter(runtime, replica),
		queued: make(chan header.Header, MaxHeaderCount), prolongedSlots: semaphore.NewWeighted(maxProlongedCount),
	}
}

// HandleMisencoded votes against a header whose block this relay has found to be encoded incorrectly,
// and starts to collect the other servers' votes.
func (c *RejectionCollector) HandleMisencoded(rejected header.Header) {
	c.voter.HandleMisencoded(rejected)
	select {
	case c.queued <- rejected:
	default:
		c.runtime.CountDrop("rejection_queue_full")
	}
}

// Run collects votes until ctx is cancelled, and then returns nil. The network's rate limit on blocks bounds its work.
func (c *RejectionCollector) Run(ctx context.Context) error {
	var collections sync.WaitGroup
	defer collections.Wait()
	for _, rejected := range c.replica.PruneMisencoded() { // An earlier run did not finish these.
		c.HandleMisencoded(rejected)
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case rejected := <-c.queued:
			if _, isRunning := c.collecting.LoadOrStore(rejected.Hash(), nil); !isRunning {
				collections.Go(func() { c.collectVotes(ctx, rejected) })
			}
		}
	}
}

// collectVotes does not wait for the answers of a round, so a silent server delays nothing.
func (c *RejectionCollector) collectVotes(ctx context.Context, rejected header.Header) {
	hash := rejected.Hash()
	defer c.collecting.Delete(hash)
	tally := &rejectionTally{aggregator: header.NewRejectionAggregator(c.runtime.Network, hash), requested: roster.NodeSet{}}
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start, delay := time.Now(), firstRoundDelay
	timing.Sleep(ctx, c.getTurnDelay(hash))
	runRound := func() (needsCertificate bool) {
		if !timing.Sleep(ctx, delay+rand.N(delay)) || !c.needsCertificate(hash) {
			return false
		}
		if delay = min(2*delay, maxRoundDelay); time.Since(start) < urgentDuration {
			delay = min(delay, maxUrgentRoundDelay)
		}
		for _, voter := range c.runtime.Network.ListNodes(roster.RoleStorage, roster.RoleRelay) {
			if tally.beginRequest(voter) {
				requests.Go(func() { c.collectVote(ctx, rejected, voter, tally) })
			}
		}
		return true
	}
	for range rejectionRoundCount {
		if !runRound() {
			return
		}
	}
	c.runtime.CountDrop("rejection_without_quorum")
	if c.prolongedSlots.TryAcquire(1) {
		defer c.prolongedSlots.Release(1)
		for needsCertificate := true; needsCertificate; {
			needsCertificate = runRound()
		}
	}
}

// getTurnDelay skips the relays that this one has no link to.
func (c *RejectionCollector) getTurnDelay(hash header.Hash) time.Duration {
	ranked := slices.DeleteFunc(ranking.RankRelays(len(c.runtime.Network.Relays), hash), func(relay roster.NodeID) bool {
		return relay != c.runtime.Self && !c.runtime.Mesh.IsConnected(relay)
	})
	return turnDelay * time.Duration(min(slices.Index(ranked, c.runtime.Self)/collectorsPerTurn, maxTurnCount))
}

func (c *RejectionCollector) needsCertificate(hash header.Hash) bool {
	records := c.replica.Ledger()
	record, found := records.Get(hash)
	found = found || c.replica.HasProvisionalDownload(hash) || c.replica.IsMisencoded(hash)
	// If a quorum of the storage nodes has voted for the block, only colluders could complete one against it.
	return found && record.RejectionCertificate == nil && (record.Certificate == nil || !record.Rejected)
}

func (c *RejectionCollector) collectVote(ctx context.Context, rejected header.Header, voter roster.NodeID, tally *rejectionTally) {
	defer tally.endRequest(voter)
	vote, found := c.requestVote(ctx, rejected.Hash(), voter)
	if !found {
		return
	}
	certificate, err := tally.addVote(voter, vote)
	if err != nil {
		c.runtime.CountDrop("invalid_rejection_vote")
	}
	if certificate != nil {
		c.replica.PublishRejectionCertificate(rejected, certificate)
	}
}

func (c *RejectionCollector) requestVote(ctx context.Context, hash header.Hash, voter roster.NodeID) (_ header.Vote, found bool) {
	if voter == c.runtime.Self {
		return c.voter.getVote(hash, true)
	}
	ctx, cancel := context.WithTimeout(ctx, rejectionVoteTimeout)
	defer cancel()
	reply, err := c.runtime.Mesh.Request(ctx, voter, KindGetRejectionVote, dispersalproto.EncodeHash(hash), header.VoteSize)
	if err != nil || len(reply) != header.VoteSize {
		return header.Vote{}, false
	}
	return header.Vote(reply), true
}

// rejectionTally holds the votes against one header. It is safe for concurrent use.
type rejectionTally struct {
	lock       sync.Mutex
	aggregator *header.RejectionAggregator
	requested  roster.NodeSet // the voters with an unanswered request
}

// beginRequest reports whether to ask voter. If so, the caller must call endRequest.
func (t *rejectionTally) beginRequest(voter roster.NodeID) bool {
	t.lock.Lock()
	defer t.lock.Unlock()
	if t.requested.Has(voter) || !t.aggregator.NeedsVote(voter) {
		return false
	}
	t.requested[voter] = true
	return true
}

func (t *rejectionTally) endRequest(voter roster.NodeID) {
	t.lock.Lock()
	defer t.lock.Unlock()
	delete(t.requested, voter)
}

// addVote returns a certificate at most once.
func (t *rejectionTally) addVote(voter roster.NodeID, vote header.Vote) (header.RejectionCertificate, error) {
	t.lock.Lock()
	defer t.lock.Unlock()
	if !t.aggregator.NeedsVote(voter) {
		return nil, nil
	}
	return t.aggregator.Add(voter, vote)
}
