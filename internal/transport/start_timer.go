package transport

import (
	"sync"
	"time"
)

// startTimeout is how long a starting producer process keeps a witness quorum of links from another process.
// It exceeds maxBackoff, within which the process gains the remaining links, by more than a start takes.
const startTimeout = 30 * time.Second

// startTimer runs from the latest time at which the links of a starting producer process became a witness quorum.
type startTimer struct {
	mutex                 sync.Mutex
	isStarting, hasQuorum bool
	deadline              time.Time // zero before the first quorum
	quorumLostAt          time.Time
}

// SetStarting sets whether this producer process yields its links to another after startTimeout.
func (n *Node) SetStarting(isStarting bool) {
	t := &n.startTimer
	t.mutex.Lock()
	t.isStarting, t.hasQuorum, t.deadline = isStarting, false, time.Time{}
	t.mutex.Unlock()
	n.updateStartTimer()
	n.reclaimYieldedLinks()
}

// updateStartTimer follows each change of a link.
func (n *Node) updateStartTimer() {
	t := &n.startTimer
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hadQuorum := t.hasQuorum
	t.hasQuorum = t.isStarting && n.config.Network.HasWitnessQuorum(n.IsConnected)
	if t.hasQuorum && !hadQuorum {
		t.deadline = time.Now().Add(startTimeout)
	} else if hadQuorum && !t.hasQuorum {
		t.quorumLostAt = time.Now()
	}
}

// isExpired reports whether the process had its quorum beyond deadline. That ends yieldDuration after the loss of
// the quorum, because processes that all yield take each other's links without any of them reaching a quorum.
func (t *startTimer) isExpired() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hasQuorum {
		return time.Now().After(t.deadline)
	}
	return !t.deadline.IsZero() && t.quorumLostAt.After(t.deadline) && time.Since(t.quorumLostAt) < yieldDuration
}
