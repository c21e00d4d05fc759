package relay

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
)

const (
	// roundDuration is how long after a block's first push the exits are scored.
	roundDuration = 3 * time.Second
	// An exit is late if it trails the median by minLateness. If the median itself trails the
	// first push by maxMedianDelay, the whole network is slow and the round is not scored.
	minLateness, maxMedianDelay = 800 * time.Millisecond, 200 * time.Millisecond
	// An exit is slow after slowRoundCount consecutive late rounds, until recoveryRoundCount
	// consecutive punctual ones, or until slowTimeout passes without a late round.
	slowRoundCount     = 3
	recoveryRoundCount = 4
	slowTimeout        = time.Minute
	// maxOpenRoundCount bounds the rounds that one exit has started.
	maxOpenRoundCount = 32
)

// pushTracker finds the exits that keep pushing blocks much later than the others, or not at all.
type pushTracker struct {
	rounds map[header.Hash]*pushRound
	exits  []exitScore
}

type pushRound struct {
	firstExit int
	arrivals  []time.Time // By exit index; zero if absent.
}

type exitScore struct {
	openRoundCount           int
	lateCount, punctualCount int // Consecutive rounds.
	lateAt                   time.Time
	isSlow                   bool
}

func newPushTracker(relayCount int) pushTracker {
	return pushTracker{rounds: map[header.Hash]*pushRound{}, exits: make([]exitScore, relayCount)}
}

func (t *pushTracker) isSlow(exitIndex int) bool { return t.exits[exitIndex].isSlow }

func (t *pushTracker) clearScore(exitIndex int) {
	t.exits[exitIndex] = exitScore{openRoundCount: t.exits[exitIndex].openRoundCount}
}

// recordArrival returns the arrival times of the block's pushes, or nil if the exit is over its quota of rounds.
func (t *pushTracker) recordArrival(exitIndex int, hash header.Hash, now time.Time) []time.Time {
	round := t.rounds[hash]
	if round == nil {
		if t.exits[exitIndex].openRoundCount >= maxOpenRoundCount {
			return nil
		}
		t.exits[exitIndex].openRoundCount++
		round = &pushRound{firstExit: exitIndex, arrivals: make([]time.Time, len(t.exits))}
		t.rounds[hash] = round
	}
	if round.arrivals[exitIndex].IsZero() {
		round.arrivals[exitIndex] = now
	}
	return round.arrivals
}

// scoreRounds scores the finished rounds. Exits for which isResponsive is false are down, not slow.
func (t *pushTracker) scoreRounds(now time.Time, isResponsive func(exitIndex int) bool) {
	for hash, round := range t.rounds {
		if now.Sub(round.arrivals[round.firstExit]) >= roundDuration {
			delete(t.rounds, hash)
			t.exits[round.firstExit].openRoundCount--
			t.scoreRound(round, now, isResponsive)
		}
	}
	for index := range t.exits {
		if now.Sub(t.exits[index].lateAt) > slowTimeout {
			t.clearScore(index)
		}
	}
}

func (t *pushTracker) scoreRound(round *pushRound, now time.Time, isResponsive func(int) bool) {
	arrived := slices.DeleteFunc(slices.Clone(round.arrivals), time.Time.IsZero)
	medianIndex := (len(t.exits) - 1) / 2
	if len(arrived) <= medianIndex { // A minority could invent a block, so it does not set the pace.
		return
	}
	slices.SortFunc(arrived, time.Time.Compare)
	median := arrived[medianIndex]
	if median.Sub(arrived[0]) > maxMedianDelay {
		return
	}
	deadline := median.Add(minLateness)
	for index, arrival := range round.arrivals {
		if arrival.IsZero() {
			arrival = now
		}
		switch score := &t.exits[index]; {
		case !isResponsive(index):
		case arrival.After(deadline) && median.Before(score.lateAt):
			// Concurrent rounds, as in a burst, count once.
		case arrival.After(deadline):
			score.lateCount, score.punctualCount, score.lateAt = score.lateCount+1, 0, now
			score.isSlow = score.isSlow || score.lateCount >= slowRoundCount
		default:
			score.lateCount, score.punctualCount = 0, score.punctualCount+1
			score.isSlow = score.isSlow && score.punctualCount < recoveryRoundCount
		}
	}
}
