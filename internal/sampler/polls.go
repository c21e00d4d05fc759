package sampler

import (
	"errors"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// pollState schedules the polls, which go to the connections in rotation. Their answers
// reveal a block that the entry has not announced, and advance the evidence clock.
type pollState struct {
	evidence         evidence
	pollAt, polledAt time.Time
	pollPosition     int
	// hasUncountedPoll lets at most one answer count per poll, although several may arrive at once after a stall.
	hasUncountedPoll bool
	// lastAnswer is the connection that answered last.
	lastAnswer *connection
	// busyAnswerCount counts the reports of load since the last prompt answer.
	busyAnswerCount int
}

// isNetworkBusy needs two reports in a row, because a relay that drops samples gains from a false one.
func (s *Sampler) isNetworkBusy() bool { return s.busyAnswerCount >= 2 }

func (s *Sampler) isWaiting() bool {
	return s.entry.state == entrySubscribing || s.isAwaitingSamples()
}

// pollRelays polls faster while the node awaits something, and backs off once over a third of its relays report load.
func (s *Sampler) pollRelays() {
	maxDelay := computeBackoff(5*answerTimeout/2, idleInterval, max(s.busyAnswerCount-getFaultLimit(s.targetCount), 0))
	if s.isWaiting() && s.pollAt.Sub(s.now) > maxDelay {
		// The random part hides from the polled relay when the node opened its circuits.
		s.pollAt = s.now.Add(maxDelay - s.drawDuration(answerTimeout))
	}
	if !s.hasPassed(s.pollAt) {
		return
	}
	s.pollAt = s.addJitter(idleInterval)
	// Relays that report load must not slow the timeouts again, if a third of those that never failed as entries do not.
	promptCount := countElements(s.connections, (*connection).isPrompt)
	unfailedCount := countElements(s.connections, func(c *connection) bool { return c.failedAt.IsZero() })
	skipsBusy := s.isWaiting() && promptCount > 0 && 3*promptCount >= unfailedCount
	for range s.connections {
		s.pollPosition = (s.pollPosition + 1) % len(s.connections)
		if c := s.connections[s.pollPosition]; c.isPrompt() || (c.state == connectionIdle && !skipsBusy) {
			s.pollConnection(c)
			break
		}
	}
	// A third of the relays may be silent. More than that is a stall, which further polls would only prolong.
	unansweredCount := countElements(s.connections, func(c *connection) bool { return c.state == connectionPolled })
	isEntrySilent := s.now.Sub(s.entry.receivedAt) > retryInterval
	if isEntrySilent && !s.isNetworkBusy() && unansweredCount > 0 && unansweredCount <= getFaultLimit(s.targetCount+1) {
		s.pollAt = s.addJitter(answerTimeout)
	}
}

func (s *Sampler) pollConnection(c *connection) {
	c.state = connectionPolled
	c.polledAt = s.evidence
	s.polledAt = s.now
	c.askedAt = s.now
	s.hasUncountedPoll = true
	s.sendMessage(c, &lightproto.Poll{Head: s.head})
}

// postponePoll keeps polls between blocks, where they do not race with the entry's announcement.
// It also forgets reports of load, which would otherwise slow the next failover.
func (s *Sampler) postponePoll() {
	if s.isAwaitingSamples() {
		return
	}
	s.busyAnswerCount = 0
	if s.now.Sub(s.polledAt) < 2*idleInterval {
		s.pollAt = s.addJitter(idleInterval)
	}
}

func (s *Sampler) handleStatus(c *connection, status *lightproto.Status) error {
	if c.state == connectionIdle {
		return errors.New("status without a poll")
	}
	c.head = max(c.head, status.Head)
	c.oldestHeight = status.Oldest
	c.prunedHeight = status.Pruned
	c.downRelays = append(c.downRelays[:0], status.DownRelays...)
	roundTrip := s.now.Sub(c.askedAt)
	if c.state == connectionDialing {
		c.roundTrip = roundTrip
		wasFilling := s.isFilling
		s.handleGreeting(c)
		if wasFilling && !s.isFilling && !status.IsBusy {
			s.addSpareKeys(maxSpareKeyCount)
		}
	} else {
		// A queue at the relay, in the network or in this process delays samples as it delayed the answer.
		isLate := roundTrip > c.roundTrip*3/2+roundTripTolerance
		c.roundTrip = min(roundTrip, c.roundTrip+roundTripTolerance)
		c.isBusy = status.IsBusy
		s.handleAnswer(c, status.IsBusy || isLate)
	}
	s.updatePrunedHeight()
	return nil
}

func (s *Sampler) handleAnswer(c *connection, isBusy bool) {
	c.state = connectionIdle
	s.lastAnswer = c
	s.busyAnswerCount++
	if !isBusy {
		s.busyAnswerCount = 0
	}
	if !s.hasUncountedPoll {
		return
	}
	s.hasUncountedPoll = false
	s.pollAt = s.addJitter(idleInterval)
	if isBusy {
		s.evidence++
		return
	}
	s.evidence += promptAnswer
	s.addSpareKeys(1)
}
