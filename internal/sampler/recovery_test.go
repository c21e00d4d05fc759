package sampler

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/square"
)

func newRecoveryCall(blocks ...*testBlock) *lightproto.RecoveryCall {
	call := &lightproto.RecoveryCall{}
	for _, b := range blocks {
		call.Blocks = append(call.Blocks, onion.NewCalledBlock(b.Header))
	}
	return call
}

// callForBlocks sends a recovery call and verifies the uploaded cells. It returns the exit of each upload and the number of cells of each block.
func (s *simulation) callForBlocks(blocks ...*testBlock) (exitIndices, cellCounts []int) {
	return s.callFromRelay(s.entry.relayIndex, blocks...)
}

func (s *simulation) callFromRelay(callerIndex int, blocks ...*testBlock) (exitIndices, cellCounts []int) {
	s.uplink, cellCounts = nil, make([]int, len(blocks))
	s.deliverMessage(callerIndex, newRecoveryCall(blocks...))
	s.settleEvents()
	newKeys := func(relayIndex int) *onion.KeyCache {
		return onion.NewKeyCache(s.Network, s.getRelayKey(relayIndex).Onion, 0)
	}
	for _, message := range s.uplink {
		upload, isUpload := message.(*lightproto.Upload)
		if !isUpload {
			continue
		}
		exitIndex, inner, err := newKeys(upload.MiddleIndex).OpenMiddleUpload(upload.Upload, callerIndex)
		s.requireNoError(err)
		cells, err := newKeys(exitIndex).OpenExitUpload(inner, upload.MiddleIndex)
		s.requireNoError(err)
		for slotIndex, encoded := range cells {
			if encoded != nil {
				index := slices.IndexFunc(blocks, func(b *testBlock) bool { return b.hash == upload.Blocks[slotIndex].HeaderHash })
				cell, err := square.DecodeProvenCell(blocks[index].cells.Geometry(), encoded)
				s.requireNoError(err)
				s.requireNoError(cell.Verify(blocks[index].Header.Commitment))
				cellCounts[index]++
			}
		}
		exitIndices = append(exitIndices, exitIndex)
	}
	return exitIndices, cellCounts
}

func (s *simulation) callForCells(b *testBlock) (exitIndices []int) {
	exitIndices, _ = s.callForBlocks(b)
	return exitIndices
}

func TestUploadsCarryWholeGroupsOfHeightsUntilTheCallIsRepeated(t *testing.T) {
	for _, test := range []struct{ held, expected []int }{ // Cell counts of the heights 1 to 12.
		{[]int{7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7}, []int{7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7}},
		{[]int{0, 7, 7, 7, 7, 7, 7, 7, 7, 0, 0, 0}, []int{0, 0, 0, 7, 7, 7, 7, 0, 0, 0, 0, 0}},
		{[]int{0, 0, 0, 7, 7, 0, 7, 7, 7, 7, 7, 0}, []int{0, 0, 0, 7, 7, 0, 7, 7, 7, 7, 7, 0}},
		{[]int{7, 7, 7, 7, 7, 0}, []int{7, 7, 7, 7, 7, 0}},
	} {
		s := newSteadySimulation(t, 21, 1)
		blocks := s.published[:len(test.held)]
		for index, b := range blocks {
			s.blocks[b.hash].storedCellCount = test.held[index]
		}
		for _, expected := range [][]int{test.expected, test.held} {
			if exitIndices, cellCounts := s.callForBlocks(blocks...); len(exitIndices) != retained.MaxCellCount || !slices.Equal(cellCounts, expected) {
				t.Errorf("%d uploads carried %v of the cells %v, expected %d with %v", len(exitIndices), cellCounts, test.held, retained.MaxCellCount, expected)
			}
			s.advanceClock(2 * recoveryCallLifetime)
		}
	}
}

func TestEntryCannotInflateUploadsWithUnknownBlocks(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	blocks, answerCount := slices.Repeat([]*testBlock{s.newBlock(100)}, onion.MaxCalledBlockCount), 0
	for _, blocks[0] = range s.published {
		if exitIndices, _ := s.callForBlocks(blocks...); len(exitIndices) > 0 {
			answerCount++
		}
	}
	if expected := calledBlockBurst / onion.MaxCalledBlockCount; answerCount != expected {
		t.Errorf("%d of %d calls were answered, expected %d", answerCount, len(s.published), expected)
	}
}

