package linkability

import (
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/protocol/retained"
)

// recoveryView is what one relay saw of the recovery of one block.
type recoveryView struct {
	// As an entry. answers has an event for each answered call, and firstAnswers for each node's first.
	answers, firstAnswers timeline
	hasAnswered           map[nodeID]bool
	senders               map[Tag]nodeID
	sentByMiddle          map[int]timeline
	// As a middle.
	forwardsByExit map[int][]forward
	// As an exit, by the tag of the cell.
	arrivals   map[Tag][]*arrival
	departures map[Tag][]departure
	// As the relay that storage nodes read, by the tag of the cell.
	released    map[Tag]releasedCell
	lastRelease *release
}

// arrival is one cell of an upload at its exit.
type arrival struct {
	// keyTag is the same for all blocks of one upload.
	block, tag, keyTag     Tag
	middleIndex, exitIndex int
	time                   history.Time
	// releasedCell is set by traceRecoveries if storage nodes have read the cell that this exit received.
	releasedCell
}

// departure is a cell's way from its exit to the relay that releases it.
type departure struct {
	relayIndex int
	time       history.Time
}

type releasedCell struct {
	release    *release
	shardIndex int
}

// release is one sorted run of cells that a relay gave to the storage nodes.
type release struct {
	height     uint64
	relayIndex int
	// The cells reached the relay between previousTime, which is zero for the first release, and time.
	previousTime, time history.Time
	lastCellIndex      int
}

func (b *viewBuilder) getRecovery(block Tag) *recoveryView {
	if b.recoveries[block] == nil {
		b.recoveries[block] = &recoveryView{
			hasAnswered: map[nodeID]bool{}, senders: map[Tag]nodeID{}, sentByMiddle: map[int]timeline{},
			forwardsByExit: map[int][]forward{}, arrivals: map[Tag][]*arrival{},
			departures: map[Tag][]departure{}, released: map[Tag]releasedCell{},
		}
	}
	return b.recoveries[block]
}

// addClientUploads ignores an answer with more cells than a node retains, so that garbage provides no cover.
func (b *viewBuilder) addClientUploads(observed Observation) {
	client, tagsByBlock := b.findConnection(observed.Address), map[Tag][]Tag{}
	for _, upload := range observed.Items {
		tagsByBlock[upload.Block] = append(tagsByBlock[upload.Block], upload.Tag)
	}
	for block, tags := range tagsByBlock {
		if client == nil || len(tags) > retained.MaxCellCount {
			continue
		}
		seen := b.getRecovery(block)
		for _, tag := range tags {
			seen.senders[tag] = client.node
		}
		if seen.answers.add(observed.Time, client.node); !seen.hasAnswered[client.node] {
			seen.firstAnswers.add(observed.Time, client.node)
			seen.hasAnswered[client.node] = true
		}
	}
}

func (b *viewBuilder) addUploadFrame(observed Observation) {
	for _, upload := range observed.Items {
		switch seen := b.getRecovery(upload.Block); observed.Kind {
		case EntrySentUploads:
			if node, found := seen.senders[upload.Tag]; found {
				sent := seen.sentByMiddle[observed.PeerIndex]
				sent.add(observed.Time, node)
				seen.sentByMiddle[observed.PeerIndex] = sent
			}
		case MiddleReceivedUploads:
			hop := forward{entryIndex: observed.PeerIndex, entryTag: upload.Tag}
			b.forwards[upload.InnerTag] = hop
			seen.forwardsByExit[upload.ExitIndex] = append(seen.forwardsByExit[upload.ExitIndex], hop)
		case ExitReceivedUploads:
			arrived := &arrival{
				block: upload.Block, tag: upload.Tag, keyTag: upload.KeyTag,
				middleIndex: observed.PeerIndex, exitIndex: int(b.relayIndex), time: observed.Time,
			}
			seen.arrivals[upload.InnerTag] = append(seen.arrivals[upload.InnerTag], arrived)
		}
	}
}

func (b *viewBuilder) addScatter(observed Observation) {
	for _, sent := range observed.Items {
		seen := b.getRecovery(sent.Block)
		seen.departures[sent.Tag] = append(seen.departures[sent.Tag], departure{observed.PeerIndex, observed.Time})
	}
}

// addRelease ignores cells that another storage node has already read. A release may span several replies.
func (b *viewBuilder) addRelease(observed Observation) {
	for _, released := range observed.Items {
		seen := b.getRecovery(released.Block)
		if seen.released[released.Tag].release != nil {
			continue
		}
		switch previous := seen.lastRelease; {
		case previous == nil:
			seen.lastRelease = &release{height: observed.Height, time: observed.Time}
		case released.CellIndex <= previous.lastCellIndex:
			seen.lastRelease = &release{height: observed.Height, previousTime: previous.time, time: observed.Time}
		}
		seen.lastRelease.relayIndex, seen.lastRelease.lastCellIndex = int(b.relayIndex), released.CellIndex
		seen.released[released.Tag] = releasedCell{seen.lastRelease, released.ShardIndex}
	}
}
