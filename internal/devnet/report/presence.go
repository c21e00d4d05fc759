package report

import (
	"math"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// OnlineWindow is how long after a block's scheduled time a light node must
// keep running to count for that block. It equals the latency target, and a
// node that is stopped sooner is left out whether or not it had a verdict.
const OnlineWindow = 4 * time.Second

// Forever is the end of a Session that lasted to the end of the run.
const Forever = history.Time(math.MaxInt64)

// Session is an interval in which the scenario let a light node run.
type Session struct{ Start, End history.Time }

// Covers reports whether the session includes the duration that begins at start.
func (s Session) Covers(start history.Time, duration time.Duration) bool {
	return s.Start <= start && start.Add(duration) <= s.End
}

type transition struct {
	time   history.Time
	online bool
}

// Light is one honest light node.
type Light struct {
	ID       history.LightID
	Sessions []Session // in time order; empty if no Presence names the node
	// LastRefused is the time of the last Refusal that names the node, or zero. Its first session starts after that.
	LastRefused history.Time

	index       int // in Tally.lights and headerVerdicts.nodes
	transitions []transition
}

// IsOnline reports whether one session includes the duration that begins at start.
func (l *Light) IsOnline(start history.Time, duration time.Duration) bool {
	return slices.ContainsFunc(l.Sessions, func(session Session) bool { return session.Covers(start, duration) })
}

// isRefused reports whether the node had started at the given time, and had yet to be admitted.
func (l *Light) isRefused(at history.Time) bool {
	return at <= l.LastRefused && len(l.transitions) > 0 && l.transitions[0].time <= at
}

func (l *Light) addTransition(added transition) {
	position := len(l.transitions)
	for position > 0 && l.transitions[position-1].time > added.time {
		position--
	}
	l.transitions = slices.Insert(l.transitions, position, added)
}

// updateSessions ignores transitions from runEnd on: shutting the network down
// must not remove slow nodes from the last blocks.
func (l *Light) updateSessions(runEnd history.Time) {
	l.Sessions = l.Sessions[:0]
	online := false
	for _, change := range l.transitions {
		if change.online == online || (runEnd != 0 && change.time >= runEnd) {
			continue
		}
		if online = change.online; online {
			l.Sessions = append(l.Sessions, Session{Start: change.time, End: Forever})
		} else {
			l.Sessions[len(l.Sessions)-1].End = change.time
		}
	}
	if len(l.Sessions) > 0 {
		first := &l.Sessions[0]
		first.Start = min(max(first.Start, l.LastRefused+1), first.End)
	}
}
