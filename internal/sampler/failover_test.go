package sampler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/sampler/failover"
	"github.com/baltra/dasnet/internal/sampler/step"
)

func TestRetriesReconnectsAndRestartsRequestTheSameCells(t *testing.T) {
	const class = 5
	s := newSimulation(t, 12)
	s.dropReplies(func(c testCircuit, _ *testBlock) bool { return c.Class == class })
	b := s.publishBlock(s.newBlock(1))
	s.advanceClock(10 * time.Second)
	s.disconnectEntry()
	s.restartNode()
	paths, opened := map[onion.Path]bool{}, s.listOpened(class, 1)
	for _, c := range opened {
		paths[c.Path] = true
		if c.listCells(b) != opened[0].listCells(b) {
			t.Fatalf("circuits requested the cells %v and %v", opened[0].listCells(b), c.listCells(b))
		}
	}
	if len(paths) < 5 {
		t.Errorf("only the paths %v were tried", paths)
	}
}

func TestThirdOfRelaysThatDropOrCorruptSamplesDelaysFewBlocks(t *testing.T) {
	for _, relayCount := range []int{6, 21, 64} {
		t.Run(fmt.Sprint(relayCount, " relays"), func(t *testing.T) {
			t.Parallel()
			runWithSeeds(t, 6, nil, func(t *testing.T, seed byte) {
				s := newSteadySimulation(t, relayCount, seed)
				isFaulty := s.selectThird()
				s.isObstructing = isFaulty
				s.serveSamples = func(c testCircuit, b *testBlock) []byte {
					samples := serveHonestly(c, b)
					switch {
					case !c.usesRelay(isFaulty):
						return samples
					case seed%2 == 0:
						return nil
					}
					return make([]byte, len(samples))
				}
				s.publishBlocks(5)
				s.requireAvailableThrough(17)
				s.requirePromptVerdicts(45) // These span the renewals of every class.
			})
		})
	}
}

func TestEntryThatObstructsIsReplaced(t *testing.T) {
	for name, shouldDrop := range map[string]func(testCircuit, *testBlock) bool{
		"one height": func(_ testCircuit, b *testBlock) bool { return b.Header.Height == 13 },
		"one class":  func(c testCircuit, _ *testBlock) bool { return c.Class == 3 },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSteadySimulation(t, 21, 1)
			entryIndex := s.getEntryIndex()
			s.relays[entryIndex].endsNoReply = true
			s.dropReplies(func(c testCircuit, b *testBlock) bool { return c.Entry == entryIndex && shouldDrop(c, b) })
			s.publishBlocks(5)
			s.requireAvailableThrough(17)
		})
	}
}

func TestEntryThatHidesAllBlocksIsReplaced(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	s.relays[s.getEntryIndex()].alterMessage = func(message lightproto.Message) lightproto.Message {
		if _, isStatus := message.(*lightproto.Status); isStatus {
			return message
		}
		return nil
	}
	s.publishBlocks(2)
	s.requireAvailableThrough(14)
}

func TestStandbysCannotDisplaceAWorkingEntry(t *testing.T) {
	runWithSeeds(t, 2, []byte{10, 13}, func(t *testing.T, seed byte) {
		s := newSteadySimulation(t, 21, seed)
		entryIndex, honestIndex := s.getEntryIndex(), s.connections.List()[1].RelayIndex
		s.configureRelays(func(index int) bool { return index != entryIndex && index != honestIndex }, func(relay *testRelay) {
			relay.alterMessage = func(message lightproto.Message) lightproto.Message {
				if status, isStatus := message.(*lightproto.Status); isStatus {
					status.Head, status.Delivered = header.MaxHeight, status.Head
					status.DownRelays = wire.NewBitmap(len(s.relays), []int{entryIndex})
				}
				return message
			}
		})
		for index := range 40 {
			// The standbys prove each block a second before the entry delivers it, and the producer makes the last 20 overdue.
			b := s.newBlock(s.getNextHeight())
			s.published = append(s.published, b)
			s.advanceClock(time.Second)
			s.publishBlock(b)
			s.advanceClock([]time.Duration{1500 * time.Millisecond, 12*time.Second + 2*time.Second}[index/20])
			if s.getEntryIndex() != entryIndex {
				t.Fatalf("the node left its entry at height %d", b.Header.Height)
			}
		}
	})
}

