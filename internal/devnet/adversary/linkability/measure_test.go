package linkability

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/square"
)

func TestGuesserFindsEachLeakAndNothingElse(t *testing.T) {
	const asker, pair = history.QuestionAsker, history.QuestionPair
	const chance = 1.0 / (testNodeCount - testNodeCount/testRelayCount)
	const served, uploaded = "one relay, cells that it served", "one relay, uploaded cells"
	const third = "4 of 12 relays (33%)"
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
			{"one relay", asker, 0.8 * chance, 1.2 * chance},
			{served, asker, 0.8 * chance, 1.2 * chance},
			{served, pair, 0.485, 0.515},
			{third, asker, tracedRate, 0.6 * endsRate},
			{"all relays", asker, 1, 1},
			{"all relays", pair, 1, 1},
			{uploaded, asker, 0.8 * chance, 1.2 * chance},
			{uploaded, pair, 0.485, 0.515},
			{third + ": recovery uploads", asker, 0.9 * endsRate, 1},
		},
		{requestTiming: true}: {
			{served, asker, 0.8 * chance, 1.2 * chance},
			{served, pair, 0.95, 1},
			{third, asker, 0.9 * endsRate, 1.3 * endsRate},
		},
		{requestTiming: true, formerEntry: true}: {
			{served, asker, 0.95, 1},
		},
		{releaseTiming: true}: {
			{uploaded, asker, 4 * chance, 1},
			{uploaded, pair, 0.9, 1},
		},
		{requestTiming: true, standbyCount: 4, standbyExits: true}: {
			{served, asker, 0.9 * standbyRate, 1.2 * standbyRate},
		},
		{requestTiming: true, standbyCount: 4}: {
			{served, asker, 0.8 * strangerChance, 1.2 * strangerChance},
			{third, asker, 0.9 * contactRate, 1.1 * contactRate},
		},
		{joinHeight: true, standbyCount: 4, standbyExits: true}: {
			{served, asker, 1.4 * joinChance, 1},
		},
		{joinHeight: true, standbyCount: 4}: {
			{served, asker, 0.8 * joinChance, 1.2 * joinChance},
		},
		{closeTiming: true}: {
			{served, asker, 0.8 * chance, 1.2 * chance},
			{served, pair, 0.95, 1},
			{third, asker, 0.9 * endsRate, 1.3 * endsRate},
		},
		{closeTiming: true, standbyCount: 4, standbyExits: true}: {
			{served, asker, 0.9 * standbyRate, 1.2 * standbyRate},
		},
		{keepaliveTiming: true, joinHeight: true, standbyCount: 4, standbyExits: true}: {
			{served, asker, 0.9 * standbyRate, 1.2 * standbyRate},
		},
		{batchedUploads: true}: {
			{uploaded + " of two blocks", pair, 0.55, 0.58},
		},
		{batchedUploads: true, isScattered: true}: { // The colluding exit still links the cells of its own uploads.
			{uploaded + " of two blocks", pair, 0.505, 0.53},
		},
		{distinctUploadExits: true}: {
			{uploaded, pair, 0.53, 0.56},
		},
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
				rate := float64(result.Successes) / float64(result.Trials)
				if rate < expected.minRate || rate > expected.maxRate {
					t.Errorf("success rate %.4f, expected %+v", rate, expected)
				}
				hasKnownChance := faults.standbyCount == 0 && result.Coalition == served && result.Question == asker
				if hasKnownChance && (result.Chance < 0.999*chance || result.Chance > 1.001*chance) {
					t.Errorf("chance is %.5f, expected %.5f", result.Chance, chance)
				}
			}
		})
	}
}

