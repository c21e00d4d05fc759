package voting

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/ranking"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// initialAggregatorCount leaves a 1 in 81 chance of a first timeout when a
	// third of the nodes are malicious, or have paused since the last certificate.
	initialAggregatorCount = 4
	// Each timeout doubles both the next timeout and the aggregator count.
	// The first is twice the time that recent certificates took, within these limits.
	initialTimeout, maxInitialTimeout = 200 * time.Millisecond, 1500 * time.Millisecond
	// maxTimeout can be long, because a returning link triggers a resend at once.
	maxTimeout = time.Minute
)

// sender delivers this node's votes to aggregators.
type sender struct {
	runtime      *service.Runtime
	admitHeader  func(header.Header) bool
	addLocalVote func(VoteMessage)
	messageCount prometheus.Counter
	wakeup       chan struct{}

	lock    sync.Mutex
	pending map[header.Hash]*pendingVote
	evicted []*pendingVote // in ascending order of height; not sent until pending has room
	// headCertificate belongs to headHeight. Its signers were running recently.
	headCertificate header.Certificate
	headHeight      uint64
	// certifyDuration is a moving average of the time from a vote to its certificate.
	certifyDuration time.Duration
}

type pendingVote struct {
	VoteMessage
	rankedNodes []roster.NodeID
	submitTime  time.Time

	// The remaining fields are guarded by sender.lock.
	aggregatorCount int
	timeout         time.Duration
	deadline        time.Time
}

func newSender(runtime *service.Runtime, admitHeader func(header.Header) bool, addLocalVote func(VoteMessage)) *sender {
	return &sender{
		runtime:      runtime,
		admitHeader:  admitHeader,
		addLocalVote: addLocalVote,
		messageCount: promauto.With(runtime.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "dasnet_vote_messages_total", Help: "Vote messages sent to aggregators, including resends.",
		}),
		wakeup:  make(chan struct{}, 1),
		pending: make(map[header.Hash]*pendingVote),
	}
}

func (s *sender) addVote(blockHeader header.Header, vote header.Vote) {
	hash, now := blockHeader.Hash(), time.Now()
	entry := &pendingVote{
		VoteMessage:     VoteMessage{Header: blockHeader, Vote: vote},
		rankedNodes:     ranking.RankStorageNodes(len(s.runtime.Network.Storage), hash, 0),
		submitTime:      now,
		aggregatorCount: initialAggregatorCount,
	}
	s.lock.Lock()
	entry.timeout = min(max(2*s.certifyDuration, initialTimeout), maxInitialTimeout)
	entry.deadline = now.Add(entry.timeout)
	if s.pending[hash] == nil {
		s.evictLowestVoteLocked()
		s.pending[hash] = entry
	}
	s.lock.Unlock()
	timing.SendSignal(s.wakeup)
	s.sendToAggregators(entry, initialAggregatorCount)
}

func (s *sender) removeVote(hash header.Hash) (elapsed time.Duration, wasPending bool) {
	s.lock.Lock()
	defer s.lock.Unlock()
	if len(s.evicted) > 0 {
		s.evicted = slices.DeleteFunc(s.evicted, func(entry *pendingVote) bool { return entry.Header.Hash() == hash })
		timing.SendSignal(s.wakeup)
	}
	entry := s.pending[hash]
	if entry == nil {
		return 0, false
	}
	delete(s.pending, hash)
	elapsed = time.Since(entry.submitTime)
	s.certifyDuration += (min(elapsed, maxInitialTimeout) - s.certifyDuration) / 4
	return elapsed, true
}

func (s *sender) countVotes() int {
	s.lock.Lock()
	defer s.lock.Unlock()
	return len(s.pending)
}

func (s *sender) recordCertificate(height uint64, certificate header.Certificate) {
	s.lock.Lock()
	defer s.lock.Unlock()
	if height > s.headHeight {
		s.headHeight, s.headCertificate = height, certificate
	}
}

// sendToAggregators sends the vote to the first aggregatorCount reachable nodes,
// and to further ones until a recipient signed headCertificate, because a paused
// node keeps its links. The local copy comes last, because it may trigger a pairing.
func (s *sender) sendToAggregators(entry *pendingVote, aggregatorCount int) {
	s.lock.Lock()
	certificate := s.headCertificate
	s.lock.Unlock()
	includesSelf, includesSigner := false, certificate == nil
	for _, node := range entry.rankedNodes {
		if aggregatorCount <= 0 && includesSigner {
			break
		}
		if isSelf := node == s.runtime.Self; isSelf || s.sendVote(node, entry) {
			includesSelf = includesSelf || isSelf
			includesSigner = includesSigner || certificate.HasSigner(node.Index)
			aggregatorCount--
		}
	}
	if includesSelf {
		s.addLocalVote(entry.VoteMessage)
	}
}

func (s *sender) sendVote(to roster.NodeID, entry *pendingVote) bool {
	mesh := s.runtime.Mesh
	isQueued := mesh.IsConnected(to) && mesh.Send(to, KindVote, transport.PriorityHigh, entry.Encode())
	if isQueued {
		s.messageCount.Inc()
	}
	return isQueued
}

// handleLinkChange sends every pending vote to a storage node that connects,
// since it may have restarted and may be the aggregator of voters that return.
func (s *sender) handleLinkChange(peer roster.NodeID, connected bool) {
	if !connected || peer.Role != roster.RoleStorage {
		return
	}
	s.lock.Lock()
	defer s.lock.Unlock()
	for _, entry := range s.pending {
		s.sendVote(peer, entry)
	}
}

func (s *sender) run(ctx context.Context) {
	for {
		aggregatorCounts, nextDeadline := s.advanceExpiredVotes(time.Now())
		for entry, aggregatorCount := range aggregatorCounts {
			if s.admitHeader(entry.Header) {
				s.sendToAggregators(entry, aggregatorCount)
			} else {
				s.removeVote(entry.Header.Hash())
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-s.wakeup:
		case <-time.After(time.Until(nextDeadline)):
		}
	}
}

// advanceExpiredVotes widens the votes that timed out and returns their new aggregator counts.
func (s *sender) advanceExpiredVotes(now time.Time) (aggregatorCounts map[*pendingVote]int, nextDeadline time.Time) {
	aggregatorCounts, nextDeadline = make(map[*pendingVote]int), now.Add(maxTimeout)
	s.lock.Lock()
	defer s.lock.Unlock()
	s.restoreEvictedVotesLocked()
	for _, entry := range s.pending {
		if !entry.deadline.After(now) {
			entry.aggregatorCount = min(2*entry.aggregatorCount, len(entry.rankedNodes))
			entry.timeout = min(2*entry.timeout, maxTimeout)
			entry.deadline = now.Add(entry.timeout)
			aggregatorCounts[entry] = entry.aggregatorCount
		}
		if entry.deadline.Before(nextDeadline) {
			nextDeadline = entry.deadline
		}
	}
	return aggregatorCounts, nextDeadline
}