func TestCellsOfAnUnknownBlockAreOfferedAndUploadedAfterARestart(t *testing.T) {
	s := newSimulation(t, 12)
	s.dropReplies(func(c testCircuit, _ *testBlock) bool { return c.Class%3 != 0 })
	b := s.publishBlock(s.newBlock(1))
	s.advanceClock(2 * reportDelay)
	s.published = nil
	s.restartNode()
	if offer, isOffer := s.uplink[0].(*lightproto.Offer); !isOffer || offer.Header != b.Header {
		t.Fatalf("uplink = %v, expected an offer", s.uplink)
	}
	exitIndices := s.callForCells(b)
	if repeated := s.callForCells(b); len(exitIndices) != retained.MaxCellCount || len(repeated) != 0 {
		t.Fatalf("two calls gave uploads to %v and %v, expected %d and none", exitIndices, repeated, retained.MaxCellCount)
	}
	s.advanceClock(uploadRepeatDelay)
	if repeated := s.callForCells(b); !slices.Equal(repeated, exitIndices) {
		t.Errorf("repeated uploads went to %v, expected %v", repeated, exitIndices)
	}
	s.advanceClock(recoveryCallLifetime)
	if repeated := s.callForCells(b); len(repeated) != retained.MaxCellCount || slices.Equal(repeated, exitIndices) {
		t.Errorf("uploads of a later recovery went to %v, expected other exits than %v", repeated, exitIndices)
	}
}

func TestUploadsAvoidContactsAndShareExitsAsOftenAsIndependentDraws(t *testing.T) {
	const relayCount, trialCount = 20, 20_000
	s := newSimulation(t, relayCount)
	var avoided []int
	for _, c := range s.connections {
		avoided = append(avoided, c.relayIndex)
	}
	sharedCount := 0
	for range trialCount {
		paths := s.chooseUploadPaths(s.Random, s.entry.relayIndex, nil, retained.MaxCellCount)
		for _, path := range paths {
			if slices.Contains(avoided, path.Exit) || path.Middle == path.Entry || path.Middle == path.Exit {
				t.Fatalf("path %+v, expected distinct relays and an exit outside %v", path, avoided)
			}
		}
		if paths[0].Exit == paths[len(paths)-1].Exit {
			sharedCount++
		}
	}
	if rate := float64(sharedCount) / trialCount; math.Abs(rate-1.0/relayCount) > 0.008 {
		t.Errorf("two cells share an exit with probability %.4f, expected 1/%d", rate, relayCount)
	}
}

func TestUploadsComeFirstAfterAllServersLostTheirBlocks(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	s.killRelays(selectAll)
	s.configureRelays(selectAll, func(relay *testRelay) { *relay = testRelay{greetingDelay: overloadedDialExcess} })
	lost := s.published[11]
	s.published = nil
	getWork := s.measureWork()
	s.advanceClock(8 * time.Second)
	uploadCount := len(s.callForCells(lost))
	if dialCount, circuitCount := getWork(); dialCount != 1 || circuitCount != 0 || uploadCount != retained.MaxCellCount {
		t.Errorf("%d dials, %d circuits and %d uploads, expected one dial and only uploads", dialCount, circuitCount, uploadCount)
	}
	s.requireStatus(s.publishBlock(s.newBlock(13)), StatusAvailable)
	s.advanceClock(time.Minute)
	if count := s.GetProgress().Connections; count != s.targetCount {
		t.Errorf("%d connections a minute later, expected %d", count, s.targetCount)
	}
}

// A node that subscribes late misses the exits' first release, which shrinks the anonymity set of the other nodes.
func TestRefusedNodeSubscribesWhenItsRetryDelayEndsAfterATotalOutage(t *testing.T) {
	runWithSeeds(t, 4, nil, func(t *testing.T, seed byte) {
		const startUpDuration, maxRetryDelay = 4 * time.Second, 1250 * time.Millisecond
		s := newSeededSimulation(t, 12, seed)
		s.publishBlocks(1)
		s.published = nil
		for relayIndex, relay := range s.relays {
			relay.readyAt, relay.greetingDelay = s.clock.Add(startUpDuration), overloadedDialExcess
			relay.closeConnection()
			s.HandleDisconnect(s.clock, relayIndex)
		}
		if s.advanceClock(startUpDuration - time.Millisecond); s.hasEntry() || s.countOpenConnections() != 1 {
			t.Fatalf("hasEntry is %t with %d connections before relays are ready, expected false with 1", s.hasEntry(), s.countOpenConnections())
		}
		if s.advanceClock(maxRetryDelay); !s.hasEntry() {
			t.Errorf("no entry %v after relays became ready", maxRetryDelay)
		}
	})
}

func TestRecoveryCallPostponesSpareKeysOfAStartingNode(t *testing.T) {
	s := newSimulation(t, 36)
	s.restartNode()
	s.callForBlocks(s.newBlock(100))
	if s.advanceClock(repairDelay - time.Second); s.isBootstrapping || len(s.exitKeys) > 0 {
		t.Fatalf("isBootstrapping is %t with %d spare keys, expected false with none", s.isBootstrapping, len(s.exitKeys))
	}
	if s.publishBlocks(4); len(s.exitKeys) == 0 {
		t.Error("no spare key after the recovery")
	}
}
