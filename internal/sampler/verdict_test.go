package sampler

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/square"
)

func TestSteadyStateRenewsOneCircuitPerBlock(t *testing.T) {
	for _, relayCount := range []int{6, 40, 64} {
		s := newSimulation(t, relayCount)
		initialCount := len(s.opened)
		for height := uint64(1); height <= 40; height++ {
			s.requireStatus(s.publishBlock(s.newBlock(height)), StatusAvailable)
			s.advanceClock(2 * time.Second)
		}
		if count := len(s.opened) - initialCount; count != 40 || s.dialCount != 1 || s.GetProgress().AvailableThrough != 40 {
			t.Errorf("%d relays: %d renewals, %d dials, progress %+v, expected 40, 1 and 40 available", relayCount, count, s.dialCount, s.GetProgress())
		}
	}
}

func TestOneBadSampleKeepsTheVerdictUnknown(t *testing.T) {
	for name, forge := range map[string]func(s *simulation, c testCircuit, b *testBlock) []byte{
		"absent": func(*simulation, testCircuit, *testBlock) []byte { return nil },
		"another cell": func(_ *simulation, c testCircuit, b *testBlock) []byte {
			return b.cells.AppendSample(nil, c.ShardIndex, c.getCellIndex(b)^1)
		},
		"another shard": func(_ *simulation, c testCircuit, b *testBlock) []byte {
			return b.cells.AppendSample(nil, c.ShardIndex+1, c.getCellIndex(b))
		},
		"another header": func(s *simulation, c testCircuit, b *testBlock) []byte {
			return s.newUncertifiedBlock(1).cells.AppendSample(nil, c.ShardIndex, c.getCellIndex(b))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 6)
			s.serveSample = func(c testCircuit, b *testBlock) []byte {
				if c.ShardIndex == 20 {
					return forge(s, c, b)
				}
				return serveHonestly(c, b)
			}
			b := s.publishBlock(s.newBlock(1))
			s.advanceClock(time.Minute)
			s.requireStatus(b, StatusUnknown)
			if len(s.verdicts) != 1 || s.verdicts[0].Reason != reasonIncomplete {
				t.Errorf("reported verdicts = %+v, expected one with reason %q", s.verdicts, reasonIncomplete)
			}
			s.serveSample = serveHonestly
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
	s.deliverMessage(s.primary.relayIndex, &lightproto.Certificate{HeaderHash: b.hash, Certificate: other.Certificate})
	s.advanceClock(time.Second)
	s.requireStatus(b, StatusUnknown)
	s.deliverMessage(s.primary.relayIndex, &lightproto.Certificate{HeaderHash: b.hash, Certificate: certificate})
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
		if s.deliverMessage(s.primary.relayIndex, &b.Announcement); s.primary != nil || len(s.blocks) != 0 {
			t.Errorf("altered %s: node is connected or knows %d blocks", name, len(s.blocks))
		}
	}
}

func TestFewerThanHalfOfTheRelaysCannotMakeABlockAvailable(t *testing.T) {
	for _, relayCount := range []int{6, 13, 64} {
		s := newSimulation(t, relayCount)
		colluderCount := s.Network.RequiredExitCount() - 1
		s.serveSample = func(c testCircuit, b *testBlock) []byte {
			if c.Exit >= colluderCount {
				return nil
			}
			return serveHonestly(c, b)
		}
		for relayIndex := colluderCount; relayIndex < relayCount; relayIndex++ {
			s.hints = append(s.hints, relayIndex)
		}
		s.restartNode()
		b := s.publishBlock(s.newBlock(1))
		s.advanceClock(3 * time.Minute)
		s.requireStatus(b, StatusUnknown)
		if exits := s.blocks[b.hash].distinctExits; len(exits) < colluderCount*2/3 {
			t.Errorf("%d relays: only exits %v answered, so the attack was not exercised", relayCount, exits)
		}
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
	s.deliverMessage(s.primary.relayIndex, fraud)
	s.requireStatus(misencoded, StatusRejected)
	honest := s.publishBlock(s.newBlock(2))
	s.deliverMessage(s.primary.relayIndex, &lightproto.Fraud{Header: honest.Header, Proof: fraud.Proof})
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
		s.deliverMessage(s.primary.relayIndex, &b.Announcement)
	}
	s.deliverMessage(s.primary.relayIndex, &s.newBlock(header.MaxHeight).Announcement)
	if s.settleEvents(); len(s.blocks) > 1+header.HeightWindow*maxHeadersPerHeight || s.head != 1 {
		t.Fatalf("node holds %d blocks with head %d", len(s.blocks), s.head)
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
	for range maxCertifiedPerHeight {
		s.requireStatus(s.publishBlock(s.newBlock(1)), StatusAvailable)
	}
	s.requireStatus(s.publishBlock(s.newBlock(1)), StatusUnknown)
	s.requireStatus(s.publishBlock(s.newBlock(2)), StatusAvailable)
}

func TestCircuitsCoverTheHeightAfterRejectedBlocks(t *testing.T) {
	const rejectedCount = 2 * subscriptionLookahead
	s := newSimulation(t, 6)
	for height := range uint64(rejectedCount) {
		_, fraud := s.newFraud(height + 1)
		s.deliverMessage(s.primary.relayIndex, fraud)
		s.advanceClock(4 * time.Second)
	}
	for shardIndex := range square.ShardCount {
		if count := len(s.listOpened(shardIndex, rejectedCount+1)); count != 1 {
			t.Errorf("shard %d has %d circuits for the next height, expected 1", shardIndex, count)
		}
	}
}