func TestHeaderWithoutAJointCertificateCausesNoWork(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	s.dropReplies(func(c testCircuit, b *testBlock) bool { return b.Certificate == nil && c.Class > 0 })
	withheld := s.publishBlock(s.newUncertifiedBlock(13))
	s.requireStatus(s.publishBlock(s.newBlock(14)), StatusAvailable)
	s.advanceClock(2 * time.Minute)
	s.requireStatus(withheld, StatusUnknown)
	circuitCount := step.CountElements(s.opened, func(c testCircuit) bool { return c.Heights.Contains(13) })
	if s.dialCount != s.connections.TargetCount || circuitCount != onion.ClassCount {
		t.Errorf("%d dials and %d circuits for the height, expected only the first ones", s.dialCount, circuitCount)
	}
}

func TestRetriesOfAWithheldCertifiedBlockBackOffAndDelayNoOther(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	s.dropReplies(func(_ testCircuit, b *testBlock) bool { return b.Header.Height == 13 })
	s.publishBlocks(1)
	s.requirePromptVerdicts(20)
	s.advanceClock(3 * time.Minute)
	getWork := s.measureWork()
	s.advanceClock(5 * time.Minute)
	if _, circuitCount := getWork(); circuitCount > 6*onion.ClassCount {
		t.Errorf("%d circuits in 5 minutes, expected at most %d", circuitCount, 6*onion.ClassCount)
	}
}

// Hints affect only new paths, so the node checks them before the next one, whether or not it loses a circuit.
func TestUnanimousHintsAreBelievedForHalfOfTheRoster(t *testing.T) {
	const relayCount = 21
	for name, requirePath := range map[string]func(s *simulation){
		"lost circuit": func(s *simulation) {
			s.loseCircuits(func(c testCircuit) bool { return c.Class == 0 })
			s.settleEvents()
		},
		"renewal": func(s *simulation) {
			for entryIndex := s.getEntryIndex(); s.getEntryIndex() == entryIndex && len(s.opened) == 0; s.advanceClock(time.Second) {
				s.requireStatus(s.publishBlock(s.newBlock(s.getNextHeight())), StatusAvailable)
			}
		},
	} {
		s := newSimulation(t, relayCount)
		// The node stays only once every connection has sent such hints.
		entries := map[int]bool{}
		for range s.connections.TargetCount {
			s.advanceClock(time.Second)
			entryIndex := s.getEntryIndex()
			entries[entryIndex], s.opened = true, nil
			s.deliverMessage(entryIndex, &lightproto.Hints{Incarnations: make([]onion.Incarnation, relayCount)})
			if downCount := step.CountElements(s.connections.RelayRanks, s.failover.IsDown); downCount > relayCount/3 {
				t.Errorf("the node avoids %d relays before it has checked the hints, expected at most a third", downCount)
			}
			requirePath(s)
			if len(entries) < s.connections.TargetCount && slices.ContainsFunc(s.opened, func(c testCircuit) bool { return c.Entry == entryIndex }) {
				t.Errorf("%s: a circuit follows the hints of entry %d, although a standby contradicts them", name, entryIndex)
			}
		}
		if len(entries) != s.connections.TargetCount {
			t.Errorf("%s: the node tried %d entries, expected %d", name, len(entries), s.connections.TargetCount)
		}
		if downCount := step.CountElements(s.connections.RelayRanks, s.failover.IsDown); downCount != 10 {
			t.Errorf("%s: the node avoids %d relays, expected 10", name, downCount)
		}
	}
}

func TestUnscheduledCircuitsAvoidContacts(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	s.opened = nil
	s.disconnectEntry()
	s.restartNode()
	for _, c := range s.opened {
		if s.connections.IsPreferred(c.Exit) {
			t.Errorf("circuit %+v ends at a contact", c.Path)
		}
	}
}

func TestCircuitsOfAJoiningNodeAreShort(t *testing.T) {
	for _, c := range newLateSimulation(t).opened {
		if c.Heights.Contains(50) && c.Heights.Len() > 13 {
			t.Errorf("the circuit covers the heights %+v, expected at most 13", c.Heights)
		}
	}
}

func TestClassesHaveDistinctExitsAndOpenInRandomOrder(t *testing.T) {
	s := newSimulation(t, 21)
	s.opened = s.opened[:onion.ClassCount]
	exits := map[int]bool{}
	for _, c := range s.opened {
		exits[c.Exit] = true
	}
	if len(exits) != onion.ClassCount || slices.IsSortedFunc(s.opened, func(a, b testCircuit) int { return int(a.Class - b.Class) }) {
		t.Errorf("exits %v, expected %d distinct ones that are not opened in the order of classes", exits, onion.ClassCount)
	}
}

