package sampler

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/verdict"
	"github.com/baltra/dasnet/internal/square"
)

func TestSteadyStateCostsOnlyKeepalivesAndOneCircuitPerFourBlocks(t *testing.T) {
	for _, relayCount := range []int{6, 64} {
		s := newSteadySimulation(t, relayCount, 1)
		getWork, initialPollCount := s.measureWork(), s.pollCount
		s.publishBlocks(64)
		circuitCount := step.CountElements(s.opened, func(c testCircuit) bool { return c.Heights.First > 12 && c.Heights.First <= 76 })
		s.requireAvailableThrough(76)
		dialCount, _ := getWork()
		if pollCount := s.pollCount - initialPollCount; dialCount != 0 || circuitCount != 16 || pollCount > 64 {
			t.Errorf("%d relays: %d dials, %d circuits and %d polls, expected 0, 16 and at most one per block", relayCount, dialCount, circuitCount, pollCount)
		}
	}
}

func TestOneBadSampleKeepsTheVerdictUnknown(t *testing.T) {
	for name, forge := range map[string]func(s *simulation, cell onion.Cell, b *testBlock) []byte{
		"absent": func(*simulation, onion.Cell, *testBlock) []byte { return nil },
		"another cell": func(_ *simulation, cell onion.Cell, b *testBlock) []byte {
			return b.cells.AppendSample(nil, cell.ShardIndex, cell.CellIndex^1)
		},
		"another shard": func(_ *simulation, cell onion.Cell, b *testBlock) []byte {
			return b.cells.AppendSample(nil, cell.ShardIndex+onion.ClassCount, cell.CellIndex)
		},
		"another header": func(s *simulation, cell onion.Cell, _ *testBlock) []byte {
			return s.newUncertifiedBlock(1).cells.AppendSample(nil, cell.ShardIndex, cell.CellIndex)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 6)
			s.serveSamples = func(c testCircuit, b *testBlock) []byte {
				samples, sampleSize := serveHonestly(c, b), b.cells.Geometry().SampleSize()
				if cell := c.listCells(b)[2]; cell.ShardIndex == 20 {
					sample := samples[2*sampleSize:][:sampleSize]
					clear(sample)
					copy(sample, forge(s, cell, b))
				}
				return samples
			}
			b := s.publishBlock(s.newBlock(1))
			s.advanceClock(time.Minute)
			s.requireStatus(b, StatusUnknown)
			if len(s.verdicts) != 1 || s.verdicts[0].Reason != reasonIncomplete {
				t.Errorf("reported verdicts = %+v, expected one with reason %q", s.verdicts, reasonIncomplete)
			}
			s.serveSamples = serveHonestly
			s.advanceClock(time.Minute)
			s.requireStatus(b, StatusAvailable)
		})
	}
}

func TestSamplesWithoutACertificateAreUnknown(t *testing.T) {
	s := newSimulation(t, 6)
	b, other := s.newBlock(1), s.newBlock(1)
	certificate := b.Certificate
	b.Certificate = nil
	s.requireStatus(s.publishBlock(b), StatusUnknown)
	s.deliverMessage(s.getEntryIndex(), &lightproto.Announcement{Header: b.Header, ShardRoots: b.ShardRoots, Certificate: other.Certificate})
	s.advanceClock(time.Second)
	s.requireStatus(b, StatusUnknown)
	s.deliverMessage(s.getEntryIndex(), &lightproto.Announcement{Header: b.Header, ShardRoots: b.ShardRoots, Certificate: certificate})
	s.requireStatus(b, StatusAvailable)
}

func TestAlteredAnnouncementEndsTheConnection(t *testing.T) {
	for name, alter := range map[string]func(*lightproto.Announcement){
		"signature":   func(a *lightproto.Announcement) { a.Header.Signature[0] ^= 1 },
		"height":      func(a *lightproto.Announcement) { a.Header.Height++ },
		"shard root":  func(a *lightproto.Announcement) { a.ShardRoots[3][0] ^= 1 },
		"certificate": func(a *lightproto.Announcement) { a.Certificate[len(a.Certificate)-1] ^= 1 },
	} {
		s := newSimulation(t, 6)
		b := s.newBlock(1)
		alter(&b.Announcement)
		if s.deliverMessage(s.getEntryIndex(), &b.Announcement); s.connections.HasEntry() || len(s.blocks.List()) != 0 {
			t.Errorf("altered %s: node is connected or knows %d blocks", name, len(s.blocks.List()))
		}
	}
}

func TestFewerThanHalfOfTheRelaysCannotMakeABlockAvailable(t *testing.T) {
	for _, relayCount := range []int{6, 13, 64} {
		s := newSimulation(t, relayCount)
		b := s.newUncertifiedBlock(1)
		b.Certificate = headertest.CertifyWithRelays(t, s.Network, s.keys, b.hash, (relayCount+1)/2-1)
		s.publishBlock(b)
		s.advanceClock(time.Minute)
		s.requireStatus(b, StatusUnknown)
		b.Certificate = headertest.CertifyWithRelays(t, s.Network, s.keys, b.hash, (relayCount+1)/2)
		s.advanceClock(time.Minute)
		s.requireStatus(b, StatusAvailable)
	}
}

