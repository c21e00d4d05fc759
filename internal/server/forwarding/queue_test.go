package forwarding

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/peerset"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	rowSize  = 128 << 10
	linkRate = 25 << 20 // bytes per second
)

// uplinkMesh sends all messages through one unbounded queue at rate. Each peer answers echo requests after getDelay, unless that is negative.
type uplinkMesh struct {
	transport.Mesh
	getDelay func(roster.NodeID) time.Duration
	rate     float64
	queue    *Queue

	mutex     sync.Mutex
	busyUntil time.Time
	// maxWait is the longest time that a message has waited for the uplink.
	maxWait time.Duration
	// finishTimes holds when the last row of each height left for each role.
	finishTimes  map[uint64]map[roster.Role]time.Time
	rowCounts    map[roster.NodeID]int
	reportedRate uint64
}

func (*uplinkMesh) Self() roster.NodeID                                  { return roster.NodeID{Role: roster.RoleStorage} }
func (*uplinkMesh) IsConnected(roster.NodeID) bool                       { return true }
func (*uplinkMesh) Handle(transport.Kind, int, transport.MessageHandler) {}

func (m *uplinkMesh) Send(to roster.NodeID, kind transport.Kind, _ transport.Priority, parts ...[]byte) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	wait := max(0, time.Until(m.busyUntil))
	m.maxWait = max(m.maxWait, wait)
	switch kind {
	case dispersalproto.KindRows:
		m.busyUntil = time.Now().Add(wait + time.Duration(rowSize/m.rate*float64(time.Second)))
		message, _ := dispersalproto.DecodeBlockMessage(parts[0])
		if m.finishTimes[message.Header.Height] == nil {
			m.finishTimes[message.Header.Height] = map[roster.Role]time.Time{}
		}
		m.finishTimes[message.Header.Height][to.Role] = m.busyUntil
		m.rowCounts[to]++
	case dispersalproto.KindEchoRequest:
		if delay := m.getDelay(to); delay >= 0 {
			time.AfterFunc(wait+delay, func() { _ = m.queue.handleEchoReply(to, parts[0]) })
		}
	case dispersalproto.KindEchoReply:
		reply, _ := dispersalproto.DecodeEcho(parts[0])
		m.reportedRate = reply.ForwardingRate
	}
	return true
}

type fixture struct {
	*uplinkMesh
	// addRows queues rowCount rows of a block that the node has known since blockTime.
	addRows    func(height uint64, blockTime time.Time, rowCount int)
	signHeader func(height uint64) header.Header
}

func runFixture(t *testing.T, rate float64, getDelay func(roster.NodeID) time.Duration, test func(*testing.T, fixture)) {
	network, keys := rostertest.NewNetwork(t, 100, 64)
	synctest.Test(t, func(t *testing.T) {
		mesh := &uplinkMesh{getDelay: getDelay, rate: rate, finishTimes: map[uint64]map[roster.Role]time.Time{}, rowCounts: map[roster.NodeID]int{}}
		mesh.queue = NewQueue(&service.Runtime{Config: service.Config{Network: network}, Mesh: mesh}, peerset.New(mesh, network))
		signHeader := func(height uint64) header.Header {
			return header.Sign(network, keys[roster.NodeID{Role: roster.RoleProducer}], height, square.Commitment{BlockLength: square.MaxBlockLength})
		}
		test(t, fixture{mesh, func(height uint64, blockTime time.Time, rowCount int) {
			signed := signHeader(height)
			for range rowCount {
				mesh.queue.Add(Batch{Prefix: dispersalproto.BlockPrefix{Header: signed}, Rows: [][]byte{make([]byte, rowSize)}, BlockTime: blockTime})
			}
		}, signHeader})
	})
}

// waitUntilSent returns the time until the uplink has sent rowCount rows to each of the 163 peers.
func (f fixture) waitUntilSent(t *testing.T, rowCount int) time.Duration {
	start := time.Now()
	time.Sleep(time.Minute)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for node, actual := range f.rowCounts {
		if actual != rowCount || len(f.rowCounts) != 163 {
			t.Fatalf("%v got %d rows and %d nodes got any, expected %d rows for 163", node, actual, len(f.rowCounts), rowCount)
		}
	}
	return f.busyUntil.Sub(start)
}

