package sampler

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

func TestStandbyIsClosedOnlyForMoreNoticesThanTheRateLimitsAdmit(t *testing.T) {
	s := newSimulation(t, 6)
	s.Network.MinBlockInterval, s.Network.BurstBlockCount = roster.DefaultMinBlockInterval, roster.DefaultBurstBlockCount
	standby, sentCount := s.connections.List()[1], 0
	sendNotices := func(count int) {
		for range count {
			sentCount++
			s.deliverMessage(standby.RelayIndex, &lightproto.FraudNotice{Height: 1, HeaderHash: header.Hash{byte(sentCount), byte(sentCount >> 8)}, ProofSize: 1})
		}
	}
	sendNotices(86 + 21) // The largest bursts of old and of new blocks that a server rejects.
	for range 30 {
		s.advanceClock(s.Network.MinBlockInterval)
		sendNotices(3)
	}
	if s.connections.Find(standby.RelayIndex) != standby {
		t.Fatal("a standby within the servers' rate limits was closed")
	}
	sendNotices(48)
	if s.connections.Find(standby.RelayIndex) == standby {
		t.Error("a standby above the servers' rate limits is still open")
	}
}

func TestRejectionCertificateDoesNotInterruptTheSamplingOfACertifiedBlock(t *testing.T) {
	s := newSimulation(t, 6)
	valid := s.newBlock(1)
	s.deliverMessage(s.getEntryIndex(), &valid.Announcement)
	s.deliverMessage(s.connections.List()[1].RelayIndex, s.newRejection(valid))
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
		entry := s.connections.Entry()
		for index := range byte(200) {
			if test.isQueried && index%verdict.MaxHeadersPerHeight == 0 {
				s.queryHeight(entry, test.height)
			}
			s.deliverMessage(entry.RelayIndex, &lightproto.FraudNotice{Height: test.height, HeaderHash: header.Hash{index}, ProofSize: 1})
		}
		if isOpen := s.connections.Find(entry.RelayIndex) == entry; isOpen != test.isQueried {
			t.Errorf("isOpen is %t after notices for %+v with head %d", isOpen, test, s.blocks.Head())
		}
	}
}

func TestOldQueriesExemptNoNotices(t *testing.T) {
	s := newSimulation(t, 6)
	s.Network.BurstBlockCount = roster.DefaultBurstBlockCount
	standby := s.connections.List()[1]
	for range 20 {
		s.advanceClock(step.RepairDelay / 2)
		s.queryHeight(standby, 1)
	}
	for batchIndex, expected := range []bool{true, false} {
		for index := range byte(100) {
			s.deliverMessage(standby.RelayIndex, &lightproto.FraudNotice{Height: 1, HeaderHash: header.Hash{index, byte(batchIndex)}, ProofSize: 1})
		}
		if isOpen := s.connections.Find(standby.RelayIndex) == standby; isOpen != expected {
			t.Fatalf("isOpen is %t after %d notices, expected %t", isOpen, 100*(batchIndex+1), expected)
		}
	}
}

func TestFraudIsRejectedInTimeDuringAFloodOfFalseNotices(t *testing.T) {
	for _, countPerSecond := range []int{24, 144} { // The adversary's flood for one block, and for a burst of six.
		s := newSimulation(t, 12)
		s.Network.BurstBlockCount = roster.DefaultBurstBlockCount
		colluders := step.RemoveElement(slices.Clone(s.connections.List()), s.connections.List()[len(s.connections.List())-1])
		for _, c := range colluders {
			hideFraud(s.relays[c.RelayIndex])
		}
		misencoded, fraud := s.newFraud(1)
		for second := range byte(rejectionDeadline / time.Second) {
			for _, c := range colluders {
				s.deliverMessage(c.RelayIndex, fraud.NewNotice())
				for index := range byte(countPerSecond) {
					s.deliverMessage(c.RelayIndex, &lightproto.FraudNotice{Height: 1, HeaderHash: header.Hash{second, index}, ProofSize: 1})
				}
			}
			if second == 1 {
				s.publishFraud(fraud)
			}
			s.advanceClock(time.Second)
		}
		s.requireStatus(misencoded, StatusRejected)
		if slices.ContainsFunc(s.connections.List(), func(c *connections.Connection) bool { return slices.Contains(colluders, c) }) {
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
	s.relays[s.getEntryIndex()].alterMessage = func(message lightproto.Message) lightproto.Message {
		if s.GetHeaderVerdict(blocks[1].hash).Status == StatusRejected {
			s.requireStatus(blocks[len(blocks)-1], StatusRejected)
		}
		return message
	}
	for _, fraud := range s.frauds {
		s.deliverMessage(s.getEntryIndex(), fraud.NewNotice())
	}
	s.advanceClock(rejectionDeadline)
	for _, misencoded := range blocks {
		s.requireStatus(misencoded, StatusRejected)
	}
}
