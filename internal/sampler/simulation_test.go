package sampler

import (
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
	"github.com/baltra/dasnet/internal/square"
)

const testRetention = 10 * time.Minute

type mapStore map[string][]byte

func (m mapStore) Get(key string) ([]byte, error) { return m[key], nil }
func (m mapStore) List() ([]string, error)        { return slices.Collect(maps.Keys(m)), nil }

type testBlock struct {
	lightproto.Announcement
	hash  header.Hash
	cells *square.Square
}

// testCircuit is an opened request, as all three relays together see it.
type testCircuit struct {
	onion.Request
	id   uint16
	keys onion.Keys
}

func (c testCircuit) getCellIndex(b *testBlock) int {
	return c.Seed.DeriveCellIndex(b.hash, b.cells.Geometry())
}

func serveHonestly(c testCircuit, b *testBlock) []byte {
	return b.cells.AppendSample(nil, c.ShardIndex, c.getCellIndex(b))
}

// simulation drives one Sampler in simulated time, and plays every server with their real keys.
type simulation struct {
	*Sampler
	t        testing.TB
	keys     map[roster.NodeID]*roster.PrivateKey
	store    mapStore
	clock    time.Time
	skew     time.Duration // Of the light node's wall clock.
	verdicts []Verdict

	// serveSample returns nil to drop a reply.
	serveSample func(testCircuit, *testBlock) []byte
	// beaconDelay is how far behind an entry's beacons are.
	beaconDelay   map[int]time.Duration
	feeds         map[int]*beaconFeed
	ignoresAudits func(entryIndex int) bool
	// hiddenHeights holds the height that an entry omits from its answers to queries.
	hiddenHeights           map[int]uint64
	hints                   []int
	claims                  lightproto.Beacon
	isOffline, ignoresDials bool
	silentRelays            []int
	helloDelay              map[int]time.Duration

	published     []*testBlock
	entries       map[int]map[uint16]testCircuit // Open circuits, by connected entry.
	opened        []testCircuit
	circuitsByTag map[onion.ReplayTag]testCircuit
	uplink        []lightproto.Message
	dialCount     int
}

func newSimulation(t testing.TB, relayCount int) *simulation {
	network, keys := rostertest.NewNetwork(t, 6, relayCount)
	s := &simulation{t: t, keys: keys, store: mapStore{}, clock: chainStart.Add(time.Minute), serveSample: serveHonestly, beaconDelay: map[int]time.Duration{}}
	s.feeds = map[int]*beaconFeed{}
	s.hiddenHeights, s.circuitsByTag = map[int]uint64{}, map[onion.ReplayTag]testCircuit{}
	s.Sampler = &Sampler{Config: Config{
		Network: network, Secret: Secret{1}, Store: s.store, Retention: testRetention, Logger: slog.New(slog.DiscardHandler),
		WallClock: func() time.Time { return s.clock.Add(s.skew) }, Random: rand.New(rand.NewPCG(1, 2)),
	}}
	s.restartNode()
	return s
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
	s.entries = map[int]map[uint16]testCircuit{}
	s.settleEvents()
}

func (s *simulation) getProducerKey() *roster.PrivateKey {
	return s.keys[roster.NodeID{Role: roster.RoleProducer}]
}

func (s *simulation) getRelayKey(relayIndex int) *roster.PrivateKey {
	return s.keys[roster.NodeID{Role: roster.RoleRelay, Index: relayIndex}]
}

func (s *simulation) signSquare(height uint64, cells *square.Square) *testBlock {
	signed := header.Sign(s.Network, s.getProducerKey(), height, cells.Commitment())
	return &testBlock{lightproto.Announcement{Header: signed, ShardRoots: cells.RootList().ShardRoots()}, signed.Hash(), cells}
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
	b.Certificate = headertest.Certify(s.t, s.Network, s.keys, b.hash)
	return b
}

// publishBlock announces b, and pushes its samples on every open circuit.
func (s *simulation) publishBlock(b *testBlock) *testBlock {
	s.published = append(s.published, b)
	for entryIndex, circuits := range s.entries {
		s.deliverMessage(entryIndex, &b.Announcement)
		s.deliverMessage(entryIndex, s.newReplies(b, slices.Collect(maps.Values(circuits))...))
	}
	s.settleEvents()
	return b
}

func (s *simulation) deliverMessage(entryIndex int, message lightproto.Message) {
	s.HandleData(s.clock, entryIndex, lightproto.Append(nil, message))
}

func (s *simulation) newReplies(b *testBlock, circuits ...testCircuit) *lightproto.Replies {
	replies := &lightproto.Replies{HeaderHash: b.hash}
	for _, c := range circuits {
		if sample := s.serveSample(c, b); sample != nil && c.Heights.Contains(b.Header.Height) {
			reply := c.keys.Middle.WrapReply(nil, 0, c.keys.Exit.SealReply(nil, &b.hash, sample))
			replies.ReplySize = len(reply)
			replies.Add(c.id, reply)
		}
	}
	return replies
}

