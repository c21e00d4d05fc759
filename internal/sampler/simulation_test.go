package sampler

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"hash"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/sampler/connections"
	"github.com/baltra/dasnet/internal/sampler/verdict"
	"github.com/baltra/dasnet/internal/square"
)

const testRetention, blockInterval = 10 * time.Minute, 4 * time.Second

const (
	StatusUnknown, StatusAvailable, StatusRejected = verdict.StatusUnknown, verdict.StatusAvailable, verdict.StatusRejected
	EvidenceFraudProof, EvidenceCertificate        = verdict.EvidenceFraudProof, verdict.EvidenceCertificate
)

type (
	Status   = verdict.Status
	Evidence = verdict.Evidence
)

type mapStore map[string][]byte

func (m mapStore) Get(key string) ([]byte, error) { return m[key], nil }
func (m mapStore) List() ([]string, error)        { return slices.Collect(maps.Keys(m)), nil }

type testBlock struct {
	lightproto.Announcement
	hash  header.Hash
	cells *square.Square
	// publishedAt is set by publishBlock.
	publishedAt time.Time
}

type testTimer struct {
	dueAt time.Time
	run   func()
}

// simulation drives one Sampler in simulated time, and plays every server with their real keys.
type simulation struct {
	*Sampler
	Config
	t      testing.TB
	keys   map[roster.NodeID]*roster.PrivateKey
	store  mapStore
	clock  time.Time
	tickAt time.Time
	skew   time.Duration // Of the light node's wall clock.

	relays            []*testRelay
	keyCaches         []*onion.KeyCache
	keysSeenByEntries []onion.EncapsulatedKey
	// serveSamples returns nil to drop a reply.
	serveSamples func(testCircuit, *testBlock) []byte
	// isObstructing selects the relays that invalidate every reply as an entry or a middle.
	isStoppedAsHop, isObstructing func(relayIndex int) bool
	timers                        []testTimer             // In ascending order of time.
	circuitState                  lightproto.CircuitState // The answer to a valid request.
	published                     []*testBlock
	skippedHeights                []uint64 // Relays report these as unused.
	weights                       []uint8  // For the hints.
	restartCount                  int      // Of all relays. It determines their incarnations.
	frauds                        []*lightproto.Fraud

	verdicts             []Verdict
	opened               []testCircuit
	uplink               []lightproto.Message
	dialCount, pollCount int
	writeCount           int // Of link messages from the node.
	radio                radio
	trace                hash.Hash // Of every Output.
}

func newTestNetwork(t testing.TB, relayCount int) (*roster.Network, map[roster.NodeID]*roster.PrivateKey) {
	network, keys := rostertest.NewNetwork(t, 6, relayCount)
	network.MinBlockInterval = roster.DefaultMinBlockInterval
	for relayIndex := range network.Relays { // The identity keys determine the node's ranks, which must depend only on the seed.
		network.Relays[relayIndex].IdentityKey = bytes.Repeat([]byte{byte(relayIndex), byte(relayIndex >> 8)}, 16)
	}
	return network, keys
}

// newSimulation returns a node that holds all of its connections.
func newSimulation(t testing.TB, relayCount int) *simulation {
	return newSeededSimulation(t, relayCount, 1)
}

func newSeededSimulation(t testing.TB, relayCount int, seed byte) *simulation {
	network, keys := newTestNetwork(t, relayCount)
	return newSimulationOn(t, network, keys, seed)
}

func newSimulationOn(t testing.TB, network *roster.Network, keys map[roster.NodeID]*roster.PrivateKey, seed byte) *simulation {
	s := &simulation{
		t: t, keys: keys, store: mapStore{}, clock: time.Unix(1_800_000_000, 0), trace: sha256.New(),
		serveSamples: serveHonestly, circuitState: lightproto.CircuitEstablished,
	}
	s.isStoppedAsHop, s.isObstructing = s.isStopped, selectNone
	for relayIndex := range network.Relays {
		s.keyCaches = append(s.keyCaches, onion.NewKeyCache(network, s.getRelayKey(relayIndex).Onion, 1<<16))
		s.relays = append(s.relays, &testRelay{})
	}
	s.Config = Config{
		Network: network, Secret: Secret{seed}, Store: s.store, Retention: testRetention, Logger: slog.New(slog.DiscardHandler),
		WallClock: func() time.Time { return s.clock.Add(s.skew) }, Random: rand.New(rand.NewPCG(uint64(seed), 2)),
	}
	s.restartNode()
	s.advanceClock(10 * time.Second)
	return s
}

