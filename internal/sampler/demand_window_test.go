package sampler

import (
	"fmt"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/backlog"
	"github.com/baltra/dasnet/internal/sampler/step"
)

func TestRequestsOnASlowLinkDoNotDelayNewBlocks(t *testing.T) {
	const maxLag = 3
	for name, test := range map[string]struct {
		isByHash       bool
		capacityFactor int
		// requestCount is the number of requests in force when the link becomes slow.
		requestCount int
	}{
		"by height":           {false, 3, 0},
		"by hash":             {true, 3, 0},
		"during the slowdown": {false, 4, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSlowLink(newLateSimulation(t), test.capacityFactor)
			s.transferData(10 * time.Second)
			for height := range uint64(test.requestCount) {
				s.RequestHeight(s.clock, height+1)
			}
			for range backlog.MaxActiveHeightCount * onion.ClassCount {
				s.backlog.RecordReply(nil, 0)
			}
			requested := s.published[:20]
			var blocks []*testBlock
			for index := range 19 {
				for _, b := range requested {
					if test.isByHash {
						s.RequestHeader(s.clock, b.hash)
					} else {
						s.RequestHeight(s.clock, b.Header.Height)
					}
				}
				blocks = append(blocks, s.publishBlock(s.newBlock(s.getNextHeight())))
				if s.transferData(blockInterval); index >= maxLag {
					s.requireStatus(blocks[index-maxLag], StatusAvailable)
				}
			}
			for _, b := range requested {
				s.requireStatus(b, StatusAvailable)
			}
		})
	}
}

func TestRequestsForAbsentBlocksDoNotFillTheWindow(t *testing.T) {
	const absentCount = 100
	s := newLateSimulation(t)
	for index := range byte(absentCount) {
		s.RequestHeader(s.clock, header.Hash{1, index})
	}
	s.RequestHeight(s.clock, 7)
	s.advanceClock(absentCount * time.Second / backlog.QueryRate)
	s.requireStatus(s.published[6], StatusAvailable)
}

func TestRequestsForAbsentBlocksDoNotFillTheWindowOfASlowEntry(t *testing.T) {
	const absentCount = 40
	s := newLateSimulation(t)
	entry := s.relays[s.getEntryIndex()]
	for index := range byte(absentCount) {
		s.RequestHeader(s.clock, header.Hash{1, index})
	}
	s.RequestHeight(s.clock, 7)
	for range absentCount / backlog.QueryRate { // The entry answers once per second.
		entry.isSilent = true
		s.advanceClock(time.Second)
		entry.isSilent = false
		s.settleEvents()
	}
	s.requireStatus(s.published[6], StatusAvailable)
}

// measureLag publishes blockCount blocks while the heights up to lastRequested are requested.
// It returns the largest number of new blocks that lacked a verdict at once.
func (l *slowLink) measureLag(blockCount int, lastRequested uint64) (maxLag int) {
	var blocks []*testBlock
	for range blockCount {
		for height := range lastRequested {
			l.RequestHeight(l.clock, height+1)
		}
		blocks = append(blocks, l.publishBlock(l.newBlock(l.getNextHeight())))
		l.transferData(blockInterval)
		maxLag = max(maxLag, step.CountElements(blocks, func(b *testBlock) bool { return l.checkStatus(b, StatusAvailable) != nil }))
	}
	return maxLag
}

func TestRequestsForAbsentBlocksDoNotWidenTheWindowOfASlowLink(t *testing.T) {
	s := newSlowLink(newLateSimulation(t), 2)
	s.transferData(10 * time.Second)
	for index := range byte(6) {
		s.RequestHeader(s.clock, header.Hash{1, index})
	}
	if lag := s.measureLag(10, 42); lag > 3 {
		t.Errorf("%d new blocks lacked a verdict at once, expected at most 3", lag)
	}
}

func TestSlowdownDuringManyRequestsDoesNotDelayNewBlocks(t *testing.T) {
	const speedFactor, requestCount = 100, 42
	s := newSlowLink(newLateSimulation(t), 2)
	s.bytesPerSecond *= speedFactor
	s.transferData(10 * time.Second)
	if lag := s.measureLag(1, requestCount); lag > 0 || !s.backlog.HasRequests() {
		t.Fatalf("lag = %d with open requests = %t on the fast link, expected no lag and some requests", lag, s.backlog.HasRequests())
	}
	s.bytesPerSecond /= speedFactor
	var violation error
	if lag := s.measureLag(10, requestCount); lag > 3 {
		violation = fmt.Errorf("%d new blocks lacked a verdict at once, expected at most 3", lag)
	}
	knownissuetest.ExpectFailure(t, violation)
}
