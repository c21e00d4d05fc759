// Package forwarding simulates dispersal and certification on links of limited rate. The transport, the producer's
// Sender, the forwarders' Queue and the votes are real. Servers count rows instead of decoding them, and report no
// stalls. The clock is simulated, and links share a node's rate fairly, without congestion control.
// See journal/forwarding.md.
package forwarding

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/server/broadcast"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/forwarding"
	"github.com/baltra/dasnet/internal/server/peerset"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
	"github.com/baltra/dasnet/internal/server/voting"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

var (
	storageCount  = flag.Int("storage", 6, "storage nodes")
	relayCount    = flag.Int("relays", 6, "relays")
	blockMiB      = flag.Int("block-mib", 1, "block length")
	megabits      = flag.Int64("mbit", 1000, "each node's link rate")
	isWideArea    = flag.Bool("wide-area", true, "three regions with round trips of 90, 145 and 240 ms, instead of -round-trip")
	roundTrip     = flag.Duration("round-trip", 2*time.Millisecond, "round trip of every link")
	steadyCount   = flag.Int("steady", 2, "blocks before the burst")
	interval      = flag.Duration("interval", 2*time.Second, "time between those")
	burstCount    = flag.Int("burst", 3, "blocks of the burst")
	burstInterval = flag.Duration("burst-interval", time.Second, "time between those")
	deadCount     = flag.Int("dead", 0, "storage nodes that never start")
	slowCount     = flag.Int("slow", 0, "storage nodes with the rate of -slow-mbit")
	slowMegabits  = flag.Int64("slow-mbit", 150, "link rate of the slow nodes")
	hasOutage     = flag.Bool("outage", false, "a quarter of the servers go silent 300 ms into the burst's second block")
	isPaced       = flag.Bool("paced", true, "forward through the Queue, instead of writing to all links at once")
)

// verifyTimePerMiB covers decoding and the write of the shards.
const verifyTimePerMiB = 7 * time.Millisecond

// blockTimes holds durations from a block's submission.
type blockTimes struct {
	start                     time.Time
	relays, storage, receipts []time.Duration
	certified                 []time.Duration // at the relays
	rowCount                  int
}

type simulation struct {
	mutex  sync.Mutex
	blocks []*blockTimes // by height - 1
}

func (s *simulation) record(height uint64, selectList func(*blockTimes) *[]time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	list := selectList(s.blocks[height-1])
	*list = append(*list, time.Since(s.blocks[height-1].start).Round(time.Millisecond))
}

type server struct {
	*simulation
	runtime   *service.Runtime
	peers     peerset.Set
	queue     *forwarding.Queue
	certifier *voting.Certifier

	stateMutex sync.Mutex
	rows       map[uint64]*dispersalproto.RowSet
	firstTimes map[uint64]time.Time
	certified  sync.Map
}

func (s *server) handleRows(_ roster.NodeID, payload []byte) error {
	message, _ := dispersalproto.DecodeBlockMessage(payload)
	geometry, height := message.Header.Commitment.Geometry(), message.Header.Height
	rows, encoded, err := dispersalproto.DecodeRows(geometry, message.Body)
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if s.rows[height] == nil {
		s.rows[height], s.firstTimes[height] = new(dispersalproto.RowSet), time.Now()
	}
	if message.Flags&dispersalproto.RowsAssigned != 0 {
		s.mutex.Lock()
		s.blocks[height-1].rowCount += len(rows)
		s.mutex.Unlock()
		for index := range encoded {
			encoded[index] = bytes.Clone(encoded[index])
		}
		s.forwardRows(dispersalproto.BlockPrefix{Header: message.Header}, encoded)
	}
	previousCount := s.rows[height].Count()
	for _, row := range rows {
		s.rows[height].Add(row.Row)
	}
	if previousCount >= geometry.DataRowCount() || s.rows[height].Count() < geometry.DataRowCount() {
		return err
	}
	if s.certifier == nil {
		s.record(height, func(b *blockTimes) *[]time.Duration { return &b.relays })
		return err
	}
	s.record(height, func(b *blockTimes) *[]time.Duration { return &b.storage })
	time.AfterFunc(time.Duration(*blockMiB)*verifyTimePerMiB, func() {
		s.certifier.SubmitVote(message.Header, header.SignVote(s.runtime.Key, message.Header.Hash()))
	})
	return err
}

func (s *server) forwardRows(prefix dispersalproto.BlockPrefix, rows [][]byte) {
	if *isPaced {
		s.queue.Add(forwarding.Batch{Prefix: prefix, Rows: rows, BlockTime: s.firstTimes[prefix.Header.Height]})
		return
	}
	recipients := s.peers.ListConnected()
	slices.Reverse(recipients)
	broadcast.NewRowMessages(prefix, rows).Send(s.runtime, recipients...)
}

func (s *server) handleRecord(_ roster.NodeID, payload []byte) error {
	record, err := dispersalproto.DecodeRecord(payload)
	if record.Certificate == nil {
		return err
	}
	if _, isKnown := s.certified.LoadOrStore(record.Header.Height, true); !isKnown && s.certifier == nil {
		s.record(record.Header.Height, func(b *blockTimes) *[]time.Duration { return &b.certified })
	} else if !isKnown {
		s.certifier.CancelHeader(record.Header.Hash())
	}
	return err
}

