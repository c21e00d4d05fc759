package sampler

import (
	"slices"
)

// closePermittedConnections runs once an attempt has reached a relay, and after an admission, because a relay may close such a connection at any time.
func (s *Sampler) closePermittedConnections() {
	for _, c := range slices.Backward(s.connections) {
		if c.hasWaitPermit && c != s.entry.connection {
			s.closeConnection(c)
		}
	}
}
