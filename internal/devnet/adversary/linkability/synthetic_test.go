package linkability

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/retained"
	"github.com/baltra/dasnet/internal/square"
)

const (
	testRelayCount, testNodeCount, testHead = 12, 120, 8
	joinGroupCount                          = 4
	// keyTagOffset plus the tag of a layer is the tag of its key. The first circuit's layers have the tags 2 and 3.
	keyTagOffset Tag = 1 << 62
	// tracedRate and endsRate are the fractions of paths whose three relays,
	// and whose two ends, are among 4 given relays.
	tracedRate, endsRate = 4.0 * 3 * 2 / (12 * 11 * 10), 4.0 * 3 / (12 * 11)
)

// leaks selects the faults of a synthetic protocol. Without any, all nodes act at the same instant.
type leaks struct {
	// requestTiming sends each node's requests at a time of its own.
	requestTiming bool
	// formerEntry makes each node leave all other relays just before its requests.
	formerEntry bool
	// standbyCount is the number of relays that each node dials just after its requests, besides its entry.
	standbyCount int
	// standbyExits lets a node use those relays as exits.
	standbyExits bool
	// joinHeight makes the nodes connect at different heights, each of which determines the start of their renewals.
	joinHeight bool
	// closeTiming makes each node disconnect at a time of its own, at which its circuits are closed.
	closeTiming bool
	// keepaliveTiming sends each node's requests at a time of its own, together with a poll to each standby.
	keepaliveTiming bool
	// releaseTiming makes exits release each upload on arrival.
	releaseTiming bool
	// distinctUploadExits gives each of a node's uploads another exit.
	distinctUploadExits bool
	// batchedUploads puts the cells of two blocks into each upload. Their exit releases them unless isScattered.
	batchedUploads, isScattered bool
}

type syntheticRun struct {
	leaks
	logs        [][]Observation
	connections []scenario.Connection
	circuitID   uint64
}

func deriveTestSeed(node history.LightID, class onion.Class, height uint64) onion.Seed {
	digest := sha256.Sum256(fmt.Append(nil, node, class, height/onion.GroupLength))
	return onion.Seed(digest[:])
}

func (r *syntheticRun) addObservation(relayIndex int, observed Observation, items ...Item) {
	observed.Items = items
	r.logs[relayIndex] = append(r.logs[relayIndex], observed)
}

func (r *syntheticRun) addClientEvent(
	relayIndex int, kind ObservationKind, time history.Time, client scenario.Connection, items ...Item,
) {
	r.addObservation(relayIndex, Observation{Kind: kind, Time: time, Address: client.LocalAddress}, items...)
}

func (r *syntheticRun) addFrame(relayIndex int, kind ObservationKind, time history.Time, peerIndex int, item Item) {
	r.addObservation(relayIndex, Observation{Kind: kind, Time: time, PeerIndex: peerIndex}, item)
}

func (r *syntheticRun) addBlock(relayIndex int, time history.Time, height uint64) {
	r.addObservation(relayIndex, Observation{Kind: ExitSentReplies, Time: time, Height: height})
}

func (r *syntheticRun) addNode(node history.LightID, random *rand.Rand) {
	entryIndex, start := int(node)%len(r.logs), history.Time(0).Add(time.Minute)
	if r.requestTiming || r.keepaliveTiming {
		start = start.Add(time.Duration(node) * 10 * time.Second)
	}
	joinedAt, dialedAt := history.Time(1), start
	heights := onion.HeightRange{First: 1, Last: testHead}
	if r.joinHeight {
		joinHeight := onion.GroupLength * (1 + random.Uint64N(joinGroupCount))
		joinedAt = getBlockTime(joinHeight) + 1
		dialedAt = joinedAt
		heights.First = joinHeight + joinGroupCount*onion.GroupLength
	}
	connection := scenario.Connection{Time: start, Light: node, LocalAddress: fmt.Sprint(node)}
	r.connections = append(r.connections, connection)
	for relayIndex := range len(r.logs) {
		if relayIndex == entryIndex || r.formerEntry {
			r.addClientEvent(relayIndex, EntryConnected, joinedAt, connection)
		}
		if relayIndex != entryIndex && r.formerEntry {
			r.addClientEvent(relayIndex, EntryDisconnected, start, connection)
		}
	}
	r.addClientEvent(entryIndex, EntryReceivedSubscription, joinedAt, connection)
	drawRelays := func() []int {
		return slices.DeleteFunc(random.Perm(len(r.logs)), func(index int) bool { return index == entryIndex })
	}
	var standbys []int
	if r.standbyCount > 0 {
		standbys = drawRelays()[:r.standbyCount]
	}
	for _, relayIndex := range standbys {
		dialedAt = dialedAt.Add(400 * time.Millisecond)
		r.addClientEvent(relayIndex, EntryConnected, dialedAt, connection)
		if r.keepaliveTiming {
			r.addClientEvent(relayIndex, EntryReceivedPoll, start, connection)
		}
		if r.closeTiming {
			r.addClientEvent(relayIndex, EntryDisconnected, getDepartureTime(node), connection)
		}
	}
	drawPath := func() onion.Path {
		others := drawRelays()
		for !r.standbyExits && slices.Contains(standbys, others[1]) {
			others = drawRelays()
		}
		return onion.Path{Entry: entryIndex, Middle: others[0], Exit: others[1]}
	}
	for class := range onion.Class(onion.ClassCount) {
		if r.joinHeight {
			heights.Last = heights.First + (uint64(class)*onion.GroupLength-heights.First-1)%onion.SpanLength
		}
		r.addCircuit(connection, class, heights, drawPath())
	}
	firstShard := retentionGroupSize * random.IntN(square.ShardCount/retentionGroupSize)
	for exits := []int{}; len(exits) < retained.MaxCellCount; {
		if path := drawPath(); !r.distinctUploadExits || !slices.Contains(exits, path.Exit) {
			r.addUpload(connection, firstShard+len(exits), path, random)
			exits = append(exits, path.Exit)
		}
	}
}

