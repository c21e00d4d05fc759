package sampler

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/circuits"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
)

// delayRelays makes all relays announce new blocks without delivering them.
func (s *simulation) delayRelays() {
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isLate = true })
}

// endDelay makes all relays deliver the blocks that they owe.
func (s *simulation) endDelay() {
	s.configureRelays(selectAll, func(relay *testRelay) { relay.isLate = false })
	for _, b := range s.published {
		if s.GetHeaderVerdict(b.hash).Status == StatusUnknown {
			s.deliverReplies(s.getEntryIndex(), b, s.listCircuits()...)
		}
	}
	s.settleEvents()
}

func TestWritesPerBlockDoNotDependOnLateness(t *testing.T) {
	const blockCount, maxWritesPerBlock = 60, 1.1
	// Each function publishes four blocks in 16 s.
	for name, publish := range map[string]func(*simulation){
		"regular": func(s *simulation) { s.publishBlocks(4) },
		"irregular": func(s *simulation) {
			for _, seconds := range []time.Duration{2, 7, 1, 6} {
				s.publishBlock(s.newBlock(s.getNextHeight()))
				s.advanceClock(seconds * time.Second)
			}
		},
		"late": func(s *simulation) {
			s.delayRelays()
			s.publishBlocks(4)
			s.endDelay()
		},
		"every other block withheld": func(s *simulation) {
			for range 2 {
				withheld := s.publishBlock(s.newUncertifiedBlock(s.getNextHeight()))
				s.skippedHeights = append(s.skippedHeights, withheld.Header.Height)
				s.advanceClock(blockInterval)
				s.publishBlocks(1)
			}
		},
		"every other block withheld with a storage certificate": func(s *simulation) {
			for range 2 { // No relay reports these heights unused.
				s.publishBlock(s.newUncertifiedBlock(s.getNextHeight()))
				s.advanceClock(blockInterval)
				s.publishBlocks(1)
			}
		},
		"withheld": func(s *simulation) {
			for range 4 {
				s.publishBlock(s.newUncertifiedBlock(s.getNextHeight()))
				s.advanceClock(blockInterval)
			}
		},
	} {
		for _, relayCount := range []int{6, 64} {
			s := newSteadySimulation(t, relayCount, 1)
			entryIndex, initialWriteCount, getWork := s.getEntryIndex(), s.writeCount, s.measureWork()
			for range blockCount / 4 {
				publish(s)
			}
			dialCount, _ := getWork()
			writesPerBlock := float64(s.writeCount-initialWriteCount) / blockCount
			t.Logf("%s, %d relays: %.2f writes per block", name, relayCount, writesPerBlock)
			if writesPerBlock > maxWritesPerBlock || dialCount > 0 || s.getEntryIndex() != entryIndex {
				t.Errorf("%s, %d relays: %d dials and entry %d, expected none, entry %d and at most %v writes", name, relayCount, dialCount, s.getEntryIndex(), entryIndex, maxWritesPerBlock)
			}
		}
	}
}

func TestKeepalivesReachEveryConnectionInTime(t *testing.T) {
	s := newSimulation(t, 64)
	for _, gapSeconds := range slices.Repeat([]int{4, 4, 4, 90, 2, 30, 4, 61, 4}, 3) {
		s.publishBlock(s.newBlock(s.getNextHeight()))
		for range gapSeconds {
			s.advanceClock(time.Second)
			for _, c := range s.connections.List() {
				if idleDuration := s.clock.Sub(c.StatusAt); idleDuration > lightproto.KeepaliveInterval {
					t.Fatalf("relay %d was not polled for %v", c.RelayIndex, idleDuration)
				}
			}
		}
	}
}

func TestOnlyKeepalivesAreSentWhileNoBlockExists(t *testing.T) {
	const keepaliveCount = 5
	s := newSteadySimulation(t, 64, 1)
	s.advanceClock(3 * lightproto.KeepaliveInterval)
	getWork, initialWriteCount := s.measureWork(), s.writeCount
	s.advanceClock(keepaliveCount * lightproto.KeepaliveInterval)
	dialCount, circuitCount := getWork()
	if writeCount := s.writeCount - initialWriteCount; dialCount+circuitCount > 0 || writeCount > keepaliveCount*connections.MaxCount+1 {
		t.Errorf("%d dials, %d circuits and %d writes, expected only %d keepalives", dialCount, circuitCount, writeCount, keepaliveCount*connections.MaxCount)
	}
}

