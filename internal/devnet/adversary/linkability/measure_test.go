package linkability

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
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
	// tracedRate and endsRate are the fractions of paths whose three relays, and whose two ends, are among 4 given relays.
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
	// releaseTiming makes exits release each upload on arrival.
	releaseTiming bool
	// distinctUploadExits gives each of a node's uploads another exit.
	distinctUploadExits bool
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

func (r *syntheticRun) addNode(node history.LightID, random *rand.Rand) {
	entryIndex, start := int(node)%len(r.logs), history.Time(0).Add(time.Minute)
	if r.requestTiming {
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
			r.addObservation(relayIndex, Observation{Kind: EntryConnected, Time: joinedAt, Address: connection.LocalAddress})
		}
		if relayIndex != entryIndex && r.formerEntry {
			r.addObservation(relayIndex, Observation{Kind: EntryDisconnected, Time: start, Address: connection.LocalAddress})
		}
	}
	r.addObservation(entryIndex, Observation{Kind: EntryReceivedSubscription, Time: joinedAt, Address: connection.LocalAddress})
	drawRelays := func() []int {
		return slices.DeleteFunc(random.Perm(len(r.logs)), func(index int) bool { return index == entryIndex })
	}
	var standbys []int
	if r.standbyCount > 0 {
		standbys = drawRelays()[:r.standbyCount]
	}
	for _, relayIndex := range standbys {
		dialedAt = dialedAt.Add(400 * time.Millisecond)
		r.addObservation(relayIndex, Observation{Kind: EntryConnected, Time: dialedAt, Address: connection.LocalAddress})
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
			r.addUpload(connection, firstShard+len(exits), path)
			exits = append(exits, path.Exit)
		}
	}
}

// addUpload makes each node upload at a time of its own.
func (r *syntheticRun) addUpload(client scenario.Connection, shardIndex int, path onion.Path) {
	r.circuitID++
	outerTag, innerTag := Tag(2*r.circuitID), Tag(2*r.circuitID+1)
	sent := history.Time(0).Add(time.Hour + time.Duration(client.Light)*time.Second)
	r.addObservation(path.Entry, Observation{Kind: EntryReceivedUploads, Time: sent, Address: client.LocalAddress}, Item{Tag: outerTag})
	r.addObservation(path.Entry, Observation{Kind: EntrySentUploads, Time: sent, PeerIndex: path.Middle}, Item{Tag: outerTag})
	r.addObservation(path.Middle, Observation{Kind: MiddleReceivedUploads, Time: sent, PeerIndex: path.Entry}, Item{Tag: outerTag, InnerTag: innerTag, ExitIndex: path.Exit})
	cell := Item{Tag: Tag(r.circuitID), ShardIndex: shardIndex, CellIndex: int(r.circuitID)}
	r.addObservation(path.Exit, Observation{Kind: ExitReceivedUploads, Time: sent.Add(250 * time.Millisecond), PeerIndex: path.Middle}, Item{Tag: innerTag, InnerTag: cell.Tag})
	released := Observation{Kind: ExitReleasedCells, Time: history.Time(0).Add(24 * time.Hour), Height: 1}
	if r.releaseTiming {
		released.Time, cell.CellIndex = sent.Add(300*time.Millisecond), 0
	}
	r.addObservation(path.Exit, released, cell)
}

