package sampler

import (
	"errors"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// requestState tracks the requests on one connection that a working relay answers.
type requestState struct {
	// askedAt is when the oldest request since the relay's last message was sent, or zero. Watches do not count.
	askedAt time.Time
	// closeAt is set once another relay has been heard while this one was unresponsive.
	closeAt time.Time
	// unansweredCount bounds the statuses that the relay may still send. statusAt is the time of its last one.
	unansweredCount int
	statusAt        time.Time
	// watchedHeight is from the last watch, and deliveredHeight from the last status.
	watchedHeight, deliveredHeight uint64
}

func (s *Sampler) isSilentFor(c *connection, duration time.Duration) bool {
	return !c.askedAt.IsZero() && s.now.Sub(c.askedAt) >= duration
}

func (s *Sampler) isResponsive(c *connection) bool {
	return c.isOpen() && !s.isSilentFor(c, responseTimeout)
}

// isConnected reports whether the node has an entry that answers.
func (s *Sampler) isConnected() bool { return s.hasEntry() && s.isResponsive(s.entry.connection) }

func (s *Sampler) isUnanswered() bool {
	return !s.isConnected() && slices.ContainsFunc(s.connections, func(c *connection) bool { return s.isSilentFor(c, responseTimeout) })
}

// recordData starts the timeout of the unresponsive connections. While no relay is heard,
// as in a stall of all of them, none is closed, because new dials would only prolong the stall.
func (s *Sampler) recordData(source *connection) {
	if !s.catchUpAt.IsZero() && !s.isConnected() {
		s.catchUpAt = s.now
	}
	if s.entry.hasUnconfirmedSkip && source == s.entry.connection {
		s.confirmSkip()
	}
	source.askedAt, source.closeAt = time.Time{}, time.Time{}
	for _, c := range s.connections {
		if c.closeAt.IsZero() && s.isSilentFor(c, responseTimeout) {
			c.closeAt = s.now.Add(responseTimeout)
		}
	}
}

// sendRequest sends a message that the relay answers at once.
func (s *Sampler) sendRequest(c *connection, message lightproto.Message) {
	if c.askedAt.IsZero() {
		c.askedAt = s.now
	}
	s.sendMessage(c, message)
}

func (s *Sampler) pollConnection(c *connection) {
	c.unansweredCount++
	s.sendRequest(c, &lightproto.Poll{Head: s.head})
}

// pollAllConnections keeps NATs from dropping the connections, and reveals what the entry hides.
func (s *Sampler) pollAllConnections() {
	s.keepaliveAt, s.unansweredStandbyCount = s.now.Add(s.getKeepaliveInterval()), 0
	for _, c := range s.connections {
		if c.isOpen() {
			s.pollConnection(c)
		}
	}
}

func (s *Sampler) handleStatus(c *connection, status *lightproto.Status) error {
	if c.isOpen() && c.unansweredCount == 0 {
		return errors.New("status without a poll")
	}
	c.head, c.deliveredHeight = max(c.head, status.Head), status.Delivered
	c.oldestHeight, c.prunedHeight = status.Oldest, status.Pruned
	c.downRelays, c.statusAt = append(c.downRelays[:0], status.DownRelays...), s.now
	if c.isOpen() {
		c.unansweredCount--
	} else {
		s.handleGreeting(c)
	}
	if c == s.entry.connection {
		s.confirmDemandQueries()
	}
	s.confirmRollback()
	s.updatePrunedHeight()
	return nil
}
