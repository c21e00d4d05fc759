package sampler

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/upload"
)

// collectOffers returns how often the node has offered each header since s.uplink was cleared, after another duration.
func (s *simulation) collectOffers(duration time.Duration) map[header.Hash]int {
	s.advanceClock(duration)
	offerCounts := map[header.Hash]int{}
	for _, message := range s.uplink {
		if offer, isOffer := message.(*lightproto.Offer); isOffer {
			offerCounts[offer.Header.Hash()]++
		}
	}
	return offerCounts
}

// reportRestarts delivers hints in which the first restartCount relays have new incarnations.
func (s *simulation) reportRestarts(restartCount int) {
	hints := &lightproto.Hints{Incarnations: append([]onion.Incarnation{}, s.failover.Incarnations()...)}
	for relayIndex := range restartCount {
		hints.Incarnations[relayIndex] += 1000
	}
	s.deliverMessage(s.getEntryIndex(), hints)
	s.settleEvents()
}

func TestHeadersBelowTheHeadAreOfferedAfterARestartOfHalfOfTheRelays(t *testing.T) {
	const relayCount, blockCount = 12, 2*upload.MaxOfferCount + 1
	for name, test := range map[string]struct {
		interrupt     func(*simulation)
		expectedCount int
	}{
		"failover":                          {(*simulation).disconnectEntry, 0},
		"restart of less than half":         {func(s *simulation) { s.reportRestarts(relayCount/2 - 1) }, 0},
		"restart of half the relays":        {func(s *simulation) { s.reportRestarts(relayCount / 2) }, blockCount},
		"restart of all honest relays":      {func(s *simulation) { s.reportRestarts(2 * relayCount / 3) }, blockCount},
		"restart of the light node":         {(*simulation).restartNode, 0},
		"restart of all":                    {(*simulation).restartAll, blockCount},
		"start without stored incarnations": {func(s *simulation) { delete(s.store, "incarnations"); s.restartNode() }, blockCount},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, relayCount)
			s.Retention = time.Hour
			s.restartNode()
			s.publishBlocks(blockCount)
			s.connections.PollAll() // The standbys report their heads.
			s.settleEvents()
			s.uplink = nil
			test.interrupt(s)
			if count, expected := len(s.collectOffers(upload.OfferInterval-time.Second)), min(test.expectedCount, upload.MaxOfferCount); count != expected {
				t.Errorf("%d headers were offered at once, expected %d", count, expected)
			}
			offerCounts := s.collectOffers(time.Minute)
			if len(offerCounts) != test.expectedCount {
				t.Errorf("%d headers were offered, expected %d", len(offerCounts), test.expectedCount)
			}
			for hash, count := range offerCounts {
				if count != 1 {
					t.Errorf("header %v was offered %d times, expected once", hash, count)
				}
			}
		})
	}
}

func TestRecoveryOfNewerBlocksPostponesPruningByAtMostTheRetention(t *testing.T) {
	const callInterval = 30 * time.Second
	s := newSteadySimulation(t, 12, 1)
	oldest, called := s.published[0], s.published[11]
	start := s.blocks.Find(oldest.hash).FirstSeen
	for s.blocks.Find(oldest.hash) != nil && s.clock.Sub(start) < 3*s.Retention {
		if s.clock.Sub(start) >= s.Retention-2*callInterval {
			s.callForCells(called)
		}
		s.advanceClock(callInterval)
	}
	if lifetime := s.clock.Sub(start); lifetime < 2*s.Retention-2*callInterval || lifetime > 2*s.Retention+callInterval {
		t.Errorf("the oldest block was kept for %v, expected about twice the retention of %v", lifetime, s.Retention)
	}
}

func TestRequestedBlockIsOfferedOnlyToAnEntryThatLacksItsHeight(t *testing.T) {
	s := newLateSimulation(t)
	requested, followed := s.published[6], s.published[49]
	s.RequestHeight(s.clock, requested.Header.Height)
	s.settleEvents()
	s.requireStatus(requested, StatusAvailable)
	s.uplink = nil
	s.restartNode()
	s.reportRestarts(len(s.relays))
	if offerCounts := s.collectOffers(time.Second); offerCounts[requested.hash] > 0 || offerCounts[followed.hash] == 0 {
		t.Errorf("offers = %v, expected only the followed block %v", offerCounts, followed.hash)
	}
	s.published = nil
	if s.restartNode(); s.collectOffers(time.Second)[requested.hash] == 0 {
		t.Error("the requested block was not offered to an entry without any block")
	}
}

