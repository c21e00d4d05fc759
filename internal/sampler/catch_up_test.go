package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/store"
)

func TestInterruptedCatchUpOutlastsTheRetention(t *testing.T) {
	const head = 150
	s := newSimulation(t, 6)
	s.publishBlocks(1)
	for height := uint64(2); height <= head; height++ {
		s.published = append(s.published, s.newBlock(height))
	}
	s.dropReplies(func(_ testCircuit, b *testBlock) bool { return b.Header.Height < head })
	s.restartNode()
	s.requireStatus(s.published[head-1], StatusAvailable)

	s.performActions(s.Suspend())
	s.clock, s.timers = s.clock.Add(2*testRetention), nil
	s.serveSamples = serveHonestly
	s.advanceClock(20 * time.Second)
	availableHeights := map[uint64]bool{}
	for _, verdict := range s.verdicts {
		if verdict.Status == StatusAvailable {
			availableHeights[verdict.Height] = true
		}
	}
	if len(availableHeights) != head {
		t.Errorf("%d of %d heights became available; progress = %+v", len(availableHeights), head, s.GetProgress())
	}
	if s.advanceClock(2 * testRetention); len(s.blocks.List()) > 0 {
		t.Errorf("%d blocks remain after the catch-up and the retention", len(s.blocks.List()))
	}
}

func TestHeightWithoutAVerdictDoesNotStopPruning(t *testing.T) {
	s := newGapSimulation(t)
	s.restartNode()
	s.advanceClock(testRetention + 2*store.MaxPruneInterval)
	if s.requireProgress(5, 1, 0); len(s.blocks.List()) > 0 {
		t.Errorf("%d blocks remain after the retention", len(s.blocks.List()))
	}
}

// Relays announce no certificate far below the head unless they are asked.
func TestNodeFindsALateCertificateAtAnUnusedHeight(t *testing.T) {
	s := newGapSimulation(t)
	s.skippedHeights = []uint64{2}
	s.publishBlocks(header.HeightWindow + 2)
	s.requireProgress(3, s.blocks.Head(), 0)
	s.skippedHeights = nil
	s.published = append(s.published, s.newBlock(2))
	s.publishBlocks(7)
	s.requireProgress(1, s.blocks.Head(), 0)
}

func TestCatchUpOutlastsSilentRelays(t *testing.T) {
	const head = 150
	s := newSimulation(t, 6)
	s.publishBlocks(1)
	for height := uint64(2); height <= head; height++ {
		s.published = append(s.published, s.newBlock(height))
	}
	s.dropReplies(func(_ testCircuit, b *testBlock) bool { return b.Header.Height < head })
	s.restartNode()
	s.requireStatus(s.published[head-1], StatusAvailable)

	s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = true })
	s.advanceClock(testRetention + 2*step.OldBlockTimeout)
	if progress := s.GetProgress(); progress.Connected || progress.FirstHeight > 2 {
		t.Fatalf("progress = %+v, expected a node that is not connected and still follows height 2", progress)
	}
	s.serveSamples = serveHonestly
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = false })
	s.advanceClock(10 * time.Minute)
	availableHeights := map[uint64]bool{}
	for _, verdict := range s.verdicts {
		availableHeights[verdict.Height] = availableHeights[verdict.Height] || verdict.Status == StatusAvailable
	}
	for height := uint64(1); height <= head; height++ {
		if !availableHeights[height] {
			t.Fatalf("height %d did not become available; progress = %+v", height, s.GetProgress())
		}
	}
}
