package sampler

import (
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// alterPreferredRelays applies alter to the messages of the relayCount most preferred relays. The first is the entry.
func (s *simulation) alterPreferredRelays(relayCount int, alter func(lightproto.Message)) {
	s.configureRelays(func(relayIndex int) bool { return s.connections.RelayRanks[relayIndex] < relayCount }, func(relay *testRelay) {
		relay.alterMessage = func(message lightproto.Message) lightproto.Message {
			alter(message)
			return message
		}
	})
}

// checkBurstWithFalseAges returns an error if a new node skips a burst that liarCount relays report as old.
func checkBurstWithFalseAges(t *testing.T, liarCount int) error {
	s := newLateSimulation(t)
	s.Network.BurstBlockCount = roster.DefaultBurstBlockCount
	s.alterPreferredRelays(liarCount, func(message lightproto.Message) {
		if ages, isAges := message.(*lightproto.CertificateAges); isAges {
			ages.Ages = nil
		}
	})
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = true })
	clear(s.store)
	s.restartNode()
	var burst []*testBlock
	for range 3 {
		burst = append(burst, s.publishBlock(s.newBlock(s.getNextHeight())))
		s.advanceClock(50 * time.Millisecond)
	}
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = false })
	s.advanceClock(time.Minute)
	s.requireStatus(burst[2], StatusAvailable)
	if verdict := s.GetHeaderVerdict(burst[0].hash); verdict.Status != StatusAvailable {
		return fmt.Errorf("the first block after the start has the verdict %+v", verdict)
	}
	s.restartNode()
	s.requireProgress(51, 53, 0)
	return nil
}

func TestFalseCertificateAgesDoNotMakeANewNodeSkipABurst(t *testing.T) {
	if err := checkBurstWithFalseAges(t, 4); err != nil {
		t.Error(err)
	}
}

func TestFalseAgesOfAStandbyAddAtMostOneBurst(t *testing.T) {
	s := newLateSimulation(t)
	s.Network.BurstBlockCount = 3
	clear(s.store)
	s.restartNode()
	for _, b := range s.published {
		b.publishedAt = s.clock
	}
	s.advanceClock(10 * time.Second)
	s.requireProgress(47, 50, 0)
}

// checkOffersWithFalseStatus returns an error if a node offers a requested block that liarCount relays claim to lack.
func checkOffersWithFalseStatus(t *testing.T, liarCount int) error {
	s := newLateSimulation(t)
	requested := s.published[6]
	s.RequestHeight(s.clock, requested.Header.Height)
	s.settleEvents()
	s.requireStatus(requested, StatusAvailable)
	s.uplink = nil
	s.alterPreferredRelays(liarCount, func(message lightproto.Message) {
		if status, isStatus := message.(*lightproto.Status); isStatus {
			status.Oldest = status.Head
		}
	})
	s.restartNode()
	s.reportRestarts(len(s.relays))
	if s.collectOffers(time.Minute)[requested.hash] > 0 {
		return fmt.Errorf("the entry was offered the requested height %d", requested.Header.Height)
	}
	return nil
}

func TestEntryWithAFalseStatusLearnsNoRequestedBlock(t *testing.T) {
	knownissuetest.ExpectFailure(t, checkOffersWithFalseStatus(t, 1))
}
