package failover

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
)

// roundGrowth is the ratio between the numbers of polls in two consecutive rounds of a hintCheck.
const roundGrowth = 3

// hintCheck keeps an entry from choosing the node's paths by claiming that over a third of the relays are down. It starts only when the node
// needs a path. One standby that disagrees suffices, so the node polls them in growing rounds, and first those to which it would move; see journal/attacks-create-no-work.md.
type hintCheck struct {
	// isDoubted is set while the hints make that claim. startedAt is zero until the node checks it.
	isDoubted bool
	startedAt time.Time
	// isUnverifiable is set if the node then lacked standbys that could contradict them.
	isUnverifiable bool
	// polled holds the standbys of all rounds. The node waits for those of the last one, from index roundStart on, until roundEndsAt.
	polled      []*candidate
	roundStart  int
	roundEndsAt time.Time
}

// AreHintsDoubted reports whether the hints claim that over a third of the relays are down.
func (m *Manager) AreHintsDoubted() bool { return m.entry.isDoubted }

// ConfirmHints reports whether the node may draw a path now. It is false while standbys may be about to contradict the hints.
func (m *Manager) ConfirmHints() bool {
	if e := &m.entry; e.isDoubted && e.startedAt.IsZero() {
		e.startedAt, e.roundEndsAt, e.isUnverifiable = m.Now, m.Now.Add(step.AnswerTimeout), m.connections.IsBootstrapping()
		m.verifyHints()
	}
	return m.HasPassed(m.entry.roundEndsAt)
}

// verifyHints starts the next round once the last has ended, until every standby has been polled.
func (m *Manager) verifyHints() {
	e := &m.entry
	lastRound := e.polled[e.roundStart:]
	owesStatus := func(c *candidate) bool { return m.connections.OwesStatusFor(c.Connection, 0) }
	if e.startedAt.IsZero() || e.isUnverifiable || !m.HasPassed(e.roundEndsAt) && slices.ContainsFunc(lastRound, owesStatus) {
		return
	}
	roundStart := len(e.polled)
	for range max(1, roundGrowth*len(lastRound)) {
		c := m.findBestCandidate(func(c *candidate) bool { return c != e.candidate && !slices.Contains(e.polled, c) })
		if c == nil {
			return
		}
		m.connections.PollOnce(c.Connection)
		e.polled, e.roundStart, e.roundEndsAt = append(e.polled, c), roundStart, m.Now.Add(step.AnswerTimeout)
	}
}

func (m *Manager) contradictsHints(c *candidate) bool {
	isAnswered := !m.connections.OwesStatusFor(c.Connection, 0) && !c.StatusAt.Before(m.entry.startedAt)
	return isAnswered && c.Head >= m.blocks.Head() && !c.hasExcessiveHints && !m.listsTooManyDown(c)
}

// listsTooManyDown reports whether the last report of c has over a third of the relays down.
func (m *Manager) listsTooManyDown(c *candidate) bool {
	return c.DownRelays.Count() > connections.GetFaultLimit(len(m.Network.Relays))
}
