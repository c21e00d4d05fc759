package sampler

import (
	"bytes"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/backlog"
	"github.com/baltra/dasnet/internal/sampler/store"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

func TestCatchUpGoesFromNewestToOldest(t *testing.T) {
	const head = 200
	s := newSimulation(t, 64)
	s.publishBlock(s.newBlock(1))
	for height := uint64(2); height <= head; height++ {
		s.published = append(s.published, s.newBlock(height))
	}
	s.verdicts, s.clock = nil, s.clock.Add(head*time.Second)
	s.restartNode()
	s.advanceClock(10 * time.Second)
	if progress := s.GetProgress(); progress.AvailableThrough != head || progress.Backlog != 0 {
		t.Fatalf("progress = %+v, expected all %d heights available", progress, head)
	}
	if first, last := s.verdicts[0].Height, s.verdicts[len(s.verdicts)-1].Height; first < head-verdict.RecentHeightCount || last > head-backlog.MaxActiveHeightCount {
		t.Errorf("verdicts run from height %d to %d, expected newest first", first, last)
	}
}

func TestStateStaysWithinTheRetentionWindow(t *testing.T) {
	s := newSimulation(t, 6)
	s.Retention = 20 * time.Second
	s.restartNode()
	for height := uint64(1); height <= 100; height++ {
		s.publishBlock(s.newBlock(height))
		s.advanceClock(time.Second)
	}
	for name, count := range map[string]int{"keys besides the incarnations": len(s.store) - 1, "blocks": len(s.blocks.List())} {
		if count < 20 || count > 24 {
			t.Errorf("%d %s, expected those of about 20 blocks", count, name)
		}
	}
	if len(s.listCircuits()) > 2*onion.ClassCount || s.GetVerdict(50).Reason != ReasonTooOld {
		t.Errorf("%d circuits, pruned verdict %+v", len(s.listCircuits()), s.GetVerdict(50))
	}
	if s.restartNode(); s.GetProgress().AvailableThrough != 100 || len(s.verdicts) != 100 {
		t.Errorf("after a restart: progress %+v and %d verdicts, expected nothing to be sampled again", s.GetProgress(), len(s.verdicts))
	}
}

func TestDamagedRecordIsSampledAgain(t *testing.T) {
	s := newSimulation(t, 6)
	b := s.publishBlock(s.newBlock(1))
	s.publishBlock(s.newBlock(2))
	s.store[store.GetBlockKey(b.hash)] = s.store[store.GetBlockKey(b.hash)][:100]
	if s.restartNode(); len(s.verdicts) != 3 {
		t.Errorf("verdicts = %+v, expected height 1 twice", s.verdicts)
	}
	s.requireStatus(b, StatusAvailable)
}

func TestBitFlipInTheStoreChangesNoVerdict(t *testing.T) {
	s := newSimulation(t, 6)
	s.dropReplies(func(_ testCircuit, b *testBlock) bool { return b.Header.Height == 2 })
	s.publishBlock(s.newBlock(1))
	withheld := s.publishBlock(s.newBlock(2))
	s.advanceClock(2 * reportDelay)
	s.killRelays(selectAll)
	for _, key := range []string{store.GetBlockKey(withheld.hash), "progress"} {
		intact := s.store[key]
		for offset := range intact {
			s.store[key] = bytes.Clone(intact)
			s.store[key][offset] ^= 1
			s.restartNode()
			s.requireStatus(withheld, StatusUnknown)
			if progress := s.GetProgress(); progress.FirstHeight != 1 || progress.AvailableThrough != 1 {
				t.Fatalf("key %q, offset %d: progress = %+v, expected only height 1 to be available", key, offset, progress)
			}
		}
		s.store[key] = intact
	}
}

func TestCatchUpFindsTheCertifiedHeaderOfARejectedHeight(t *testing.T) {
	s := newSimulation(t, 6)
	_, fraud := s.newFraud(1)
	_, unreplacedFraud := s.newFraud(2)
	s.deliverFraud(s.getEntryIndex(), fraud)
	s.deliverFraud(s.getEntryIndex(), unreplacedFraud)
	s.settleEvents()
	s.published = []*testBlock{s.newBlock(1), s.newBlock(3)}
	s.restartNode()
	s.advanceClock(5 * time.Second)
	if s.requireStatus(s.published[0], StatusAvailable); s.GetProgress().Backlog != 0 || s.dialCount != 2*s.connections.TargetCount {
		t.Errorf("progress %+v after %d dials, expected no backlog and only the dials of two starts", s.GetProgress(), s.dialCount)
	}
}

func TestStoredProgressDoesNotCoverADamagedOrMissingRecord(t *testing.T) {
	for name, damageRecord := range map[string]func(mapStore, string){
		"damaged": func(store mapStore, key string) { store[key][200] ^= 1 },
		"missing": func(store mapStore, key string) { delete(store, key) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 6)
			s.publishBlocks(1)
			s.advanceClock(testRetention / 2)
			blocks := s.publishBlocks(24)
			s.advanceClock(testRetention / 2) // The expiry of height 1 stores the progress.
			s.requireProgress(2, 25, 0)

			damageRecord(s.store, store.GetBlockKey(blocks[3].hash))
			s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = true })
			s.restartNode()
			s.requireProgress(2, 4, 1)
			s.configureRelays(selectAll, func(relay *testRelay) { relay.isSilent = false })
			s.advanceClock(10 * time.Second)
			s.requireStatus(blocks[3], StatusAvailable)
			s.requireProgress(2, 25, 0)
		})
	}
}
