package retrieval

import (
	"cmp"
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
)

// healthTable orders servers by their recent behaviour. It never excludes a
// server, so a wrong entry costs time only. Its size is bounded by the roster.
type healthTable struct {
	mutex    sync.Mutex
	failedAt map[roster.NodeID]time.Time
	latency  time.Duration // moving average over small requests
}

func newHealthTable() *healthTable {
	return &healthTable{failedAt: map[roster.NodeID]time.Time{}, latency: initialLatency}
}

func (t *healthTable) recordFailure(node roster.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.failedAt[node] = time.Now()
}

func (t *healthTable) recordLatency(latency time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.latency += (min(latency, maxHedgeDelay) - t.latency) / 4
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
	return time.Since(t.failedAt[node]) < suspicionPeriod
}

// orderNodes returns a shuffled copy of nodes: storage nodes, then relays, then
// suspect servers.
func (t *healthTable) orderNodes(nodes []roster.NodeID) []roster.NodeID {
	ranks := make(map[roster.NodeID]int, len(nodes))
	for _, node := range nodes {
		if t.isSuspect(node) {
			ranks[node] = 2
		} else if node.Role != roster.RoleStorage {
			ranks[node] = 1
		}
	}
	ordered := slices.Clone(nodes)
	rand.Shuffle(len(ordered), func(i, j int) { ordered[i], ordered[j] = ordered[j], ordered[i] })
	slices.SortStableFunc(ordered, func(a, b roster.NodeID) int { return cmp.Compare(ranks[a], ranks[b]) })
	return ordered
}
