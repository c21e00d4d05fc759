package recovery

import (
	"bytes"
	"cmp"
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/blocklimit"
)

const (
	// A round starts with initialCollectorCount collectors and doubles them every
	// takeoverInterval. No message can delay a takeover within a round.
	initialCollectorCount = 2
	takeoverInterval      = 7 * time.Second
	roundDuration         = 3 * takeoverInterval

	// The retry delay triples after each failed round.
	initialRetryDelay = 5 * time.Second
	maxRetryDelay     = time.Hour
	// maxRetainedRetryDelay applies while light nodes may return with cells of an available block. It is below
	// callLifetime, so relays keep their cells between the rounds and entries repeat their call rarely.
	maxRetainedRetryDelay = 15 * time.Second
)

// job is the recovery of one block. Recoverer.lock guards the fields from class on.
type job struct {
	header    header.Header
	hash      header.Hash
	startTime time.Time
	slotCount int

	class        headerClass
	state        State
	failureCount int
	dueTime      time.Time // earliest start of the next round
	cellCount    int       // distinct cells in the last failed attempt

	// Valid in StateStandby and StateCollecting.
	roundStartTime time.Time
	takeoverDelay  time.Duration   // the time that collecting and dispersing may take
	rankedNodes    []roster.NodeID // reachable at the start of the round
	failedNodes    []roster.NodeID // collectors that reported too few cells
	cancelAttempt  context.CancelFunc

	// fetchTime, if set, is when to pull the block because a peer claimed to have it.
	// Claims are unverified, so hasFetched limits them to one pull per round.
	fetchTime  time.Time
	hasFetched bool
}

func (j *job) isInRound() bool { return j.state == StateStandby || j.state == StateCollecting }

// getRoundAge returns the time since the start of the round. After the first takeover it excludes
// takeoverDelay, because further collectors would only slow the dispersal of a wave.
func (j *job) getRoundAge(now time.Time) time.Duration {
	age := now.Sub(j.roundStartTime)
	return max(min(age, takeoverInterval), age-j.takeoverDelay)
}

// listCollectors returns the nodes that have taken part in the round by now.
func (j *job) listCollectors(now time.Time) []roster.NodeID {
	collectorCount := initialCollectorCount << (min(j.getRoundAge(now), roundDuration) / takeoverInterval)
	return j.rankedNodes[:min(collectorCount, len(j.rankedNodes))]
}

// getReadDelay gives each earlier group of collectors deliveryDuration, because a long hold at the exits does not show that they have failed.
// A block that takes longer to collect, or waits for its turn, leaves no time for that.
func (j *job) getReadDelay(collector roster.NodeID) time.Duration {
	takeoverCount := bits.Len(uint(slices.Index(j.rankedNodes, collector) / initialCollectorCount))
	return time.Duration(takeoverCount) * max(0, deliveryDuration-j.takeoverDelay)
}

// addFailureReport reports whether enough of the round's collectors have failed to end it early.
func (j *job) addFailureReport(from roster.NodeID, cellCount int, now time.Time) bool {
	if !j.isInRound() || !slices.Contains(j.listCollectors(now), from) || slices.Contains(j.failedNodes, from) {
		return false
	}
	j.failedNodes, j.cellCount = append(j.failedNodes, from), cellCount
	return len(j.failedNodes) >= initialCollectorCount
}

func (j *job) scheduleRetry(state State) {
	delay := initialRetryDelay
	for range j.failureCount {
		delay = min(3*delay, maxRetryDelay)
	}
	if time.Since(j.startTime) < blocklimit.LightRetention {
		delay = min(delay, maxRetainedRetryDelay)
	}
	j.failureCount++
	j.state, j.dueTime, j.hasFetched = state, time.Now().Add(delay), false
}

func (j *job) requestFetch(fetchTime time.Time) {
	if !j.hasFetched {
		j.fetchTime, j.hasFetched = fetchTime, true
	}
}

// compareImportance orders jobs by class and then newest first.
func compareImportance(left, right *job) int {
	return cmp.Or(
		cmp.Compare(left.class, right.class),
		cmp.Compare(right.header.Height, left.header.Height),
		bytes.Compare(left.hash[:], right.hash[:]),
	)
}