func (r *syntheticRun) addCircuit(client scenario.Connection, class onion.Class, heights onion.HeightRange, path onion.Path) {
	r.circuitID++
	id, outerTag, innerTag := r.circuitID, Tag(2*r.circuitID), Tag(2*r.circuitID+1)
	requested := onion.NewSubscription(class, heights, func(class onion.Class, height uint64) onion.Seed {
		return deriveTestSeed(client.Light, class, height)
	})
	r.addObservation(path.Entry, Observation{Kind: EntryReceivedRequests, Time: client.Time, Address: client.LocalAddress}, Item{Tag: outerTag, Heights: heights})
	r.addObservation(path.Entry, Observation{Kind: EntrySentRequests, Time: client.Time, PeerIndex: path.Middle}, Item{CircuitID: id, Tag: outerTag})
	r.addObservation(path.Middle, Observation{Kind: MiddleReceivedRequests, Time: client.Time, PeerIndex: path.Entry}, Item{Tag: outerTag, InnerTag: innerTag})
	r.addObservation(path.Exit, Observation{Kind: ExitReceivedRequests, Time: client.Time.Add(50 * time.Millisecond), PeerIndex: path.Middle},
		Item{CircuitID: id, Tag: innerTag, Heights: heights, Class: class, Seeds: EncodeSeeds(&requested)})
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
		run.addObservation(relayIndex, Observation{Kind: ExitSentReplies, Time: 2, Height: 1})
		head := uint64(testHead)
		if faults.joinHeight {
			for height := uint64(2); height <= joinGroupCount*onion.GroupLength; height++ {
				run.addObservation(relayIndex, Observation{Kind: ExitSentReplies, Time: getBlockTime(height), Height: height})
			}
			head = (2*joinGroupCount + 1) * onion.GroupLength
		}
		run.addObservation(relayIndex, Observation{Kind: ExitSentReplies, Time: history.Time(0).Add(time.Hour), Height: head})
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

func TestGuesserFindsEachLeakAndNothingElse(t *testing.T) {
	const asker, pair, chance = history.QuestionAsker, history.QuestionPair, 1.0 / (testNodeCount - testNodeCount/testRelayCount)
	const served, uploaded, third = "one relay, cells that it served", "one relay, uploaded cells", "4 of 12 relays (33%)"
	// The relay serves a cell of a pair of one class, and thereby decides the pair.
	const circuitExcess = (onion.ShardsPerClass - 1.0) / (square.ShardCount - 1) / testRelayCount
	// With 4 standbys: the share of the exits that are standbys, chance for an exit that is no contact, and the share
	// of the circuits whose exit is one of 4 given relays while one of the other 3 is among the 5 contacts.
	const standbyRate, strangerChance = 4.0 / 11, 12.0 / 7 / testNodeCount
	const contactRate = 4.0 / 12 * (1 - 6.0*5*4/(11*10*9))
	// With joinHeight, the 17 heights have as many cells as 11 heights for which all nodes ask.
	const joinChance = 17.0 / 11 * strangerChance
	type expectation struct {
		coalition        string
		question         history.Question
		minRate, maxRate float64
	}
	for faults, expectations := range map[leaks][]expectation{
		{}: {
			{"one relay", pair, 0.5 + 0.5*circuitExcess, 0.5 + 1.5*circuitExcess},
			{"one relay", asker, 0.8 * chance, 1.2 * chance}, {served, asker, 0.8 * chance, 1.2 * chance}, {served, pair, 0.485, 0.515},
			{third, asker, tracedRate, 0.6 * endsRate}, {"all relays", asker, 1, 1}, {"all relays", pair, 1, 1},
			{uploaded, asker, 0.8 * chance, 1.2 * chance}, {uploaded, pair, 0.485, 0.515}, {third + ": recovery uploads", asker, 0.9 * endsRate, 1},
		},
		{requestTiming: true}:                                      {{served, asker, 0.8 * chance, 1.2 * chance}, {served, pair, 0.95, 1}, {third, asker, 0.9 * endsRate, 1.3 * endsRate}},
		{requestTiming: true, formerEntry: true}:                   {{served, asker, 0.95, 1}},
		{releaseTiming: true}:                                      {{uploaded, asker, 4 * chance, 1}, {uploaded, pair, 0.9, 1}},
		{requestTiming: true, standbyCount: 4, standbyExits: true}: {{served, asker, 0.9 * standbyRate, 1.2 * standbyRate}},
		{requestTiming: true, standbyCount: 4}: {
			{served, asker, 0.8 * strangerChance, 1.2 * strangerChance}, {third, asker, 0.9 * contactRate, 1.1 * contactRate},
		},
		{joinHeight: true, standbyCount: 4, standbyExits: true}: {{served, asker, 1.4 * joinChance, 1}},
		{joinHeight: true, standbyCount: 4}:                     {{served, asker, 0.8 * joinChance, 1.2 * joinChance}},
		{distinctUploadExits: true}:                             {{uploaded, pair, 0.53, 0.56}},
	} {
		t.Run(fmt.Sprintf("%+v", faults), func(t *testing.T) {
			t.Parallel()
			results, err := Analyze(generateRecording(faults, testRelayCount, testNodeCount))
			if err != nil {
				t.Fatal(err)
			}
			for _, expected := range expectations {
				result := results[slices.IndexFunc(results, func(r history.Linkability) bool {
					return r.Coalition == expected.coalition && r.Question == expected.question
				})]
				if rate := float64(result.Successes) / float64(result.Trials); rate < expected.minRate || rate > expected.maxRate {
					t.Errorf("success rate %.4f, expected %+v", rate, expected)
				}
				if faults.standbyCount == 0 && result.Coalition == served && result.Question == asker && (result.Chance < 0.999*chance || result.Chance > 1.001*chance) {
					t.Errorf("chance is %.5f, expected %.5f", result.Chance, chance)
				}
			}
		})
	}
}

func TestGuesserLinksCircuitsThroughSharedSeeds(t *testing.T) {
	run := &syntheticRun{logs: make([][]Observation, testRelayCount)}
	owner := scenario.Connection{Light: 7, Time: 1}
	run.addObservation(1, Observation{Kind: EntryConnected})
	run.addCircuit(owner, 0, onion.HeightRange{First: 4, Last: 35}, onion.Path{Entry: 5, Middle: 6, Exit: 0})
	run.addCircuit(owner, 0, onion.HeightRange{First: 30, Last: 39}, onion.Path{Entry: 1, Middle: 2, Exit: 3})
	run.connections = []scenario.Connection{owner}
	views, err := buildViews(run.getRecording())
	if err != nil {
		t.Fatal(err)
	}
	guess := newCoalition(views, []int{0, 1, 2, 3}, new(behaviorModel)).guessAsker(cell{deriveTestSeed(7, 0, 4), 4})
	if suspects := guess.suspects[ruleTrace]; !slices.Equal(suspects, []nodeID{7}) {
		t.Errorf("suspects %v for height 4, expected node 7, whose replacement circuit has a colluding path", suspects)
	}
}

func TestAnalyzeRefusesSeedsWithoutOwner(t *testing.T) {
	recording := generateRecording(leaks{}, testRelayCount, testNodeCount)
	recording.Connections = recording.Connections[1:]
	if _, err := Analyze(recording); err == nil || !strings.Contains(err.Error(), "do not explain 24 seeds") {
		t.Fatalf("error %v, expected 24 unexplained seeds", err)
	}
}

func BenchmarkAnalyzeReferenceLoad(b *testing.B) {
	recording := generateRecording(leaks{}, 64, 50_000)
	for b.Loop() {
		if _, err := Analyze(recording); err != nil {
			b.Fatal(err)
		}
	}
}
