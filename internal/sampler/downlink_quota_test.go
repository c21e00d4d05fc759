package sampler

import (
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/connections"
)

func TestRelayThatRepeatsAMessageWithoutLimitIsClosed(t *testing.T) {
	notice := lightproto.Append(nil, &lightproto.FraudNotice{Height: 1, HeaderHash: header.Hash{1}, ProofSize: 1})
	for name, data := range map[string][]byte{"notice": notice, "ages": lightproto.Append(nil, &lightproto.CertificateAges{}), "empty": nil} {
		s := newSimulation(t, 6)
		for c, maxCount := range map[*connections.Connection]int{s.connections.List()[1]: 10_000, s.connections.Entry(): 100_000} {
			count := 0
			for ; count < maxCount && s.connections.Find(c.RelayIndex) == c; count++ {
				s.HandleData(s.clock, c.RelayIndex, data)
			}
			if count < 1000 || count == maxCount || !s.connections.IsForger(c.RelayIndex) {
				t.Errorf("%s: the node read %d messages, expected from 1000 to under %d and an exclusion", name, count, maxCount)
			}
		}
	}
}

func TestAnswersToQueriesDoNotExhaustTheDownlinkQuota(t *testing.T) {
	s := newSimulation(t, 6)
	standby, announced := s.connections.List()[1], s.publishBlocks(1)[0]
	for range 200 {
		s.queryHeight(standby, 1)
		for range connections.NoticesPerQueriedHeight {
			s.deliverMessage(standby.RelayIndex, &announced.Announcement)
		}
	}
	if s.connections.Find(standby.RelayIndex) != standby {
		t.Error("a standby was closed for its answers")
	}
}
