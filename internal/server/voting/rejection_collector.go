package voting

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
)

const (
	// firstRoundDelay lets a compact proof arrive, which makes a certificate unnecessary. The delay doubles with each
	// round, and is stretched at random by up to itself, so most relays get the certificate by gossip without asking.
	firstRoundDelay = 250 * time.Millisecond
	// The delay is at most maxUrgentRoundDelay for urgentDuration, the deadline of a rejection, and then maxRoundDelay.
	maxUrgentRoundDelay, urgentDuration, maxRoundDelay = time.Second, 10 * time.Second, 16 * time.Second
	// rejectionVoteTimeout outlasts an overload. Without a certificate every light node downloads the large proof, which prolongs it.
	rejectionVoteTimeout = 30 * time.Second
	// rejectionRoundCount rounds of requests span at least 8 minutes. Up to maxProlongedCount collections
	// then continue until their headers are pruned.
	rejectionRoundCount, maxProlongedCount = 44, 32
)

// RejectionCollector creates rejection certificates on a relay. It requests the votes of all servers for each
// mis-encoded block of which the relay has no compact proof, and publishes their sum through the Replica.
type RejectionCollector struct {
	runtime *service.Runtime
	replica *dispersal.Replica
	voter   *RejectionVoter
	queued  chan header.Header
	// collecting holds the header.Hash of each running collection.
	collecting sync.Map
	// required holds the header.Hash of each collection that a compact proof does not end.
	required sync.Map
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
		c.required.Delete(rejected.Hash())
		c.runtime.CountDrop("rejection_queue_full")
	}
}

// RequireCertificate is HandleMisencoded for a header that needs a certificate although it has a compact proof.
func (c *RejectionCollector) RequireCertificate(rejected header.Header) {
	c.required.Store(rejected.Hash(), nil)
	c.HandleMisencoded(rejected)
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
	defer c.required.Delete(hash)
	tally := &rejectionTally{aggregator: header.NewRejectionAggregator(c.runtime.Network, hash), requested: roster.NodeSet{}}
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start, delay := time.Now(), firstRoundDelay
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

func (c *RejectionCollector) needsCertificate(hash header.Hash) bool {
	records := c.replica.Ledger()
	record, found := records.Get(hash)
	found = found || c.replica.HasProvisionalDownload(hash) || c.replica.IsMisencoded(hash)
	_, isRequired := c.required.Load(hash)
	return found && record.RejectionCertificate == nil && (isRequired || !square.IsCompactProofSize(records.GetFraudProofSize(hash)))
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
	reply, err := c.runtime.Mesh.Request(ctx, voter, KindGetRejectionVote, dispersal.EncodeHash(hash), header.VoteSize)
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
