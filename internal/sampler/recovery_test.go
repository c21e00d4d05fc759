package sampler

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/upload"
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
	return s.callFromRelay(s.getEntryIndex(), blocks...)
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
			if test.held[index] == 0 {
				s.blocks.RemoveBlock(s.blocks.Find(b.hash))
			}
		}
		s.dropReplies(func(testCircuit, *testBlock) bool { return true }) // The node must not sample them again.
		for _, expected := range [][]int{test.expected, test.held} {
			if exitIndices, cellCounts := s.callForBlocks(blocks...); len(exitIndices) != retained.MaxCellCount || !slices.Equal(cellCounts, expected) {
				t.Errorf("%d uploads carried %v of the cells %v, expected %d with %v", len(exitIndices), cellCounts, test.held, retained.MaxCellCount, expected)
			}
			s.advanceClock(2 * upload.CallLifetime)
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
	if expected := upload.CalledBlockBurst / onion.MaxCalledBlockCount; answerCount != expected {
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
	s.advanceClock(upload.RepeatDelay)
	if repeated := s.callForCells(b); !slices.Equal(repeated, exitIndices) {
		t.Errorf("repeated uploads went to %v, expected %v", repeated, exitIndices)
	}
	s.advanceClock(upload.CallLifetime)
	if repeated := s.callForCells(b); len(repeated) != retained.MaxCellCount || slices.Equal(repeated, exitIndices) {
		t.Errorf("uploads of a later recovery went to %v, expected other exits than %v", repeated, exitIndices)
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
			relay.readyAt, relay.greetingDelay = s.clock.Add(startUpDuration), slowDialDuration
			relay.closeConnection()
			s.HandleDisconnect(s.clock, relayIndex)
		}
		if s.advanceClock(startUpDuration - time.Millisecond); s.connections.HasEntry() || s.connections.CountOpen() != 1 {
			t.Fatalf("hasEntry is %t with %d connections before relays are ready, expected false with 1", s.connections.HasEntry(), s.connections.CountOpen())
		}
		if s.advanceClock(maxRetryDelay); !s.connections.HasEntry() {
			t.Errorf("no entry %v after relays became ready", maxRetryDelay)
		}
	})
}

func TestRecoveryCallPostponesSpareKeysOfAStartingNode(t *testing.T) {
	s := newSimulation(t, 36)
	initialKeyCount := s.countCachedKeys()
	s.restartNode()
	s.callForBlocks(s.newBlock(100))
	if s.advanceClock(step.RepairDelay - time.Second); s.connections.IsBootstrapping() || s.countCachedKeys()-initialKeyCount > 0 {
		t.Fatalf("isBootstrapping is %t with %d spare keys, expected false with none", s.connections.IsBootstrapping(), s.countCachedKeys()-initialKeyCount)
	}
	if s.publishBlocks(13); s.countCachedKeys()-initialKeyCount == 0 {
		t.Error("no spare key after the recovery")
	}
}