// addUpload makes each node upload at a time of its own.
func (r *syntheticRun) addUpload(client scenario.Connection, shardIndex int, path onion.Path, random *rand.Rand) {
	keyTag := keyTagOffset + Tag(r.circuitID)
	for block := Tag(1); block == 1 || block == 2 && r.batchedUploads; block++ {
		r.circuitID++
		outer, innerTag := Item{Block: block, Tag: Tag(2 * r.circuitID)}, Tag(2*r.circuitID+1)
		sent := history.Time(0).Add(time.Hour + time.Duration(client.Light)*time.Second)
		r.addClientEvent(path.Entry, EntryReceivedUploads, sent, client, outer)
		r.addFrame(path.Entry, EntrySentUploads, sent, path.Middle, outer)
		r.addFrame(path.Middle, MiddleReceivedUploads, sent, path.Entry,
			Item{Block: block, Tag: outer.Tag, InnerTag: innerTag, ExitIndex: path.Exit})
		cell := Item{Block: block, Tag: Tag(r.circuitID), ShardIndex: shardIndex, CellIndex: int(r.circuitID)}
		r.addFrame(path.Exit, ExitReceivedUploads, sent.Add(250*time.Millisecond), path.Middle,
			Item{Block: block, Tag: innerTag, KeyTag: keyTag, InnerTag: cell.Tag})
		released := Observation{Kind: RelayReleasedCells, Time: history.Time(0).Add(24 * time.Hour), Height: uint64(block)}
		if r.releaseTiming {
			released.Time, cell.CellIndex = sent.Add(300*time.Millisecond), 0
		}
		relayIndex := path.Exit
		if r.isScattered {
			relayIndex = random.IntN(len(r.logs))
			r.addFrame(path.Exit, ExitScatteredCells, released.Time, relayIndex, cell)
		}
		r.addObservation(relayIndex, released, cell)
	}
}

func (r *syntheticRun) addCircuit(
	client scenario.Connection, class onion.Class, heights onion.HeightRange, path onion.Path,
) {
	r.circuitID++
	id, outerTag, innerTag := r.circuitID, Tag(2*r.circuitID), Tag(2*r.circuitID+1)
	requested := onion.NewSubscription(class, heights, func(class onion.Class, height uint64) onion.Seed {
		return deriveTestSeed(client.Light, class, height)
	})
	r.addClientEvent(path.Entry, EntryReceivedRequests, client.Time, client, Item{Tag: outerTag, Heights: heights})
	r.addFrame(path.Entry, EntrySentRequests, client.Time, path.Middle,
		Item{CircuitID: id, Tag: outerTag})
	r.addFrame(path.Middle, MiddleReceivedRequests, client.Time, path.Entry,
		Item{Tag: outerTag, KeyTag: keyTagOffset + outerTag, InnerTag: innerTag})
	r.addFrame(path.Exit, ExitReceivedRequests, client.Time.Add(50*time.Millisecond), path.Middle,
		Item{
			CircuitID: id, Tag: innerTag, KeyTag: keyTagOffset + innerTag,
			Heights: heights, Class: class, Seeds: EncodeSeeds(&requested),
		})
	if r.closeTiming {
		closedAt := getDepartureTime(client.Light)
		r.addFrame(path.Entry, EntrySentCloses, closedAt, path.Middle, Item{CircuitID: id})
		r.addFrame(path.Exit, ExitReceivedCloses, closedAt.Add(50*time.Millisecond), path.Middle, Item{CircuitID: id})
	}
}

func getDepartureTime(node history.LightID) history.Time {
	return history.Time(0).Add(2*time.Hour + time.Duration(node)*10*time.Second)
}

// getBlockTime applies to the blocks that precede the requests of a protocol with joinHeight.
func getBlockTime(height uint64) history.Time {
	return history.Time(0).Add(time.Duration(height) * time.Second)
}

func generateRecording(faults leaks, relayCount int, nodeCount history.LightID) Recording {
	run, random := &syntheticRun{leaks: faults, logs: make([][]Observation, relayCount)}, rand.New(rand.NewPCG(1, 2))
	for node := range nodeCount {
		run.addNode(node, random)
	}
	for relayIndex := range relayCount {
		run.addBlock(relayIndex, 2, 1)
		head := uint64(testHead)
		if faults.joinHeight {
			for height := uint64(2); height <= joinGroupCount*onion.GroupLength; height++ {
				run.addBlock(relayIndex, getBlockTime(height), height)
			}
			head = (2*joinGroupCount + 1) * onion.GroupLength
		}
		run.addBlock(relayIndex, history.Time(0).Add(time.Hour), head)
		slices.SortStableFunc(run.logs[relayIndex], func(a, b Observation) int { return cmp.Compare(a.Time, b.Time) })
	}
	return run.getRecording()
}

func (r *syntheticRun) getRecording() Recording {
	return Recording{
		RelayCount: len(r.logs), Connections: r.connections, DeriveSeed: deriveTestSeed,
		ReadLog: func(relayIndex int, visit func(Observation)) error {
			for _, observed := range r.logs[relayIndex] {
				visit(observed)
			}
			return nil
		},
	}
}
