package sampler

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/backlog"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/sampler/verdict"
)

// queuedMessage is a message of which remainingSize bytes have yet to cross a slowLink.
type queuedMessage struct {
	data          []byte
	remainingSize int
}

// slowLink is a downlink whose connections share bytesPerSecond equally.
type slowLink struct {
	*simulation
	bytesPerSecond int
	queues         map[*connections.Connection][]queuedMessage
}

// newSlowLink publishes one block, and then limits the downlink to capacityFactor such blocks per blockInterval.
func newSlowLink(s *simulation, capacityFactor int) *slowLink {
	link, blockSize := &slowLink{simulation: s, queues: map[*connections.Connection][]queuedMessage{}}, 0
	for relayIndex, relay := range s.relays {
		relay.alterMessage = func(message lightproto.Message) lightproto.Message {
			data := lightproto.Append(nil, message)
			if link.bytesPerSecond == 0 {
				blockSize += len(data)
				return message
			}
			link.enqueueData(s.connections.Find(relayIndex), data)
			return nil
		}
	}
	s.publishBlock(s.newBlock(s.getNextHeight()))
	link.bytesPerSecond = capacityFactor * blockSize / int(blockInterval.Seconds())
	return link
}

// enqueueData joins waiting messages into one write, as a relay does. The node sees none of them before the last byte.
func (l *slowLink) enqueueData(c *connections.Connection, data []byte) {
	const maxWriteSize = 60 << 10
	queue := l.queues[c]
	if lastIndex := len(queue) - 1; lastIndex > 0 && len(queue[lastIndex].data)+len(data) <= maxWriteSize {
		queue, data = queue[:lastIndex], append(queue[lastIndex].data, data...)
	}
	l.queues[c] = append(queue, queuedMessage{data, len(data)})
}

func (l *slowLink) transferData(duration time.Duration) {
	const stepsPerSecond = 10
	for range duration * stepsPerSecond / time.Second {
		l.advanceClock(time.Second / stepsPerSecond)
		busy := slices.DeleteFunc(slices.Clone(l.connections.List()), func(c *connections.Connection) bool { return len(l.queues[c]) == 0 })
		for _, c := range busy {
			for size := l.bytesPerSecond / stepsPerSecond / len(busy); size > 0 && len(l.queues[c]) > 0; {
				next := &l.queues[c][0]
				if size, next.remainingSize = size-next.remainingSize, next.remainingSize-size; size >= 0 {
					l.queues[c] = l.queues[c][1:]
					l.HandleData(l.clock, c.RelayIndex, next.data)
				}
			}
		}
	}
}

func (s *simulation) restartAfterMissing(blockCount int) {
	for range blockCount {
		s.published = append(s.published, s.newBlock(s.getNextHeight()))
	}
	s.restartNode()
}

func TestCatchUpOnASlowLinkEndsAndSparesNewBlocks(t *testing.T) {
	const missedCount, newCount, maxLag = 40, 80, 10
	runWithSeeds(t, 4, nil, func(t *testing.T, seed byte) {
		s := newSlowLink(newSeededSimulation(t, 6, seed), 2+int(seed%2))
		s.restartAfterMissing(missedCount)
		var blocks []*testBlock
		for index := range newCount {
			blocks = append(blocks, s.publishBlock(s.newBlock(s.getNextHeight())))
			if s.transferData(blockInterval); index >= maxLag {
				s.requireStatus(blocks[index-maxLag], StatusAvailable)
			}
		}
		s.requireAvailableThrough(1 + missedCount + newCount)
	})
}

func TestNewEntryIsAskedForFewOfTheOutstandingOldBlocks(t *testing.T) {
	const head = 2 * backlog.MaxActiveHeightCount
	s := newSimulation(t, 6)
	s.publishBlocks(1)
	s.configureRelays(selectAll, func(relay *testRelay) { relay.endsNoReply = true })
	s.dropReplies(func(_ testCircuit, b *testBlock) bool { return b.Header.Height < head/2 })
	s.restartAfterMissing(head - 1)
	s.advanceClock(time.Second)
	s.opened = nil
	s.disconnectEntry()
	s.advanceClock(time.Second)
	requestedCount := step.CountElements(s.blocks.Pending(), func(b *verdict.Block) bool { return len(s.listOpened(0, b.Height)) > 0 })
	if len(s.blocks.Pending()) < head/4 || requestedCount != backlog.InitialWindowSize {
		t.Errorf("%d of %d blocks were requested, expected %d of at least %d", requestedCount, len(s.blocks.Pending()), backlog.InitialWindowSize, head/4)
	}
	s.serveSamples = serveHonestly
	s.disconnectEntry()
	s.advanceClock(5 * time.Second)
	s.requireAvailableThrough(head)
}

func TestSlowEntryCannotWithholdANewBlockThroughoutACatchUp(t *testing.T) {
	s := newSlowLink(newSimulation(t, 6), 3)
	s.restartAfterMissing(150)
	s.transferData(30 * time.Second)
	entryIndex, withheld := s.getEntryIndex(), s.newBlock(s.getNextHeight())
	s.relays[entryIndex].endsNoReply = true
	s.dropReplies(func(c testCircuit, b *testBlock) bool { return c.Entry == entryIndex && b == withheld })
	s.publishBlock(withheld)
	s.transferData(step.OldBlockTimeout + step.RepairDelay)
	s.requireStatus(withheld, StatusAvailable)
}

func TestFraudIsRejectedInTimeDuringACatchUpOnASlowLink(t *testing.T) {
	runWithSeeds(t, 4, nil, func(t *testing.T, seed byte) {
		s := newSlowLink(newSeededSimulation(t, 6, seed), 2)
		s.restartAfterMissing(40)
		s.transferData(time.Duration(5+10*int(seed)) * time.Second)
		misencoded, fraud := s.newFraud(s.getNextHeight())
		s.publishFraud(fraud)
		s.transferData(8 * time.Second) // Real standbys delay their notices by up to 1.5 s.
		s.requireStatus(misencoded, StatusRejected)
	})
}
