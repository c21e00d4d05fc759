package sampler

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

func TestStandbyIsClosedOnlyForMoreNoticesThanTheRateLimitsAdmit(t *testing.T) {
	s := newSimulation(t, 6)
	s.Network.MinBlockInterval, s.Network.BurstBlockCount = roster.DefaultMinBlockInterval, roster.DefaultBurstBlockCount
	standby, sentCount := s.connections[1], 0
	sendNotices := func(count int) {
		for range count {
			sentCount++
			s.deliverMessage(standby.relayIndex, &lightproto.FraudNotice{Height: 1, HeaderHash: header.Hash{byte(sentCount), byte(sentCount >> 8)}, ProofSize: 1})
		}
	}
	sendNotices(86 + 21) // The largest bursts of old and of new blocks that a server rejects.
	for range 30 {
		s.advanceClock(s.Network.MinBlockInterval)
		sendNotices(3)
	}
	if s.findConnection(standby.relayIndex) != standby {
		t.Fatal("a standby within the servers' rate limits was closed")
	}
	sendNotices(48)
	if s.findConnection(standby.relayIndex) == standby {
		t.Error("a standby above the servers' rate limits is still open")
	}
}

func TestRejectionCertificateDoesNotInterruptTheSamplingOfACertifiedBlock(t *testing.T) {
	s := newSimulation(t, 6)
	valid := s.newBlock(1)
	s.deliverMessage(s.entry.relayIndex, &valid.Announcement)
	s.deliverMessage(s.connections[1].relayIndex, s.newRejection(valid))
	s.requireStatus(s.publishBlock(valid), StatusAvailable)
}

func TestEntryIsClosedOnlyForAFloodOfNoticesThatAnswerNoQuery(t *testing.T) {
	for _, test := range []struct {
		height    uint64
		isQueried bool
	}{{1, true}, {1, false}, {2, false}} {
		s := newSimulation(t, 6)
		s.publishBlocks(1)
		s.Network.BurstBlockCount = roster.DefaultBurstBlockCount
		entry := s.entry.connection
		for index := range byte(200) {
			if test.isQueried && index%maxHeadersPerHeight == 0 {
				s.queryHeights(entry, []uint64{test.height})
			}
			s.deliverMessage(entry.relayIndex, &lightproto.FraudNotice{Height: test.height, HeaderHash: header.Hash{index}, ProofSize: 1})
		}
		if isOpen := s.findConnection(entry.relayIndex) == entry; isOpen != test.isQueried {
			t.Errorf("isOpen is %t after notices for %+v with head %d", isOpen, test, s.head)
		}
	}
}

func TestOldQueriesExemptNoNotices(t *testing.T) {
	s := newSimulation(t, 6)
	s.Network.BurstBlockCount = roster.DefaultBurstBlockCount
	standby := s.connections[1]
	for range 20 {
		s.advanceClock(repairDelay / 2)
		s.queryHeights(standby, []uint64{1})
	}
	for batchIndex, expected := range []bool{true, false} {
		for index := range byte(100) {
			s.deliverMessage(standby.relayIndex, &lightproto.FraudNotice{Height: 1, HeaderHash: header.Hash{index, byte(batchIndex)}, ProofSize: 1})
		}
		if isOpen := s.findConnection(standby.relayIndex) == standby; isOpen != expected {
			t.Fatalf("isOpen is %t after %d notices, expected %t", isOpen, 100*(batchIndex+1), expected)
		}
	}
}

func TestFraudIsRejectedInTimeDuringAFloodOfFalseNotices(t *testing.T) {
	for _, countPerSecond := range []int{24, 144} { // The adversary's flood for one block, and for a burst of six.
		s := newSimulation(t, 12)
		s.Network.BurstBlockCount = roster.DefaultBurstBlockCount
		colluders := removeElement(slices.Clone(s.connections), s.connections[len(s.connections)-1])
		for _, c := range colluders {
			hideFraud(s.relays[c.relayIndex])
		}
		misencoded, fraud := s.newFraud(1)
		for second := range byte(rejectionDeadline / time.Second) {
			for _, c := range colluders {
				s.deliverMessage(c.relayIndex, fraud.NewNotice())
				for index := range byte(countPerSecond) {
					s.deliverMessage(c.relayIndex, &lightproto.FraudNotice{Height: 1, HeaderHash: header.Hash{second, index}, ProofSize: 1})
				}
			}
			if second == 1 {
				s.publishFraud(fraud)
			}
			s.advanceClock(time.Second)
		}
		s.requireStatus(misencoded, StatusRejected)
		if slices.ContainsFunc(s.connections, func(c *connection) bool { return slices.Contains(colluders, c) }) {
			t.Errorf("a connection is open after %d false notices per second", countPerSecond)
		}
	}
}

func TestBurstOfNoticesIsRejectedWithTheOldestLast(t *testing.T) {
	s := newSimulation(t, 6)
	var blocks []*testBlock
	for index := range uint64(lightproto.NoticeBurst) {
		misencoded, fraud := s.newFraud(1 + index)
		blocks, s.frauds = append(blocks, misencoded), append(s.frauds, fraud)
	}
	s.relays[s.entry.relayIndex].alterMessage = func(message lightproto.Message) lightproto.Message {
		if s.GetHeaderVerdict(blocks[1].hash).Status == StatusRejected {
			s.requireStatus(blocks[len(blocks)-1], StatusRejected)
		}
		return message
	}
	for _, fraud := range s.frauds {
		s.deliverMessage(s.entry.relayIndex, fraud.NewNotice())
	}
	s.advanceClock(rejectionDeadline)
	for _, misencoded := range blocks {
		s.requireStatus(misencoded, StatusRejected)
	}
}
