package voting

import (
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// maxVotesPerRelay bounds the votes kept from one relay. A further vote evicts that
	// relay's oldest one, so no relay can displace the votes of another.
	maxVotesPerRelay = 4 * header.HeightWindow
	// invalidVoteExclusion is how long a relay's votes are ignored after an invalid one.
	// It limits the search for invalid votes to about two pairing checks per relay in that time.
	invalidVoteExclusion = time.Minute
)

// relayVoteTable holds the recent votes of each relay, grouped by header hash.
type relayVoteTable struct {
	relays []roster.Member
	quorum int
	// hasScheduledTallies has capacity 1, and is signalled when scheduled gains an element.
	hasScheduledTallies chan struct{}

	lock    sync.Mutex
	voters  []relayVoter
	tallies map[header.Hash]*relayTally
	// scheduled is the subset of tallies that may now yield a joint certificate.
	scheduled map[header.Hash]*relayTally
}

type relayVoter struct {
	// hashes lists the headers that the relay voted for, oldest first.
	hashes        []header.Hash
	excludedUntil time.Time
}

// relayTally holds the votes for one header. It exists while some relayVoter lists the header.
type relayTally struct {
	// voterCount and pendingVotes are guarded by relayVoteTable.lock.
	voterCount int
	// pendingVotes holds the votes that aggregator has not received yet, by relay index.
	pendingVotes map[int]header.Vote

	// aggregator is used only by the goroutine of RelayCertifier.Run.
	aggregator *header.RelayAggregator
}

func newRelayVoteTable(network *roster.Network) *relayVoteTable {
	return &relayVoteTable{
		relays:              network.Relays,
		quorum:              network.RelayQuorum(),
		hasScheduledTallies: make(chan struct{}, 1),
		voters:              make([]relayVoter, len(network.Relays)),
		tallies:             make(map[header.Hash]*relayTally),
		scheduled:           make(map[header.Hash]*relayTally),
	}
}

// addVote records a relay's first vote for a header, without verifying it. It returns false if the relay may not vote.
func (t *relayVoteTable) addVote(relayIndex int, message RelayVoteMessage) bool {
	t.lock.Lock()
	defer t.lock.Unlock()
	voter := &t.voters[relayIndex]
	if t.relays[relayIndex].NonVoting || time.Now().Before(voter.excludedUntil) {
		return false
	}
	if slices.Contains(voter.hashes, message.Hash) {
		return true
	}
	if len(voter.hashes) == maxVotesPerRelay {
		t.evictOldestVoteLocked(relayIndex)
	}
	voter.hashes = append(voter.hashes, message.Hash)
	tally := t.tallies[message.Hash]
	if tally == nil {
		tally = &relayTally{pendingVotes: make(map[int]header.Vote)}
		t.tallies[message.Hash] = tally
	}
	tally.voterCount++
	tally.pendingVotes[relayIndex] = message.Vote
	t.scheduleTallyLocked(message.Hash)
	return true
}

func (t *relayVoteTable) evictOldestVoteLocked(relayIndex int) {
	voter := &t.voters[relayIndex]
	hash := voter.hashes[0]
	voter.hashes = voter.hashes[1:]
	tally := t.tallies[hash]
	delete(tally.pendingVotes, relayIndex)
	tally.voterCount--
	if tally.voterCount == 0 {
		delete(t.tallies, hash)
		delete(t.scheduled, hash)
	}
}

// excludeRelay drops the unverified votes of a relay that sent an invalid one,
// and ignores its new votes for invalidVoteExclusion.
func (t *relayVoteTable) excludeRelay(relayIndex int) {
	t.lock.Lock()
	defer t.lock.Unlock()
	voter := &t.voters[relayIndex]
	voter.excludedUntil = time.Now().Add(invalidVoteExclusion)
	for _, hash := range voter.hashes {
		delete(t.tallies[hash].pendingVotes, relayIndex)
	}
}

// scheduleTally adds the tally of hash to scheduled if a quorum of the relays has voted.
func (t *relayVoteTable) scheduleTally(hash header.Hash) {
	t.lock.Lock()
	defer t.lock.Unlock()
	t.scheduleTallyLocked(hash)
}

func (t *relayVoteTable) scheduleTallyLocked(hash header.Hash) {
	tally := t.tallies[hash]
	if tally == nil || tally.voterCount < t.quorum {
		return
	}
	t.scheduled[hash] = tally
	timing.SendSignal(t.hasScheduledTallies)
}

func (t *relayVoteTable) takeScheduledTallies() map[header.Hash]*relayTally {
	t.lock.Lock()
	defer t.lock.Unlock()
	scheduled := t.scheduled
	t.scheduled = make(map[header.Hash]*relayTally)
	return scheduled
}

func (t *relayVoteTable) takePendingVotes(tally *relayTally) map[int]header.Vote {
	t.lock.Lock()
	defer t.lock.Unlock()
	votes := tally.pendingVotes
	tally.pendingVotes = make(map[int]header.Vote)
	return votes
}