func TestRenewedCircuitsDoNotRevealWhenTheNodeJoined(t *testing.T) {
	early, late := newSimulation(t, 12), newSimulation(t, 12)
	late.publishBlocks(13)
	late.restartNode()
	late.publishBlocks(47)
	early.publishBlocks(60)
	for class := range onion.Class(onion.ClassCount) {
		if a, b := early.findCovering(class, 61).Heights, late.findCovering(class, 61).Heights; a != b {
			t.Errorf("class %d has the heights %v at one node and %v at the other", class, a, b)
		}
	}
}

func TestWithheldCellsReplaceNoSubscription(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	s.serveSamples = func(c testCircuit, b *testBlock) []byte { return make([]byte, len(serveHonestly(c, b))) }
	s.publishBlocks(10)
	if count := step.CountElements(s.opened, func(c testCircuit) bool { return c.Heights.Contains(23) }); count != onion.ClassCount {
		t.Errorf("relays serve %d circuits for the next block, expected %d", count, onion.ClassCount)
	}
}

func TestSuspicionDoesNotLeadAllClassesToOneExit(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	trustedIndex := s.Random.IntN(21)
	s.suspectRelays(func(relayIndex int) bool { return relayIndex != trustedIndex }, 1)
	s.opened = nil
	s.disconnectEntry()
	for _, c := range s.opened {
		if count := step.CountElements(s.opened, func(other testCircuit) bool { return other.Exit == c.Exit }); count > 2 {
			t.Fatalf("exit %d carries %d classes", c.Exit, count)
		}
	}
}

func TestBlocksAreAvailableWithUpToHalfOfTheRelaysDown(t *testing.T) {
	for _, counts := range [][2]int{{6, 3}, {9, 4}, {24, 12}} {
		t.Run(fmt.Sprint(counts), func(t *testing.T) {
			t.Parallel()
			var unknownCounts []int
			for seed := range byte(3) {
				s := newSeededSimulation(t, counts[0], seed)
				s.publishBlocks(2)
				s.killRelays(func(relayIndex int) bool { return relayIndex < counts[1] })
				s.advanceClock(3 * time.Minute)
				blocks := s.publishBlocks(40)
				s.advanceClock(5 * time.Minute)
				unknownCounts = append(unknownCounts, step.CountElements(blocks, func(b *testBlock) bool {
					return s.GetHeaderVerdict(b.hash).Status != StatusAvailable
				}))
			}
			if slices.Max(unknownCounts) > 0 {
				t.Errorf("unknown blocks of 40 by seed = %v, expected none", unknownCounts)
			}
		})
	}
}

func TestEveryBlockIsAvailableAfterRandomFaultsEnd(t *testing.T) {
	for seed := range byte(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 9))
			s := newSeededSimulation(t, []int{6, 9, 16}[seed%3], seed)
			s.Retention = 24 * time.Hour
			s.restartNode()
			s.publishBlocks(2)
			for range 40 {
				relayIndex := random.IntN(len(s.relays))
				switch random.IntN(11) {
				case 0:
					s.restartNode()
				case 1:
					s.disconnectEntry()
				case 2:
					s.relays[relayIndex].isSilent = !s.relays[relayIndex].isSilent
				case 3:
					s.killRelays(func(index int) bool { return index == relayIndex })
				case 4:
					s.clock = s.clock.Add(time.Minute)
					for range random.IntN(20) {
						s.published = append(s.published, s.newBlock(s.getNextHeight()))
					}
				case 5:
					height := s.getNextHeight()
					for _, offset := range random.Perm(6) {
						s.publishBlock(s.newBlock(height + uint64(offset)))
					}
				case 6:
					s.relays[relayIndex].isFull, s.relays[relayIndex].isLate = random.IntN(2) == 0, random.IntN(2) == 0
				case 7:
					s.circuitState = lightproto.CircuitState(random.IntN(3))
				case 8:
					s.RequestHeight(s.clock, random.Uint64N(s.getNextHeight()+3))
				case 9:
					s.deliverMessage(relayIndex, []lightproto.Message{s.newHints(), &lightproto.Refusal{}, &lightproto.Status{Pruned: 1 << 53},
						newRecoveryCall(s.published[0])}[random.IntN(4)])
				default:
					s.publishBlocks(2)
				}
				s.advanceClock(time.Duration(random.IntN(3000)) * time.Millisecond)
			}
			s.circuitState = lightproto.CircuitEstablished
			s.configureRelays(selectAll, func(r *testRelay) { r.isKilled, r.isSilent, r.isFull, r.isLate = false, false, false, false })
			s.reportDown(selectNone)
			s.advanceClock(15 * time.Minute)
			for _, b := range s.published {
				s.requireStatus(b, StatusAvailable)
			}
		})
	}
}

