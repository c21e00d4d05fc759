package sampler

import (
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func TestFalseCertificateAgesDoNotMakeANewNodeSkipABurst(t *testing.T) {
	s := newLateSimulation(t)
	s.Network.BurstBlockCount = roster.DefaultBurstBlockCount
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = true })
	clear(s.store)
	s.restartNode()
	var burst []*testBlock
	for range 3 {
		b := s.publishBlock(s.newBlock(s.getNextHeight()))
		burst, b.publishedAt = append(burst, b), b.publishedAt.Add(-time.Hour) // Only the entry reports ages.
		s.advanceClock(50 * time.Millisecond)
	}
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = false })
	s.advanceClock(time.Minute)
	s.requireStatus(burst[2], StatusAvailable)
	var violation error
	if verdict := s.GetHeaderVerdict(burst[0].hash); verdict.Status != StatusAvailable {
		violation = fmt.Errorf("the first block after the start has the verdict %+v", verdict)
	}
	knownissuetest.ExpectFailure(t, violation)
}

func TestEntryWithAFalseStatusLearnsNoRequestedBlock(t *testing.T) {
	s := newLateSimulation(t)
	requested := s.published[6]
	s.RequestHeight(s.clock, requested.Header.Height)
	s.settleEvents()
	s.requireStatus(requested, StatusAvailable)
	s.uplink = nil
	s.restartNode()
	s.entry.unansweredCount++ // The false status answers a poll.
	s.deliverMessage(s.entry.relayIndex, &lightproto.Status{Head: s.head, Oldest: s.head})
	s.reportRestarts(len(s.relays))
	var violation error
	if s.collectOffers(time.Second)[requested.hash] > 0 {
		violation = fmt.Errorf("the entry was offered the requested height %d", requested.Header.Height)
	}
	knownissuetest.ExpectFailure(t, violation)
}