func (s *server) needsVotes(voted header.Header) bool {
	_, isCertified := s.certified.Load(voted.Height)
	return !isCertified
}

func (s *server) publishCertificate(certified header.Header, certificate header.Certificate) {
	if _, isKnown := s.certified.LoadOrStore(certified.Height, true); !isKnown {
		payload := dispersalproto.EncodeRecord(ledger.Record{Header: certified, Certificate: certificate})
		s.peers.SendControl(slices.Concat(s.peers.Producers, s.peers.Relays, s.peers.Storage), dispersalproto.KindRecord, payload)
	}
}

func newConditions(storage []roster.NodeID) transporttest.Conditions {
	conditions := transporttest.Conditions{Delay: *roundTrip / 2, BitsPerSecond: *megabits * 1e6, NodeBitsPerSecond: map[roster.NodeID]int64{}}
	if *isWideArea {
		roundTrips := [3][3]time.Duration{{4, 90, 145}, {90, 4, 240}, {145, 240, 4}}
		conditions.GetDelay = func(source, target roster.NodeID) time.Duration {
			return roundTrips[source.Index%3][target.Index%3] * time.Millisecond / 2
		}
	}
	for _, node := range storage[:*slowCount] {
		conditions.NodeBitsPerSecond[node] = *slowMegabits * 1e6
	}
	return conditions
}

func formatQuantiles(durations []time.Duration) string {
	if slices.Sort(durations); len(durations) == 0 {
		return "none"
	}
	return fmt.Sprintf("%d/%d", durations[len(durations)/2].Milliseconds(), durations[len(durations)-1].Milliseconds())
}

func TestDispersal(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, *storageCount, *relayCount)
	data := make([]byte, *blockMiB<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	extended, err := square.Extend(data)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		hub, sim, producerID := transporttest.NewHub(network), new(simulation), roster.NodeID{Role: roster.RoleProducer}
		t.Cleanup(func() { // Emulated links deliver their data even after both ends have closed.
			hub.SetConditions(transporttest.Conditions{})
			time.Sleep(time.Minute)
		})
		producer := servicetest.NewRuntime(t, hub, network, keys[producerID], t.TempDir())
		sender := broadcast.NewSender(producer, func(certified header.Header, _ header.Certificate) {
			sim.record(certified.Height, func(b *blockTimes) *[]time.Duration { return &b.receipts })
		})
		producer.Mesh.(service.ManagedMesh).Start()
		storage, relays := network.ListNodes(roster.RoleStorage)[*deadCount:], network.ListNodes(roster.RoleRelay)
		for _, id := range slices.Concat(storage, relays) {
			runtime := servicetest.NewRuntime(t, hub, network, keys[id], t.TempDir())
			s := &server{simulation: sim, runtime: runtime, peers: peerset.New(runtime.Mesh, network), rows: map[uint64]*dispersalproto.RowSet{}, firstTimes: map[uint64]time.Time{}}
			s.queue = forwarding.NewQueue(runtime, s.peers)
			if id.Role == roster.RoleStorage {
				s.certifier = voting.NewCertifier(runtime, voting.Hooks{AdmitHeader: s.needsVotes, OnCertificate: s.publishCertificate})
				go func() { _ = s.certifier.Run(t.Context()) }()
			}
			runtime.Mesh.Handle(dispersalproto.KindRows, 2<<20, s.handleRows)
			runtime.Mesh.Handle(dispersalproto.KindRecord, dispersalproto.MaxRecordMessageSize, s.handleRecord)
			runtime.Mesh.(service.ManagedMesh).Start()
		}
		conditions := newConditions(storage)
		hub.SetConditions(conditions)
		for index := range *steadyCount + *burstCount {
			sim.mutex.Lock()
			sim.blocks = append(sim.blocks, &blockTimes{start: time.Now()})
			sim.mutex.Unlock()
			sender.Disperse(header.Sign(network, keys[producerID], uint64(index+1), extended.Commitment()), extended, 0)
			if *hasOutage && index == *steadyCount+1 {
				conditions.Paused = slices.Concat(storage[:len(storage)/4], relays[:len(relays)/4])
				time.AfterFunc(300*time.Millisecond, func() { hub.SetConditions(conditions) })
			}
			if index < *steadyCount {
				time.Sleep(*interval)
			} else {
				time.Sleep(*burstInterval)
			}
		}
		time.Sleep(12 * time.Second)
		sim.mutex.Lock()
		defer sim.mutex.Unlock()
		fmt.Println("height, rows assigned; ms (median/last) until relays have K rows, storage nodes have them, relays have the certificate")
		for index, b := range sim.blocks {
			fmt.Printf("%2d %4d %12s %12s %12s\n", index+1, b.rowCount, formatQuantiles(b.relays), formatQuantiles(b.storage), formatQuantiles(b.certified))
		}
	})
}