func TestRenewalsTravelTogetherAndBeforeTheirBatch(t *testing.T) {
	runWithSeeds(t, 4, nil, func(t *testing.T, seed byte) {
		const blockCount = 72
		s, batchCount := newSteadySimulation(t, 21, seed), 0
		for range blockCount {
			openedCount, head := len(s.opened), s.getNextHeight()
			s.publishBlocks(1)
			batchCount += step.EncodePenalties(len(s.opened) > openedCount)
			for _, c := range s.opened[openedCount:] {
				if lead := c.Heights.First - head; lead < 8 || c.Heights.Len() != onion.SpanLength {
					t.Errorf("a renewal at height %d covers %v", head, c.Heights)
				}
			}
		}
		if batchCount > blockCount/12+1 {
			t.Errorf("renewals after %d of %d blocks, expected one in 12", batchCount, blockCount)
		}
	})
}

func TestShortSessionCostsRelaysNoSpareKeyAndFewWrites(t *testing.T) {
	s := newSteadySimulation(t, 64, 1)
	clear(s.store)
	initialKeyCount, initialWriteCount, getWork := s.countCachedKeys(), s.writeCount, s.measureWork()
	s.restartNode()
	blockCount := int(circuits.SpareKeyDelay / blockInterval)
	s.publishBlocks(blockCount)
	dialCount, circuitCount := getWork()
	keyCount, writeCount := s.countCachedKeys()-initialKeyCount, s.writeCount-initialWriteCount
	t.Logf("%d dials, %d circuits, %d spare keys and %d writes in %d blocks", dialCount, circuitCount, keyCount, writeCount, blockCount)
	if dialCount != connections.MaxCount || keyCount != 0 || writeCount > blockCount+10 {
		t.Errorf("expected %d dials, no spare key and at most %d writes", connections.MaxCount, blockCount+10)
	}
	if s.publishBlocks(75); s.countCachedKeys()-initialKeyCount < 4*onion.ClassCount {
		t.Errorf("%d spare keys 5 minutes later, expected %d", s.countCachedKeys()-initialKeyCount, 4*onion.ClassCount)
	}
}

func TestNodesThatStartTogetherSpreadTheirRenewals(t *testing.T) {
	const nodeCount, blockCount = 24, 16
	network, keys := newTestNetwork(t, 6)
	var blocks []*testBlock
	var circuitCounts [blockCount]int
	for seed := range byte(nodeCount) {
		s := newSimulationOn(t, network, keys, seed)
		for index := range circuitCounts {
			getWork := s.measureWork()
			if len(blocks) == index {
				blocks = append(blocks, s.newBlock(s.getNextHeight()))
			}
			s.publishBlock(blocks[index])
			s.advanceClock(blockInterval)
			_, circuitCount := getWork()
			circuitCounts[index] += circuitCount
		}
	}
	// The mean is a quarter of a circuit per node and block.
	if slices.Max(circuitCounts[:]) > 5*nodeCount/6 {
		t.Errorf("%d nodes opened %v circuits after each block, expected at most %d", nodeCount, circuitCounts, 5*nodeCount/6)
	}
}

func TestFailoverAvoidsSlowRelaysDespiteItsSpareKeys(t *testing.T) {
	const relayCount, nodeCount = 36, 20
	network, keys := newTestNetwork(t, relayCount)
	isSlow := func(relayIndex int) bool { return relayIndex%6 == 0 }
	weights, hopCount, slowCount := make([]uint8, relayCount), 0, 0
	for relayIndex := range weights {
		weights[relayIndex] = lightproto.FullWeight - uint8(12*step.EncodePenalties(isSlow(relayIndex)))
	}
	for seed := range byte(nodeCount) {
		s := newSimulationOn(t, network, keys, seed)
		s.weights, s.opened = weights, nil
		s.deliverMessage(s.getEntryIndex(), s.newHints())
		s.disconnectEntry()
		for _, c := range s.opened {
			hopCount, slowCount = hopCount+2, slowCount+step.CountElements([]int{c.Middle, c.Exit}, isSlow)
		}
	}
	// Without weights a sixth of the hops are slow, and with exact ones a 21st.
	t.Logf("%d of %d hops are slow", slowCount, hopCount)
	if hopCount == 0 || slowCount > hopCount/10 {
		t.Errorf("%d of %d hops are slow, expected at most a tenth", slowCount, hopCount)
	}
}
