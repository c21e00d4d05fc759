package sampler

import "slices"

// Progress describes how far a light node has got.
type Progress struct {
	// Head is the highest certified height that the node knows.
	Head uint64 `json:"head"`
	// FirstHeight is the lowest height that the node answers for, or 0 before its first connection.
	// It moves past an unused height once every lower one is available.
	FirstHeight uint64 `json:"first_height"`
	// AvailableThrough ends the run of available heights that starts at FirstHeight. It is lower if there is no such run.
	AvailableThrough uint64 `json:"available_through"`
	// Backlog is the number of heights that await a verdict.
	Backlog int `json:"backlog"`
	// Connected reports whether the node has an entry relay that answers.
	Connected bool `json:"connected"`
	// Connections is the number of relays from which the node would learn of a fraud proof.
	Connections int `json:"connections"`
	// Subscribed reports whether middles have confirmed all circuits for the next block.
	Subscribed bool `json:"subscribed"`
	// IsUnanswered reports that the node is not connected because a relay ignores its requests.
	IsUnanswered bool `json:"-"`
	// IsRefused reports that the node is not connected because relays are full.
	IsRefused bool `json:"-"`
}

// GetProgress returns the current Progress.
func (s *Sampler) GetProgress() Progress {
	firstHeight, availableThrough := s.findAvailableRun()
	return Progress{
		Head: s.head, FirstHeight: firstHeight, AvailableThrough: availableThrough,
		Backlog: s.countBacklog(), Connected: s.isConnected(), Subscribed: s.isConnected() && s.isSubscribed(),
		Connections: s.countWorkingConnections(), IsUnanswered: s.isUnanswered(), IsRefused: s.isRefused(),
	}
}

// findAvailableRun starts a new run after an unused height instead of including it,
// because a withheld block has no certificate either.
func (s *Sampler) findAvailableRun() (first, last uint64) {
	first, last = s.firstHeight, s.availableThrough
	for height := max(first, last+1); ; height++ {
		switch {
		case s.isUnused(height):
			first = height + 1
		case s.getHeightStatus(height) == StatusAvailable:
			last = height
		default:
			return first, last
		}
	}
}

// countBacklog omits the rejected and unused heights, which the node queries only in case that a block is certified there.
func (s *Sampler) countBacklog() int {
	count := countElements(s.backlog, func(height uint64) bool { return s.openHeights[height] == nil && s.awaitsVerdict(height) })
	for height := range s.openHeights {
		if s.awaitsVerdict(height) {
			count++
		}
	}
	return count
}

// countWorkingConnections presumes that the cause of an unanswered request affects every relay that has not answered since.
func (s *Sampler) countWorkingConnections() int {
	if !s.isUnanswered() {
		return countElements(s.connections, s.isResponsive)
	}
	return countElements(s.connections, func(c *connection) bool {
		return s.isResponsive(c) && slices.ContainsFunc(s.connections, func(other *connection) bool {
			return s.isSilentFor(other, responseTimeout) && c.statusAt.After(other.askedAt)
		})
	})
}
