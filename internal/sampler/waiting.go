package sampler

import (
	"slices"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// requestWaitPermit precedes the Subscribe of a node that has no other connection on which it could learn of a fraud.
func (s *Sampler) requestWaitPermit(c *connection) {
	if c.hasWaitPermit = false; s.refusalCount > 0 {
		s.queueMessage(c, &lightproto.GetRecord{HeaderHash: lightproto.WaitQueryHash})
	}
}

// closePermittedConnections runs once an attempt has reached a relay, and after an admission, because a relay may close such a connection at any time.
func (s *Sampler) closePermittedConnections() {
	for _, c := range slices.Backward(s.connections) {
		if c.hasWaitPermit && c != s.entry.connection {
			s.closeConnection(c)
		}
	}
}
