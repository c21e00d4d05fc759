package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

func TestEntryThatDropsSamplesAndAlternatesHintsIsReplaced(t *testing.T) {
	s := newSimulation(t, 6)
	entryIndex := s.primary.relayIndex
	s.dropReplies(func(c testCircuit, _ *testBlock) bool { return c.Entry == entryIndex })
	var heights []uint64
	for height := uint64(1); height <= 150 && s.primary.relayIndex == entryIndex; height++ {
		s.publishBlock(s.newBlock(height))
		s.claims = lightproto.Beacon{Head: height, VerifiedMask: 1<<height - 1}
		heights = append(heights[max(0, len(heights)+1-lightproto.HintedHeightCount):], height)
		for range 4 {
			s.deliverMessage(entryIndex, &lightproto.Hints{UnverifiedHeights: heights})
			s.deliverMessage(entryIndex, &lightproto.Hints{})
			s.advanceClock(time.Second)
		}
	}
	if s.head > 16 {
		t.Errorf("node kept its entry for %d blocks without a verdict, expected at most 16", s.head)
	}
}
