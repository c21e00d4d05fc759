package retrieval

import (
	"cmp"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	initialLatency = 80 * time.Millisecond
	minHedgeDelay  = 50 * time.Millisecond
	maxHedgeDelay  = time.Second
	// hedgeFactor is the multiple of the typical latency after which a request is overdue.
	hedgeFactor = 3
	// suspicionPeriod is how long a server that failed is asked last.
	suspicionPeriod = 10 * time.Second
	// nearLatency is the round trip below which no server is preferred to another. Each doubling of it is a further class.
	nearLatency = 32 * time.Millisecond
)

// healthTable orders servers by their recent behaviour. It never excludes a
// server, so a wrong entry costs time only. Its size is bounded by the roster.
type healthTable struct {
	mutex   sync.Mutex
	nodes   map[roster.NodeID]*nodeHealth
	latency time.Duration // moving average over small requests
	// lastPosition is at least every nodeHealth.position.
	lastPosition uint64
}

type nodeHealth struct {
	failedAt time.Time
	// minLatency is 0 until the server answers, so a reader tries unknown servers until it has found near ones.
	minLatency time.Duration
	// position is random at first, and last after a failure or a slow transfer.
	position uint64
}

func newHealthTable() *healthTable {
	return &healthTable{nodes: map[roster.NodeID]*nodeHealth{}, latency: initialLatency, lastPosition: math.MaxUint32}
}

func (t *healthTable) getNodeLocked(node roster.NodeID) *nodeHealth {
	if t.nodes[node] == nil {
		t.nodes[node] = &nodeHealth{position: uint64(rand.Uint32())}
	}
	return t.nodes[node]
}

func (t *healthTable) recordFailure(node roster.NodeID) {
	t.demoteNode(node)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.getNodeLocked(node).failedAt = time.Now()
}

// demoteNode puts node behind the other servers of its distance in orderPreferred.
func (t *healthTable) demoteNode(node roster.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastPosition++
	t.getNodeLocked(node).position = t.lastPosition
}

func (t *healthTable) recordLatency(node roster.NodeID, latency time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.latency += (min(latency, maxHedgeDelay) - t.latency) / 4
	health := t.getNodeLocked(node)
	health.minLatency = min(latency, cmp.Or(health.minLatency, latency))
}

// getHedgeDelay returns the age at which a small request is overdue.
func (t *healthTable) getHedgeDelay() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return min(max(hedgeFactor*t.latency, minHedgeDelay), maxHedgeDelay)
}

func (t *healthTable) isSuspect(node roster.NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getNodeLocked(node).isSuspect()
}

func (h *nodeHealth) isSuspect() bool { return time.Since(h.failedAt) < suspicionPeriod }

// orderRandomly returns a shuffled copy of nodes: storage nodes, then relays, then suspect servers.
func (t *healthTable) orderRandomly(nodes []roster.NodeID) []roster.NodeID {
	return t.sortNodes(nodes, func(*nodeHealth) uint64 { return uint64(rand.Uint32()) })
}

// orderPreferred has the groups of orderRandomly, each with the nearest servers first. The order changes only with evidence,
// so a reader needs few links, and differs between readers, so they spread over the servers. See journal/readers.md.
func (t *healthTable) orderPreferred(nodes []roster.NodeID) []roster.NodeID {
	return t.sortNodes(nodes, func(health *nodeHealth) uint64 {
		return uint64(bits.Len64(uint64(health.minLatency/nearLatency)))<<48 | health.position
	})
}

// sortNodes orders each group by getRank, which must be below 1<<56.
func (t *healthTable) sortNodes(nodes []roster.NodeID, getRank func(*nodeHealth) uint64) []roster.NodeID {
	ranks := make(map[roster.NodeID]uint64, len(nodes))
	t.mutex.Lock()
	for _, node := range nodes {
		health := t.getNodeLocked(node)
		if ranks[node] = getRank(health); health.isSuspect() {
			ranks[node] |= 2 << 56
		} else if node.Role != roster.RoleStorage {
			ranks[node] |= 1 << 56
		}
	}
	t.mutex.Unlock()
	return slices.SortedFunc(slices.Values(nodes), func(left, right roster.NodeID) int { return cmp.Compare(ranks[left], ranks[right]) })
}