// Relays 0 to 3 collude. The circuit's own entry is honest, and other traffic of its owner has a colluding path.
func TestGuesserFollowsSharedSeedsAndSpareKeys(t *testing.T) {
	const middleKey, exitKey, otherKey Tag = keyTagOffset + 2, keyTagOffset + 3, keyTagOffset
	owner := scenario.Connection{Light: 7, Time: 1}
	for name, addTraffic := range map[string]func(*syntheticRun){
		"replacement circuit": func(run *syntheticRun) {
			run.addCircuit(owner, 0, onion.HeightRange{First: 30, Last: 39}, onion.Path{Entry: 1, Middle: 2, Exit: 3})
		},
		"middle's key": func(run *syntheticRun) {
			run.addClientEvent(1, EntryReceivedPreparations, 1, owner, Item{Tag: middleKey})
		},
		"exit's key": func(run *syntheticRun) {
			run.addClientEvent(1, EntryReceivedPreparations, 1, owner, Item{Tag: otherKey})
			run.addFrame(3, MiddleReceivedPreparations, 1, 1, Item{Tag: otherKey, InnerTag: exitKey})
			run.addFrame(0, ExitReceivedKeys, 1, 3, Item{Tag: exitKey})
		},
	} {
		run := &syntheticRun{logs: make([][]Observation, testRelayCount), connections: []scenario.Connection{owner}}
		run.addClientEvent(1, EntryConnected, 1, owner)
		addTraffic(run)
		run.addCircuit(owner, 0, onion.HeightRange{First: 4, Last: 35}, onion.Path{Entry: 5, Middle: 2, Exit: 0})
		views, err := buildViews(run.getRecording())
		if err != nil {
			t.Fatal(err)
		}
		guess := newRunLogs(views).newCoalition([]int{0, 1, 2, 3}).guessAsker(cell{deriveTestSeed(7, 0, 4), 4})
		if suspects := guess.suspects[ruleTrace]; !slices.Equal(suspects, []nodeID{7}) {
			t.Errorf("%s: suspects %v, expected node 7", name, suspects)
		}
	}
}

// Relays 0 to 2 collude as the exit, the middle and the standby of three nodes. Nodes 1 and 2 have the entry 5.
func TestGuesserUsesWhatNodesTellAStandby(t *testing.T) {
	const head, requestTime = 20, history.Time(100_000_000)
	run := &syntheticRun{logs: make([][]Observation, testRelayCount)}
	run.addBlock(0, 1, head)
	run.addBlock(2, 1, head)
	for node, entryIndex := range []int{6, 5, 5} {
		client := scenario.Connection{Light: nodeID(node), Time: requestTime, LocalAddress: fmt.Sprint(node)}
		run.connections = append(run.connections, client)
		run.addClientEvent(2, EntryConnected, 2, client)
		monitorTime := requestTime.Add(time.Duration(node/2) * time.Minute)
		run.addObservation(2, Observation{Kind: EntryReceivedMonitor, Time: monitorTime, Address: client.LocalAddress, PeerIndex: entryIndex})
		run.addObservation(2, Observation{Kind: EntryReceivedPoll, Time: monitorTime, Address: client.LocalAddress, Height: uint64(4 * (node + 1))})
	}
	run.addCircuit(run.connections[1], 0, onion.HeightRange{First: 9, Last: 11}, onion.Path{Entry: 5, Middle: 1, Exit: 0})
	views, err := buildViews(run.getRecording())
	if err != nil {
		t.Fatal(err)
	}
	guess := newRunLogs(views).newCoalition([]int{0, 1, 2}).guessAsker(cell{deriveTestSeed(1, 0, 9), 9})
	for applied, expected := range map[rule][]nodeID{ruleNamedEntry: {1, 2}, ruleNamedEntryTiming: {1}, ruleDeparture: {1}} {
		if suspects := guess.suspects[applied]; !slices.Equal(suspects, expected) {
			t.Errorf("rule %d suspects %v, expected %v", applied, suspects, expected)
		}
	}
}

func TestLargeRosterHasCoalitionsThatBarelyOverlap(t *testing.T) {
	for _, test := range []struct{ relayCount, size, expectedCount int }{{20, 7, 20}, {64, 1, 64}, {64, 21, 4}, {64, 64, 1}} {
		views, err := buildViews(generateRecording(leaks{}, test.relayCount, 1))
		if count := len(newRunLogs(views).listCoalitions(test.size, false)); err != nil || count != test.expectedCount {
			t.Errorf("%+v: %d coalitions, error %v", test, count, err)
		}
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
	recording := generateRecording(leaks{standbyCount: 11}, 192, 50_000)
	for b.Loop() {
		if _, err := Analyze(recording); err != nil {
			b.Fatal(err)
		}
	}
}