func (s *simulation) newFraud(height uint64) (*testBlock, *lightproto.Fraud) {
	geometry, cells, err := square.ExtendCells(make([]byte, 1024))
	s.requireNoError(err)
	cells[len(cells)-1] ^= 1
	b := s.signSquare(height, square.CommitCells(geometry, cells))
	decoder, err := square.NewDecoder(b.Header.Commitment)
	s.requireNoError(err)
	s.requireNoError(decoder.SetRootList(b.cells.RootList()))
	for rowIndex := range geometry.K {
		s.requireNoError(decoder.AddHalfRow(b.cells.HalfRow(rowIndex)))
	}
	_, err = decoder.Decode()
	fraud, isFraud := errors.AsType[*square.FraudError](err)
	if !isFraud {
		s.t.Fatalf("Decode = %v, expected a fraud proof", err)
	}
	return b, &lightproto.Fraud{Header: b.Header, Proof: fraud.Proof}
}

func TestOnlyAValidFraudProofRejects(t *testing.T) {
	s := newSimulation(t, 6)
	misencoded, fraud := s.newFraud(1)
	s.deliverFraud(s.getEntryIndex(), fraud)
	s.requireStatus(misencoded, StatusRejected)
	honest := s.publishBlock(s.newBlock(2))
	s.deliverFraud(s.getEntryIndex(), &lightproto.Fraud{Header: honest.Header, Proof: fraud.Proof})
	s.requireStatus(honest, StatusAvailable)
	s.restartNode()
	s.requireStatus(misencoded, StatusRejected)
	if progress := s.GetProgress(); progress.AvailableThrough != 0 {
		t.Errorf("progress = %+v, expected available_through 0 behind a rejected height", progress)
	}
}

func TestHeightKeepsItsFirstAvailableHeader(t *testing.T) {
	s := newSimulation(t, 6)
	first := s.publishBlock(s.newBlock(1))
	for range 3 {
		s.requireStatus(s.publishBlock(s.newBlock(1)), StatusAvailable)
		if s.restartNode(); s.GetVerdict(1).HeaderHash != first.hash {
			t.Fatalf("verdict = %+v, expected header %v", s.GetVerdict(1), first.hash)
		}
	}
}

func TestHeaderFloodAndHugeHeightsAreBounded(t *testing.T) {
	s := newSimulation(t, 6)
	first := s.publishBlock(s.newBlock(1))
	cells := first.cells
	for index := range 1200 {
		b := s.signSquare(uint64(2+index%60), cells)
		b.Header.Commitment.ColumnRoot[0] += byte(1 + index/60)
		b.Header = header.Sign(s.Network, s.getProducerKey(), b.Header.Height, b.Header.Commitment)
		s.deliverMessage(s.getEntryIndex(), &b.Announcement)
	}
	s.deliverMessage(s.getEntryIndex(), &s.newUncertifiedBlock(header.MaxHeight).Announcement)
	if s.settleEvents(); len(s.blocks.List()) > 1+header.HeightWindow*verdict.MaxHeadersPerHeight || s.blocks.Head() != 1 {
		t.Fatalf("node holds %d blocks with head %d", len(s.blocks.List()), s.blocks.Head())
	}
	s.requireStatus(first, StatusAvailable)
	s.requireStatus(s.publishBlock(s.newBlock(2)), StatusAvailable)
}

func TestStatusTextRoundTrips(t *testing.T) {
	for _, expected := range []Status{StatusUnknown, StatusAvailable, StatusRejected} {
		var decoded Status
		text, _ := expected.MarshalText()
		if err := decoded.UnmarshalText(text); err != nil || decoded != expected || decoded.UnmarshalText(slices.Concat(text, text)) == nil {
			t.Errorf("%q decoded to %v, %v", text, decoded, err)
		}
	}
}

func TestCertifiedHeadersOfAHeightAreBounded(t *testing.T) {
	s := newSimulation(t, 6)
	for range verdict.MaxCertifiedPerHeight {
		s.requireStatus(s.publishBlock(s.newBlock(1)), StatusAvailable)
	}
	s.requireStatus(s.publishBlock(s.newBlock(1)), StatusUnknown)
	s.requireStatus(s.publishBlock(s.newBlock(2)), StatusAvailable)
}

func TestCircuitsCoverTheHeightAfterRejectedBlocks(t *testing.T) {
	const rejectedCount = 2 * onion.SpanLength
	s := newSimulation(t, 6)
	for height := range uint64(rejectedCount) {
		_, fraud := s.newFraud(height + 1)
		s.deliverFraud(s.getEntryIndex(), fraud)
		s.advanceClock(4 * time.Second)
	}
	for class := range onion.Class(onion.ClassCount) {
		if count := len(s.listOpened(class, rejectedCount+1)); count != 1 {
			t.Errorf("class %d has %d circuits for the next height, expected 1", class, count)
		}
	}
}

func TestRejectionUnderAForgedHeaderRejectsNothing(t *testing.T) {
	s := newSimulation(t, 6)
	forged, standbyIndex := s.newUncertifiedBlock(1), s.connections.List()[1].RelayIndex
	forged.Header.Signature[0] ^= 1
	forged.hash = forged.Header.Hash()
	s.deliverMessage(standbyIndex, s.newRejection(forged))
	if s.requireStatus(forged, StatusUnknown); !s.connections.IsForger(standbyIndex) {
		t.Error("the sender is not marked as a forger")
	}
}
