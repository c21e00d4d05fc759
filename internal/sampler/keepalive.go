package sampler

import (
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// maxKeepaliveHalvingCount bounds the polls that failing standbys can cause.
const maxKeepaliveHalvingCount = 2

// keepaliveState adapts the keepalives to a NAT or proxy that drops idle connections early. Such a NAT spares the entry's
// connection, which carries every block, and leaves the node without the standbys that reveal a concealed fraud.
type keepaliveState struct {
	keepaliveHalvingCount int
	// unansweredStandbyCount counts the standbys that ended with an unanswered request since the last keepalive.
	unansweredStandbyCount int
}

func (s *Sampler) getKeepaliveInterval() time.Duration {
	return lightproto.KeepaliveInterval >> s.keepaliveHalvingCount
}

// adaptKeepalives halves the interval if c, which is being closed, completes a majority of standbys that ignored a keepalive.
func (s *Sampler) adaptKeepalives(c *connection) {
	if !c.isOpen() || c.askedAt.IsZero() || c == s.entry.connection || !s.isConnected() {
		return
	}
	standbyCount := s.targetCount - 1
	if s.unansweredStandbyCount++; s.unansweredStandbyCount == standbyCount/2+1 {
		s.keepaliveHalvingCount = min(s.keepaliveHalvingCount+1, maxKeepaliveHalvingCount)
		s.keepaliveAt = selectEarlierTime(s.keepaliveAt, s.now.Add(s.getKeepaliveInterval()))
	}
}
