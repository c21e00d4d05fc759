package sampler

import (
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

func TestRelayThatRepeatsAMessageWithoutLimitIsClosed(t *testing.T) {
	notice := lightproto.Append(nil, &lightproto.FraudNotice{Height: 1, HeaderHash: header.Hash{1}, ProofSize: 1})
	for name, data := range map[string][]byte{"notice": notice, "ages": lightproto.Append(nil, &lightproto.CertificateAges{}), "empty": nil} {
		s := newSimulation(t, 6)
		for c, maxCount := range map[*connection]int{s.connections[1]: 10_000, s.entry.connection: 100_000} {
			count := 0
			for ; count < maxCount && s.findConnection(c.relayIndex) == c; count++ {
				s.HandleData(s.clock, c.relayIndex, data)
			}
			if count < 1000 || count == maxCount || !s.isForger(c.relayIndex) {
				t.Errorf("%s: the node read %d messages, expected from 1000 to under %d and an exclusion", name, count, maxCount)
			}
		}
	}
}

func TestAnswersToQueriesDoNotExhaustTheDownlinkQuota(t *testing.T) {
	s := newSimulation(t, 6)
	standby, announced := s.connections[1], s.publishBlocks(1)[0]
	for range 200 {
		s.queryHeights(standby, []uint64{1})
		for range noticesPerQueriedHeight {
			s.deliverMessage(standby.relayIndex, &announced.Announcement)
		}
	}
	if s.findConnection(standby.relayIndex) != standby {
		t.Error("a standby was closed for its answers")
	}
}