func (s *simulation) advanceClock(duration time.Duration) {
	for deadline := s.clock.Add(duration); s.clock.Before(deadline); s.settleEvents() {
		s.clock = s.clock.Add(100 * time.Millisecond)
		for entryIndex := range s.entries {
			s.deliverMessage(entryIndex, &lightproto.Beacons{})
			if feed := s.feeds[entryIndex]; feed != nil && s.clock.Sub(feed.sentAt) >= lightproto.HeartbeatInterval {
				s.sendBeacons(entryIndex)
			}
		}
	}
}

// settleEvents performs the Sampler's actions until it has none.
func (s *simulation) settleEvents() {
	for {
		output := s.Advance(s.clock)
		s.verdicts = append(s.verdicts, output.Verdicts...)
		for _, write := range output.Writes {
			if s.store[write.Key] = write.Value; write.Value == nil {
				delete(s.store, write.Key)
			}
		}
		for _, entryIndex := range output.Disconnects {
			delete(s.entries, entryIndex)
		}
		for _, entryIndex := range output.Dials {
			s.acceptConnection(entryIndex)
		}
		for _, sent := range output.Messages {
			s.requireNoError(lightproto.Decode(sent.Data, func(message lightproto.Message) error {
				s.answerMessage(sent.RelayIndex, message)
				return nil
			}))
		}
		if len(output.Dials)+len(output.Messages) == 0 {
			return
		}
	}
}

func (s *simulation) acceptConnection(entryIndex int) {
	if s.dialCount++; s.isOffline {
		s.HandleDisconnect(s.clock, entryIndex)
		return
	}
	if s.ignoresDials || slices.Contains(s.silentRelays, entryIndex) {
		return
	}
	s.entries[entryIndex] = map[uint16]testCircuit{}
	delete(s.feeds, entryIndex)
	s.deliverMessage(entryIndex, &lightproto.Hints{RelayIndices: s.hints})
	hello := &lightproto.Hello{Time: s.clock.Add(-s.helloDelay[entryIndex])}
	if count := len(s.published); count > 0 {
		hello.Oldest, hello.Head = s.published[0].Header.Height, s.published[count-1].Header.Height
		s.deliverMessage(entryIndex, &s.published[count-1].Announcement)
	}
	s.deliverMessage(entryIndex, hello)
}

func (s *simulation) answerMessage(entryIndex int, message lightproto.Message) {
	switch typed := message.(type) {
	case *lightproto.Open:
		s.acceptCircuit(entryIndex, typed)
	case *lightproto.Move:
		s.acceptMove(entryIndex, typed)
	case *lightproto.Close:
		delete(s.entries[entryIndex], typed.CircuitID)
	case *lightproto.GetHeaders:
		for _, b := range s.published {
			if typed.Heights.Contains(b.Header.Height) && b.Header.Height != s.hiddenHeights[entryIndex] {
				s.deliverMessage(entryIndex, &b.Announcement)
			}
		}
	case *lightproto.Audit:
		s.feeds[entryIndex] = &beaconFeed{witnesses: typed.Witnesses}
		s.sendBeacons(entryIndex)
	default:
		s.uplink = append(s.uplink, message)
	}
}

func (s *simulation) acceptCircuit(entryIndex int, open *lightproto.Open) {
	forward, middleKey, err := open.Layer.Open(s.Network, s.getRelayKey(open.MiddleIndex).Onion, entryIndex, open.Heights)
	s.requireNoError(err)
	subscription, exitKey, err := forward.Layer.Open(s.Network, s.getRelayKey(forward.ExitIndex).Onion, open.MiddleIndex, open.Heights)
	s.requireNoError(err)
	path := onion.Path{Entry: entryIndex, Middle: open.MiddleIndex, Exit: forward.ExitIndex}
	c := testCircuit{onion.Request{Path: path, Subscription: subscription, Heights: open.Heights}, open.CircuitID, onion.Keys{Middle: middleKey, Exit: exitKey}}
	s.opened, s.circuitsByTag[open.Layer.ReplayTag()] = append(s.opened, c), c
	s.serveCircuit(c)
}

func (s *simulation) acceptMove(entryIndex int, move *lightproto.Move) {
	c := s.circuitsByTag[move.Ticket.ReplayTag()]
	if c.keys.Middle.OpenMove(&move.Ticket, entryIndex, move.Heights) == 0 || move.Heights.First+lightproto.ReplayedHeightCount <= s.head {
		s.t.Fatalf("move of heights %+v at head %d has an invalid ticket, or needs replies that middles have discarded", move.Heights, s.head)
	}
	c.id, c.Entry, c.Heights = move.CircuitID, entryIndex, move.Heights
	s.serveCircuit(c)
}

func (s *simulation) serveCircuit(c testCircuit) {
	path, entryIndex := c.Path, c.Entry
	if path.Entry == path.Middle || path.Middle == path.Exit || path.Exit == path.Entry || len(s.entries[entryIndex]) >= lightproto.MaxCircuitCount {
		s.t.Fatalf("path %+v repeats a relay, or %d circuits exceed the quota", path, len(s.entries[entryIndex]))
	}
	s.entries[entryIndex][c.id] = c
	s.deliverMessage(entryIndex, &lightproto.CircuitStatus{CircuitID: c.id, Established: true})
	for _, b := range s.published {
		if c.Heights.Contains(b.Header.Height) {
			s.deliverMessage(entryIndex, s.newReplies(b, c))
		}
	}
}
