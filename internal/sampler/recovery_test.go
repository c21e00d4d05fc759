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

// callForCells sends a recovery call, verifies the uploaded cells and returns their exits.
func (s *simulation) callForCells(b *testBlock) (exitIndices []int) {
	s.uplink = nil
	s.deliverMessage(s.entry.relayIndex, &lightproto.RecoveryCall{HeaderHash: b.hash})
	s.settleEvents()
	for _, message := range s.uplink {
		upload := message.(*lightproto.Upload)
		received := []onion.ReceivedUpload{{Upload: upload.Upload, PreviousHop: s.entry.relayIndex}}
		forward := onion.OpenMiddleUploads(s.Network, s.getRelayKey(upload.MiddleIndex), received)[0]
		s.requireNoError(forward.Err)
		received[0].Layer, received[0].PreviousHop = forward.Content, upload.MiddleIndex
		cell, err := square.DecodeProvenCell(b.cells.Geometry(), onion.OpenExitUploads(s.getRelayKey(forward.ExitIndex), received)[0].Content)
		s.requireNoError(err)
		s.requireNoError(cell.Verify(b.Header.Commitment))
		exitIndices = append(exitIndices, forward.ExitIndex)
	}
	return exitIndices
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
		paths := s.chooseUploadPaths(&recoveryCall{}, retained.MaxCellCount)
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
	s.configureRelays(selectAll, func(relay *testRelay) { *relay = testRelay{} })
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
