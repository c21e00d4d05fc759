package broadcast

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/base/traffic"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

var producerID = roster.NodeID{Role: roster.RoleProducer}

// recordingMesh delivers nothing. Every node is connected unless it is in disconnected.
type recordingMesh struct {
	transport.Mesh
	disconnected roster.NodeSet
	sentBytes    map[roster.NodeID]int
	rowCounts    map[uint64]int          // by height
	rows         map[roster.NodeID][]int // the indices of the rows sent to each node
}

func (m *recordingMesh) IsConnected(node roster.NodeID) bool { return !m.disconnected[node] }

func (m *recordingMesh) Send(to roster.NodeID, kind transport.Kind, _ transport.Priority, parts ...[]byte) bool {
	for _, part := range parts {
		m.sentBytes[to] += len(part)
	}
	if kind == dispersalproto.KindRows {
		message, _ := dispersalproto.DecodeBlockMessage(parts[0])
		m.rowCounts[message.Header.Height] += len(parts) - 1
		for _, row := range parts[1:] {
			m.rows[to] = append(m.rows[to], int(binary.BigEndian.Uint16(row)))
		}
	}
	return true
}

type fixture struct {
	*Sender
	*recordingMesh
	t       *testing.T
	network *roster.Network
	keys    map[roster.NodeID]*roster.PrivateKey
}

func runFixture(t *testing.T, storageCount, relayCount int, test func(*testing.T, *fixture)) {
	network, keys := rostertest.NewNetwork(t, storageCount, relayCount)
	synctest.Test(t, func(t *testing.T) {
		runtime := servicetest.NewRuntime(t, transporttest.NewHub(network), network, keys[producerID], t.TempDir())
		mesh := &recordingMesh{Mesh: runtime.Mesh, disconnected: roster.NodeSet{}, sentBytes: map[roster.NodeID]int{}, rowCounts: map[uint64]int{}, rows: map[roster.NodeID][]int{}}
		runtime.Mesh = mesh
		test(t, &fixture{NewSender(runtime, func(header.Header, header.Certificate) {}), mesh, t, network, keys})
	})
}

func (f *fixture) extendBlock(length int) *square.Square {
	extended, err := square.Extend(make([]byte, length))
	if err != nil {
		f.t.Fatal(err)
	}
	return extended
}

func (f *fixture) disperseBlock(height uint64, extended *square.Square, attempt int) header.Header {
	signed := header.Sign(f.network, f.keys[producerID], height, extended.Commitment())
	f.Disperse(signed, extended, attempt)
	return signed
}

func (f *fixture) certifyHeader(signed header.Header) {
	record := ledger.Record{Header: signed, Certificate: headertest.Certify(f.t, f.network, f.keys, signed.Hash())}
	if err := f.handleRecord(f.peers.Storage[0], dispersalproto.EncodeRecord(record)); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) requireStarted(expected ...uint64) {
	f.t.Helper()
	if actual := slices.Sorted(maps.Keys(f.rowCounts)); !slices.Equal(actual, expected) {
		f.t.Fatalf("rows were sent for heights %v, expected %v", actual, expected)
	}
}

func TestBlocksStartInHeightOrderOnlyWhenCreditReturns(t *testing.T) {
	runFixture(t, 6, 6, func(t *testing.T, f *fixture) {
		largest, headers := f.extendBlock(square.MaxBlockLength), map[uint64]header.Header{}
		for _, height := range []uint64{1, 2, 3, 6, 5, 4} {
			headers[height] = f.disperseBlock(height, largest, 0)
		}
		f.disperseBlock(7, f.extendBlock(1), 0)
		if f.IsWaiting(headers[1].Hash()) || !f.IsWaiting(headers[2].Hash()) || f.IsQueued(headers[2].Hash()) || !f.IsQueued(headers[4].Hash()) {
			t.Error("expected that only height 1 may be retried, and that height 2 is in flight and height 4 queued")
		}
		time.Sleep(time.Hour)
		f.disperseBlock(4, largest, 1)
		f.requireStarted(1, 2, 3)
		if f.IsWaiting(headers[2].Hash()) {
			t.Error("height 2 may not be retried after an hour without progress")
		}

		f.certifyHeader(headers[2])
		f.requireStarted(1, 2, 3, 4)
		for _, node := range slices.Concat(f.peers.Relays, f.peers.Storage[:3], f.peers.Storage[:3]) {
			f.handleBlockCredit(node, headers[1].Hash())
		}
		f.requireStarted(1, 2, 3, 4)
		f.handleBlockCredit(f.peers.Storage[3], headers[1].Hash())
		f.requireStarted(1, 2, 3, 4, 5)
		f.Cancel(headers[3].Hash())
		f.requireStarted(1, 2, 3, 4, 5, 6)
		f.certifyHeader(headers[4])
		f.requireStarted(1, 2, 3, 4, 5, 6, 7)
	})
}

func TestOnlyAMajorityOfRelaysWithoutCreditHoldsTheWindow(t *testing.T) {
	runFixture(t, 6, 6, func(t *testing.T, f *fixture) {
		extended := f.extendBlock(1)
		setCredit := func(hasCredit bool, nodes ...roster.NodeID) {
			for _, node := range nodes {
				if err := f.handleRelayCredit(node, dispersalproto.EncodeRelayCredit(hasCredit)); err != nil {
					t.Fatal(err)
				}
			}
		}
		setCredit(false, slices.Concat(f.peers.Relays[:3], f.peers.Storage)...)
		f.disperseBlock(1, extended, 0)
		setCredit(false, f.peers.Relays[3])
		f.disperseBlock(2, extended, 0)
		f.requireStarted(1)
		setCredit(true, f.peers.Relays[0])
		f.requireStarted(1, 2)

		setCredit(false, f.peers.Relays[0])
		f.disperseBlock(3, extended, 0)
		f.requireStarted(1, 2)
		f.handleLinkChange(f.peers.Relays[0], false)
		f.requireStarted(1, 2, 3)
	})
}

func TestFullQueueDropsTheNewBlockInsteadOfStartingOne(t *testing.T) {
	runFixture(t, 6, 6, func(t *testing.T, f *fixture) {
		largest := f.extendBlock(square.MaxBlockLength)
		var last header.Header
		for height := range uint64(maxStoredBytes/square.MaxBlockLength + 1) {
			last = f.disperseBlock(height+1, largest, 0)
		}
		f.requireStarted(1, 2, 3)
		if dropCount := servicetest.CountDrops(t, f.runtime, "outgoing_block_limit"); dropCount != 1 || f.IsWaiting(last.Hash()) {
			t.Errorf("%d blocks were dropped, expected only the last one, which the caller must retry", dropCount)
		}
	})
}

func TestProducerSendsOnlyToForwardersAndHoldersOfTheRootList(t *testing.T) {
	for deadCount, expectedRowCount := range map[int]int{0: 320, 66: 288} {
		runFixture(t, 200, 64, func(t *testing.T, f *fixture) {
			for _, node := range f.peers.Storage[:deadCount] {
				f.disconnected[node] = true
			}
			f.disperseBlock(1, f.extendBlock(8<<20), 0)
			packetCount := 0
			for _, size := range f.sentBytes {
				packetCount += divideRoundingUp(size, traffic.MaxPacketSize)
			}
			// Two rows take two packets.
			if maxCount := expectedRowCount + 2*rootListFanout; f.rowCounts[1] != expectedRowCount || packetCount > maxCount {
				t.Errorf("%d rows in %d packets, expected %d in at most %d", f.rowCounts[1], packetCount, expectedRowCount, maxCount)
			}
		})
	}
}