// checkOfferOfRequestedBlock restarts a node with a requested block after prepareLoss has removed it from the relays.
func checkOfferOfRequestedBlock(t *testing.T, prepareLoss func(s *simulation)) error {
	s := newLateSimulation(t)
	requested, others := s.published[6], slices.Concat(s.published[:6], s.published[7:])
	s.RequestHeight(s.clock, requested.Header.Height)
	s.settleEvents()
	s.requireStatus(requested, StatusAvailable)
	s.uplink, s.published = nil, others
	prepareLoss(s)
	s.restartNode()
	s.published = others
	if s.collectOffers(time.Minute)[requested.hash] == 0 {
		return errors.New("the lost block was not offered")
	}
	return nil
}

func TestRequestedBlockIsOfferedAlthoughStandbysConnectAfterOtherRecoveries(t *testing.T) {
	err := checkOfferOfRequestedBlock(t, func(s *simulation) {
		s.published = nil
		s.configureRelays(func(relayIndex int) bool { return relayIndex != s.getEntryIndex() },
			func(relay *testRelay) { relay.greetingDelay = 3 * time.Second })
	})
	if err != nil {
		t.Error(err)
	}
}

func TestRequestedBlockBetweenRecoveredOnesIsOffered(t *testing.T) {
	if err := checkOfferOfRequestedBlock(t, func(*simulation) {}); err != nil {
		t.Error(err)
	}
}

func TestMissingHeightRevealsNoOtherRequestedBlock(t *testing.T) {
	s := newLateSimulation(t)
	requested := slices.Clone(s.published[5:8])
	for _, b := range requested {
		s.RequestHeight(s.clock, b.Header.Height)
		s.settleEvents()
		s.requireStatus(b, StatusAvailable)
	}
	s.uplink, s.published = nil, slices.Delete(s.published, 6, 7)
	s.restartNode()
	offerCounts := s.collectOffers(time.Minute)
	for index, expected := range []int{0, 1, 0} {
		if b := requested[index]; offerCounts[b.hash] != expected {
			t.Errorf("height %d was offered %d times, expected %d", b.Header.Height, offerCounts[b.hash], expected)
		}
	}
}

func TestRequestedBlockAtAReusedHeightIsOffered(t *testing.T) {
	s := newLateSimulation(t)
	requested := s.published[6]
	s.RequestHeight(s.clock, 7)
	s.settleEvents()
	s.requireStatus(requested, StatusAvailable)
	s.uplink, s.published[6] = nil, s.newBlock(7)
	if s.published[6].hash == requested.hash {
		t.Fatal("the second block at height 7 equals the first")
	}
	s.restartNode()
	var violation error
	if s.collectOffers(time.Minute)[requested.hash] == 0 {
		violation = errors.New("the lost block was not offered")
	}
	knownissuetest.ExpectFailure(t, violation)
}

func TestInterruptedOffersContinueAfterARestart(t *testing.T) {
	const blockCount = upload.MaxOfferCount + 1
	s := newSimulation(t, 6)
	s.publishBlocks(blockCount)
	s.restartAll()
	s.uplink = nil
	s.restartNode()
	if count := len(s.collectOffers(time.Minute)); count != blockCount {
		t.Errorf("%d headers were offered, expected %d", count, blockCount)
	}
}

func TestFollowedBlockThatTheEntryLacksIsOfferedAfterAStart(t *testing.T) {
	s := newSteadySimulation(t, 6, 1)
	lost := s.published[5]
	s.uplink, s.published = nil, slices.Delete(s.published, 5, 6)
	s.restartNode()
	if offerCounts := s.collectOffers(time.Minute); len(offerCounts) != 1 || offerCounts[lost.hash] != 1 {
		t.Errorf("offers = %v, expected only %v", offerCounts, lost.hash)
	}
}
