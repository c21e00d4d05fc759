package sampler

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// audience selects the circuits on which colluding exits serve a withheld block.
type audience int

const (
	audienceNone audience = iota
	audienceAll
	audienceRetries
)

// disclosure simulates just under half of the relays, which forge hints and serve withheld blocks.
type disclosure struct {
	*simulation
	random          *rand.Rand
	honestRelays    []int
	withheldHeights []uint64
	isServed        map[uint64]func(testCircuit) bool // By withheld height.
}

func newSeededSimulation(t testing.TB, relayCount, seed int) *simulation {
	s := newSimulation(t, relayCount)
	clear(s.store)
	s.Secret, s.opened = Secret{2, byte(seed), byte(seed >> 8)}, nil
	s.restartNode()
	return s
}

func newDisclosure(t testing.TB, relayCount, seed int, isEntryHonest bool) *disclosure {
	d := &disclosure{simulation: newSeededSimulation(t, relayCount, seed), random: rand.New(rand.NewPCG(uint64(seed), 0)), isServed: map[uint64]func(testCircuit) bool{}}
	d.honestRelays = removeElement(d.random.Perm(relayCount), d.primary.relayIndex)[:relayCount/2+1]
	if isEntryHonest {
		d.honestRelays[0] = d.primary.relayIndex
	}
	d.dropReplies(func(c testCircuit, b *testBlock) bool {
		isServed := d.isServed[b.Header.Height]
		return isServed != nil && (slices.Contains(d.honestRelays, c.Exit) || !isServed(c))
	})
	d.publishHonestBlock(4 * time.Second)
	return d
}

// publishWithheldBlock publishes the next height, and advances the clock by interval.
func (d *disclosure) publishWithheldBlock(served audience, interval time.Duration) {
	isEntryHonest := slices.Contains(d.honestRelays, d.primary.relayIndex)
	if !isEntryHonest {
		d.random.Shuffle(len(d.honestRelays), func(i, j int) { d.honestRelays[i], d.honestRelays[j] = d.honestRelays[j], d.honestRelays[i] })
		d.deliverMessage(d.primary.relayIndex, &lightproto.Hints{RelayIndices: d.honestRelays})
		d.settleEvents()
	}
	height, lastCircuitID := d.head+1, d.lastCircuitID
	d.isServed[height] = func(c testCircuit) bool {
		return served == audienceAll || (served == audienceRetries && c.id > lastCircuitID)
	}
	d.publishBlock(d.newBlock(height))
	if d.withheldHeights = append(d.withheldHeights, height); isEntryHonest {
		d.deliverMessage(d.primary.relayIndex, &lightproto.Hints{UnverifiedHeights: d.withheldHeights})
	}
	d.advanceClock(interval)
}

// publishHonestBlock publishes the next height, advances the clock by interval, and returns the verdict's latency up to interval.
func (d *disclosure) publishHonestBlock(interval time.Duration) time.Duration {
	d.claims.VerifiedMask = d.claims.VerifiedMask<<(d.head+1-d.claims.Head) | 1
	d.claims.Head = d.head + 1
	latency := d.measureLatency(d.publishBlock(d.newBlock(d.head+1)), interval)
	d.advanceClock(interval - latency)
	return latency
}

// measureLatency advances the clock until b is available or timeout has passed.
func (s *simulation) measureLatency(b *testBlock, timeout time.Duration) time.Duration {
	start := s.clock
	for s.GetHeaderVerdict(b.hash).Status != StatusAvailable && s.clock.Sub(start) < timeout {
		s.advanceClock(100 * time.Millisecond)
	}
	return s.clock.Sub(start)
}

func TestHonestBlockAfterForgedHintsNeedsNoRetry(t *testing.T) {
	for seed := range 20 {
		d := newDisclosure(t, 9, seed, false)
		for _, interval := range []time.Duration{300 * time.Millisecond, 300 * time.Millisecond, 4 * time.Second} {
			d.publishWithheldBlock(audienceAll, interval)
		}
		if latency := d.publishHonestBlock(4 * time.Second); latency > 0 {
			t.Errorf("seed %d: verdict latency %v, expected 0", seed, latency)
		}
	}
}

func TestDisclosuresCostFewCircuits(t *testing.T) {
	const seedCount = 3
	for _, test := range []struct {
		served          audience
		isEntryHonest   bool
		maxCircuitCount int
	}{{audienceAll, true, 4}, {audienceNone, false, 40}, {audienceAll, false, 65}, {audienceRetries, false, 100}} {
		circuitCount := 0
		for seed := range seedCount {
			d := newDisclosure(t, 64, seed, test.isEntryHonest)
			d.opened = nil
			for range 3 {
				d.publishWithheldBlock(test.served, 8*time.Second)
			}
			d.publishHonestBlock(4 * time.Second)
			circuitCount += len(d.opened)
		}
		if circuitCount > seedCount*test.maxCircuitCount {
			t.Errorf("%+v: %d circuits per node", test, circuitCount/seedCount)
		}
	}
}

func TestRetriesOfAWithheldBlockReplaceNoSubscription(t *testing.T) {
	s := newSimulation(t, 64)
	s.dropReplies(func(c testCircuit, _ *testBlock) bool { return c.Heights.Last > 1 || c.ShardIndex == 31 })
	s.opened, s.claims = nil, lightproto.Beacon{Head: 1, VerifiedMask: 1}
	b := s.publishBlock(s.newBlock(1))
	s.advanceClock(5 * time.Second)
	s.requireStatus(b, StatusUnknown)
	subscriptions := slices.DeleteFunc(slices.Clone(s.opened), func(c testCircuit) bool { return c.Heights.Last == 1 })
	if len(s.opened) < 30 || len(subscriptions) > 1 {
		t.Errorf("%d subscriptions among %d circuits, expected 1 renewal among at least 30", len(subscriptions), len(s.opened))
	}
}

func TestBlockWithoutAnySampleNeedsOneTimeout(t *testing.T) {
	for seed := range 20 {
		s := newSeededSimulation(t, 12, seed)
		s.dropReplies(func(testCircuit, *testBlock) bool { return true })
		b := s.publishBlock(s.newBlock(1))
		s.serveSample, s.claims = serveHonestly, lightproto.Beacon{Head: 1, VerifiedMask: 1}
		if latency := s.measureLatency(b, time.Minute); latency > 5*time.Second {
			t.Errorf("seed %d: verdict latency %v, expected at most 5s", seed, latency)
		}
	}
}

func TestUnclaimedBlockIsRetriedOnceABeaconClaimsIt(t *testing.T) {
	s := newSimulation(t, 12)
	s.dropReplies(func(testCircuit, *testBlock) bool { return true })
	b := s.publishBlock(s.newBlock(1))
	s.advanceClock(14 * time.Second)
	s.opened = nil
	if s.advanceClock(10 * time.Second); len(s.opened) > 0 {
		t.Errorf("%d circuits for an unclaimed block, expected 0", len(s.opened))
	}
	s.serveSample, s.claims = serveHonestly, lightproto.Beacon{Head: 1, VerifiedMask: 1}
	s.advanceClock(9*time.Second + sampleTimeout)
	if s.requireStatus(b, StatusAvailable); s.dialCount != 1 {
		t.Errorf("%d dials, expected 1", s.dialCount)
	}
}