func TestBacklogWaitsInTheQueueWhileTheUplinkStaysBusy(t *testing.T) {
	for name, getDelay := range map[string]func(roster.NodeID) time.Duration{
		"near peers": func(roster.NodeID) time.Duration { return time.Millisecond },
		"far peers":  func(roster.NodeID) time.Duration { return 240 * time.Millisecond },
		"silent relays": func(node roster.NodeID) time.Duration {
			return map[roster.Role]time.Duration{roster.RoleRelay: -1}[node.Role]
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, linkRate, getDelay, func(t *testing.T, f fixture) {
				f.addRows(1, time.Now(), 10)
				if elapsed, limit := f.waitUntilSent(t, 10), time.Second*10*163*rowSize/linkRate; elapsed > limit*101/100 {
					t.Errorf("the rows took %v, expected %v", elapsed, limit)
				}
				if limit := time.Second * (maxQueuedSize + 2*echoSpacing) / linkRate; f.maxWait > limit {
					t.Errorf("a message waited %v for the uplink, expected at most %v", f.maxWait, limit)
				}
				if rate := f.queue.GetRate(); rate < linkRate*9/10 || rate > linkRate*11/10 || f.reportedRate < rate/2 {
					t.Errorf("measured %d bytes per second and reported %d, expected %d", rate, f.reportedRate, linkRate)
				}
			})
		})
	}
}

func TestWindowGrowsToFillALongFastLink(t *testing.T) {
	const rate, roundTrip = 1250 << 20, 200 * time.Millisecond
	runFixture(t, rate, func(roster.NodeID) time.Duration { return roundTrip }, func(t *testing.T, f fixture) {
		for height := range 8 {
			f.addRows(uint64(height), time.Now(), 4)
			if elapsed := f.waitUntilSent(t, 4*(height+1)); height == 7 && elapsed >= roundTrip {
				t.Errorf("82 MiB took %v, expected no wait for a reply", elapsed)
			}
		}
	})
}

func TestLateRepliesOfOnePeerDoNotLowerTheRate(t *testing.T) {
	getDelay := func(node roster.NodeID) time.Duration {
		if node.Index == 1 {
			return 10 * time.Second
		}
		return 0
	}
	runFixture(t, linkRate, getDelay, func(t *testing.T, f fixture) {
		f.addRows(1, time.Now(), 30)
		if f.waitUntilSent(t, 30); f.queue.GetRate() < linkRate*9/10 {
			t.Errorf("measured %d bytes per second, expected %d", f.queue.GetRate(), linkRate)
		}
	})
}

func TestRowsLeaveAlthoughNoPeerAnswers(t *testing.T) {
	runFixture(t, 1<<30, func(roster.NodeID) time.Duration { return -1 }, func(t *testing.T, f fixture) {
		f.addRows(1, time.Now(), 2)
		if elapsed := f.waitUntilSent(t, 2); elapsed > 3*echoTimeout {
			t.Errorf("41 MiB took %v, expected one window per timeout", elapsed)
		}
	})
}

func TestOlderBlockAndRelaysComeFirst(t *testing.T) {
	runFixture(t, linkRate, func(roster.NodeID) time.Duration { return 0 }, func(t *testing.T, f fixture) {
		f.addRows(2, time.Now(), 4)
		f.addRows(1, time.Now().Add(-time.Second), 2)
		f.waitUntilSent(t, 6)
		older, newer := f.finishTimes[1], f.finishTimes[2]
		if !older[roster.RoleRelay].Before(older[roster.RoleStorage]) || !older[roster.RoleStorage].Before(newer[roster.RoleRelay]) {
			t.Errorf("height 1 finished at %v and height 2 at %v, expected that order, each with the relays first", older, newer)
		}
	})
}

func TestRecoveredBlocksFollowANewBlockInTheOrderOfTheirHeights(t *testing.T) {
	runFixture(t, linkRate, func(roster.NodeID) time.Duration { return 0 }, func(t *testing.T, f fixture) {
		for _, height := range []uint64{2, 2, 2, 1, 1} {
			prefix := dispersalproto.BlockPrefix{Header: f.signHeader(height)}
			f.queue.Add(Batch{Prefix: prefix, Rows: [][]byte{make([]byte, rowSize)}, BlockTime: time.Now().Add(-time.Minute), IsRecovered: true})
		}
		f.addRows(3, time.Now(), 2)
		f.waitUntilSent(t, 7)
		if times := f.finishTimes; !times[3][roster.RoleStorage].Before(times[1][roster.RoleRelay]) || !times[1][roster.RoleStorage].Before(times[2][roster.RoleRelay]) {
			t.Errorf("the blocks finished at %v, expected the order 3, 1, 2", times)
		}
	})
}