// runWithSeeds runs test in parallel for each seed below seedCount, and for each of regressionSeeds.
func runWithSeeds(t *testing.T, seedCount byte, regressionSeeds []byte, test func(t *testing.T, seed byte)) {
	seeds := slices.Clone(regressionSeeds)
	for seed := range seedCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func (s *simulation) configureRelays(isSelected func(relayIndex int) bool, configure func(*testRelay)) {
	for relayIndex, relay := range s.relays {
		if isSelected(relayIndex) {
			configure(relay)
		}
	}
}

// getEntryIndex returns -1 if the node has not subscribed.
func (s *simulation) getEntryIndex() int {
	if entry := s.connections.Entry(); entry != nil {
		return entry.RelayIndex
	}
	return -1
}

// listCircuits returns the circuits that the entry holds.
func (s *simulation) listCircuits() []testCircuit {
	if s.getEntryIndex() < 0 {
		return nil
	}
	return s.relays[s.getEntryIndex()].circuits
}

func (s *simulation) findCovering(class onion.Class, height uint64) testCircuit {
	return s.listCircuits()[slices.IndexFunc(s.listCircuits(), func(c testCircuit) bool { return c.Class == class && c.Heights.Contains(height) })]
}

// loseCircuits makes the entry end the circuits for which isLost is true.
func (s *simulation) loseCircuits(isLost func(testCircuit) bool) {
	relay := s.relays[s.getEntryIndex()]
	lost := slices.DeleteFunc(slices.Clone(relay.circuits), func(c testCircuit) bool { return !isLost(c) })
	relay.circuits = slices.DeleteFunc(relay.circuits, isLost)
	for _, c := range lost {
		s.deliverMessage(c.Entry, &lightproto.CircuitStatus{CircuitID: c.id})
	}
}

// suspectRelays makes the node act as if count circuits through each selected relay had failed.
func (s *simulation) suspectRelays(isSelected func(relayIndex int) bool, count int) {
	for range count {
		for relayIndex := range s.relays {
			if isSelected(relayIndex) {
				s.circuits.SuspectRelay(relayIndex)
			}
		}
	}
}

func (s *simulation) exhaustBudget() {
	for s.environment.SpendBudget(1, 0) {
	}
}

func (s *simulation) queryHeight(c *connections.Connection, height uint64) {
	s.connections.SendMessage(c, &lightproto.GetHeaders{Heights: onion.HeightRange{First: height, Last: height}})
}

func (s *simulation) disconnectEntry() {
	if s.connections.Entry() != nil {
		s.HandleDisconnect(s.clock, s.getEntryIndex())
	}
	s.settleEvents()
}

func (s *simulation) listOpened(class onion.Class, height uint64) []testCircuit {
	return slices.DeleteFunc(slices.Clone(s.opened), func(c testCircuit) bool { return c.Class != class || !c.Heights.Contains(height) })
}

func (s *simulation) requireNoError(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *simulation) requireStatus(b *testBlock, expected Status) {
	s.t.Helper()
	if verdict := s.GetHeaderVerdict(b.hash); verdict.Status != expected || verdict.Reason == "" {
		s.t.Fatalf("verdict at height %d = %+v, expected %v with a reason", b.Header.Height, verdict, expected)
	}
}

func (s *simulation) restartNode() {
	var err error
	s.Sampler, err = New(s.Config)
	s.requireNoError(err)
	s.configureRelays(selectAll, (*testRelay).closeConnection)
	s.settleEvents()
}

// restartAll restarts the light node while all relays restart.
func (s *simulation) restartAll() {
	s.restartCount++
	s.restartNode()
}

func (s *simulation) getProducerKey() *roster.PrivateKey {
	return s.keys[roster.NodeID{Role: roster.RoleProducer}]
}

func (s *simulation) getRelayKey(relayIndex int) *roster.PrivateKey {
	return s.keys[roster.NodeID{Role: roster.RoleRelay, Index: relayIndex}]
}

func (s *simulation) signSquare(height uint64, cells *square.Square) *testBlock {
	signed := header.Sign(s.Network, s.getProducerKey(), height, cells.Commitment())
	return &testBlock{lightproto.Announcement{Header: signed, ShardRoots: cells.RootList().ShardRoots()}, signed.Hash(), cells, time.Time{}}
}

func (s *simulation) newUncertifiedBlock(height uint64) *testBlock {
	data := make([]byte, 1024)
	for index := range data {
		data[index] = byte(s.Random.Uint32())
	}
	cells, err := square.Extend(data)
	s.requireNoError(err)
	return s.signSquare(height, cells)
}

func (s *simulation) newBlock(height uint64) *testBlock {
	b := s.newUncertifiedBlock(height)
	b.Certificate = headertest.CertifyJoint(s.t, s.Network, s.keys, b.hash)
	return b
}

func (s *simulation) getNextHeight() (height uint64) {
	for _, b := range s.published {
		height = max(height, b.Header.Height)
	}
	return height + 1
}

// publishBlocks publishes the next count blocks, and waits blockInterval after each.
func (s *simulation) publishBlocks(count int) (blocks []*testBlock) {
	for range count {
		blocks = append(blocks, s.publishBlock(s.newBlock(s.getNextHeight())))
		s.advanceClock(blockInterval)
	}
	return blocks
}

// advanceClock calls Advance only at the times that the Sampler asks for.
func (s *simulation) advanceClock(duration time.Duration) {
	deadline := s.clock.Add(duration)
	for s.settleEvents(); !s.getNextEventTime().After(deadline); s.settleEvents() {
		s.clock = s.getNextEventTime()
	}
	s.clock = deadline
}

func (s *simulation) getNextEventTime() time.Time {
	if len(s.timers) > 0 && s.timers[0].dueAt.Before(s.tickAt) {
		return s.timers[0].dueAt
	}
	return s.tickAt
}

// settleEvents lets the running relays and the Sampler act until none has anything left to do.
func (s *simulation) settleEvents() {
	hasInput := func(relay *testRelay) bool { return len(relay.unread) > 0 && !relay.isSilent }
	for ; len(s.timers) > 0 && !s.timers[0].dueAt.After(s.clock); s.timers = s.timers[1:] {
		s.timers[0].run()
	}
	for isFirst := true; isFirst || slices.ContainsFunc(s.relays, hasInput); isFirst = false {
		s.answerMonitors()
		for _, relay := range s.relays {
			for hasInput(relay) {
				handleInput := relay.unread[0]
				relay.unread = relay.unread[1:]
				handleInput()
			}
		}
		s.performActions(s.Advance(s.clock))
	}
}

func (s *simulation) performActions(output Output) {
	s.requireNoError(json.NewEncoder(s.trace).Encode(output))
	s.tickAt = s.clock.Add(output.TickDelay)
	s.verdicts = append(s.verdicts, output.Verdicts...)
	if len(output.Disconnects)+len(output.Dials)+len(output.Messages) > 0 {
		s.radio.recordTraffic(s.clock)
	}
	for _, write := range output.Writes {
		s.store[write.Key] = write.Value
		if write.Value == nil {
			delete(s.store, write.Key)
		}
	}
	for _, relayIndex := range output.Disconnects {
		s.relays[relayIndex].closeConnection()
	}
	for _, dial := range output.Dials {
		s.dialCount++
		s.startDial(dial.RelayIndex)
	}
	for _, sent := range output.Messages {
		s.writeCount++
		relay := s.relays[sent.RelayIndex]
		s.requireNoError(lightproto.Decode(sent.Data, func(message lightproto.Message) error {
			relay.unread = append(relay.unread, func() { s.answerMessage(sent.RelayIndex, message) })
			return nil
		}))
	}
}