func TestNodeStartsWithUpToHalfOfTheRelaysDown(t *testing.T) {
	for _, counts := range [][2]int{{6, 3}, {9, 4}, {24, 12}} {
		t.Run(fmt.Sprint(counts), func(t *testing.T) {
			s := newSteadySimulation(t, counts[0], 1)
			s.killRelays(func(relayIndex int) bool { return relayIndex < counts[1] })
			s.restartNode()
			s.publishBlocks(3)
			s.requirePromptVerdicts(10)
		})
	}
}

// requirePromptVerdicts publishes count blocks, each of which must be available without a retry.
func (s *simulation) requirePromptVerdicts(count int) {
	s.t.Helper()
	for range count {
		s.requireStatus(s.publishBlock(s.newBlock(s.getNextHeight())), StatusAvailable)
		s.advanceClock(blockInterval)
	}
}

func TestPauseOfUpToHalfOfTheRelaysDelaysOneBlockBriefly(t *testing.T) {
	for _, counts := range [][2]int{{6, 3}, {9, 4}} {
		for runningPosition := range 3 { // Only this connection's relay keeps running. The first is the entry.
			t.Run(fmt.Sprint(counts, runningPosition), func(t *testing.T) {
				s := newSteadySimulation(t, counts[0], byte(runningPosition))
				runningIndex := s.connections.List()[runningPosition].RelayIndex
				var paused []int
				for _, c := range s.connections.List() {
					paused = append(paused, c.RelayIndex)
				}
				others := slices.DeleteFunc(s.Random.Perm(counts[0]), func(relayIndex int) bool { return slices.Contains(paused, relayIndex) })
				paused = append(step.RemoveElement(paused, runningIndex), others...)[:counts[1]]
				isPaused := func(relayIndex int) bool { return slices.Contains(paused, relayIndex) }
				s.configureRelays(isPaused, func(relay *testRelay) { relay.isSilent = true })
				b := s.publishBlock(s.newBlock(13))
				s.advanceClock(3500 * time.Millisecond)
				s.reportDown(isPaused)
				s.advanceClock(2 * step.EntryTimeout) // The node may try two paused standbys.
				s.requireStatus(b, StatusAvailable)
				s.requirePromptVerdicts(20) // The node closes the silent connections meanwhile.
			})
		}
	}
}

func TestRetriesOfWithheldBlocksStarveNoBlockBetweenThem(t *testing.T) {
	for name, isDropped := range map[string]bool{"invalid samples": false, "dropped replies": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const period = 4
			s := newSteadySimulation(t, 9, 1)
			s.serveSamples = func(c testCircuit, b *testBlock) []byte {
				samples := serveHonestly(c, b)
				switch {
				case b.Header.Height%period == 0:
					return samples
				case isDropped:
					return nil
				}
				return make([]byte, len(samples))
			}
			s.publishBlocks(1)
			for range 15 {
				s.requireStatus(s.publishBlocks(period)[period-2], StatusAvailable) // Within two block intervals.
			}
		})
	}
}

// Such a circuit would be charged as urgent, and drain the budget that renewals need.
func TestRetriesOfWithheldBlocksShareNoCircuitWithTheNextHeight(t *testing.T) {
	s := newSteadySimulation(t, 9, 1)
	s.serveSamples = func(c testCircuit, b *testBlock) []byte { return make([]byte, len(serveHonestly(c, b))) }
	for range 40 {
		openedCount := len(s.opened)
		height := s.publishBlock(s.newBlock(s.getNextHeight())).Header.Height
		if s.advanceClock(2 * time.Second); height%10 == 0 {
			s.disconnectEntry()
		}
		for _, c := range s.opened[openedCount:] {
			if c.Heights.First+step.Lookahead < height && c.Heights.Last > height {
				t.Fatalf("a circuit opened at height %d covers %v", height, c.Heights)
			}
		}
	}
}

// A standby reads a flood of polls slowly, which would delay the request for a fraud proof.
func TestEntryThatAlternatesItsHintsCausesFewPollsAndIsReplaced(t *testing.T) {
	s := newSteadySimulation(t, 21, 1)
	entryIndex, initialPollCount := s.getEntryIndex(), s.pollCount
	for range 1000 {
		s.deliverMessage(entryIndex, &lightproto.Hints{Incarnations: make([]onion.Incarnation, len(s.relays))})
		s.deliverMessage(entryIndex, s.newHints())
	}
	s.settleEvents()
	if count := (s.pollCount - initialPollCount) / s.connections.TargetCount; count > failover.HealthBurst+1 || s.getEntryIndex() == entryIndex {
		t.Errorf("%d polls per connection with entry %d, expected at most %d with another entry than %d",
			count, s.getEntryIndex(), failover.HealthBurst+1, entryIndex)
	}
}
