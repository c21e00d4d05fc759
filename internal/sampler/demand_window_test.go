package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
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
			s.entry.congestion.windowGrowth = (maxActiveHeightCount - initialWindowSize) * onion.ClassCount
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
	s.advanceClock(absentCount * time.Second / demandQueryRate)
	s.requireStatus(s.published[6], StatusAvailable)
}

func TestRequestsForAbsentBlocksDoNotFillTheWindowOfASlowEntry(t *testing.T) {
	const absentCount = 40
	s := newLateSimulation(t)
	entry := s.relays[s.entry.relayIndex]
	for index := range byte(absentCount) {
		s.RequestHeader(s.clock, header.Hash{1, index})
	}
	s.RequestHeight(s.clock, 7)
	for range absentCount / demandQueryRate { // The entry answers once per second.
		entry.isSilent = true
		s.advanceClock(time.Second)
		entry.isSilent = false
		s.settleEvents()
	}
	knownissuetest.ExpectFailure(t, s.checkStatus(s.published[6], StatusAvailable))
}
