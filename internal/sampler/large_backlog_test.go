package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/square"
)

func TestRecentLargeBlocksAreRequestedFromExitsThatCacheTheClass(t *testing.T) {
	const relayCount = 128
	s := newSimulation(t, relayCount)
	s.publishBlocks(2)
	cells, err := square.Extend(make([]byte, square.MaxBlockLength))
	s.requireNoError(err)
	var missed []*testBlock
	for range 4 {
		b := s.signSquare(s.getNextHeight(), cells)
		b.Certificate = headertest.CertifyJoint(t, s.Network, s.keys, b.hash)
		missed, s.published = append(missed, b), append(s.published, b)
	}
	s.restartNode()
	s.advanceClock(blockInterval)
	for _, b := range missed {
		s.requireStatus(b, StatusAvailable)
	}
	for class := range onion.Class(onion.ClassCount) {
		circuits := s.listOpened(class, missed[0].Header.Height)
		if exitIndex := circuits[len(circuits)-1].Exit; !custody.IsCachedByRelay(relayCount, exitIndex, class) {
			t.Errorf("exit %d does not cache class %d", exitIndex, class)
		}
	}
}

// A new entry announces only the newest heights, but a circuit that spans an older one gets its reply too.
func TestBlockWhoseRepliesPrecededItsHeaderIsRequestedAgain(t *testing.T) {
	s := newSimulation(t, 18)
	s.publishBlocks(2)
	skipped := s.newBlock(3)
	s.publishBlock(s.newBlock(4))
	s.published = append(s.published, skipped)
	entryIndex := s.getEntryIndex()
	s.deliverReplies(entryIndex, skipped, s.relays[entryIndex].circuits...)
	s.deliverMessage(entryIndex, &skipped.Announcement)
	s.advanceClock(time.Second)
	s.requireStatus(skipped, StatusAvailable)
	if s.getEntryIndex() != entryIndex {
		t.Errorf("the node has left entry %d", entryIndex)
	}
	s.requireStatus(s.publishBlocks(1)[0], StatusAvailable)
}

func TestForgedCertificateAmongValidOnesMakesNoBlockAvailable(t *testing.T) {
	const blockCount = 3
	for forgedIndex := range blockCount + 1 { // The last one forges none.
		s := newSimulation(t, 6)
		s.publishBlocks(1)
		entryIndex := s.getEntryIndex()
		var blocks []*testBlock
		var data []byte
		for index := range blockCount {
			blocks = append(blocks, s.newBlock(uint64(2+index)))
			announcement := blocks[index].Announcement
			if index == forgedIndex {
				announcement.Certificate = s.published[0].Certificate
			}
			data = lightproto.Append(data, &announcement)
		}
		s.HandleData(s.clock, entryIndex, data)
		for index, b := range blocks {
			known := s.blocks.Find(b.hash)
			if isCertified := known != nil && known.IsAwaitingSamples(); isCertified != (index < forgedIndex) {
				t.Errorf("forgedIndex %d: block %d counts as certified: %t", forgedIndex, index, isCertified)
			}
		}
		if isOpen := s.connections.Find(entryIndex) != nil; isOpen != (forgedIndex == blockCount) {
			t.Errorf("forgedIndex %d: the connection is open: %t", forgedIndex, isOpen)
		}
	}
}
