package dashboard

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/devnet/history"
)

const (
	// Probes of all nodes are minProbeInterval apart, or probeIntervalPerNode for each node if that is longer.
	minProbeInterval     = time.Second
	probeIntervalPerNode = 20 * time.Millisecond
	// maxOutageCount exceeds the number of roles, so a full log always has an outage that has ended.
	maxOutageCount = 20
)

// outage is a period in which at least one node of a role was down.
type outage struct {
	Role string `json:"role"`
	// MaxDownCount is the highest number of nodes that were down at once.
	MaxDownCount int          `json:"max_down_count"`
	NodeCount    int          `json:"node_count"`
	Start        history.Time `json:"start_unix_micro"`
	End          history.Time `json:"end_unix_micro,omitzero"` // zero while the outage lasts
}

func isDuringOutage(outages []outage, instant history.Time) bool {
	return slices.ContainsFunc(outages, func(o outage) bool {
		return o.Start <= instant && (o.End == 0 || instant < o.End)
	})
}

// outageLog holds the latest outages in the order of their starts. The zero value is empty.
type outageLog struct {
	mutex   sync.Mutex
	outages []outage
	// hasAnswered excludes the nodes that have not started yet.
	hasAnswered map[Node]bool
}

// probePeriod is the time that one probe of all nodes took. A paused node answers as soon as it resumes.
type probePeriod struct{ start, end history.Time }

// RecordOutages probes the nodes until ctx ends, so that the page also lists the outages from before it was opened.
func (h *Handler) RecordOutages(ctx context.Context) {
	for h.snapshot.Load() == nil {
		start := history.Now()
		nodes := h.listNodeHealth(ctx)
		if ctx.Err() != nil {
			return // A cancelled probe reports a running node as down.
		}
		h.outages.addProbe(probePeriod{start, history.Now()}, nodes)
		timing.Sleep(ctx, max(minProbeInterval, time.Duration(len(nodes))*probeIntervalPerNode))
	}
}

func (l *outageLog) addProbe(period probePeriod, nodes []nodeHealth) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.hasAnswered == nil {
		l.hasAnswered = map[Node]bool{}
	}
	nodeCounts, downCounts := map[string]int{}, map[string]int{}
	for _, node := range nodes {
		nodeCounts[node.Role]++
		if node.Health != healthDown {
			l.hasAnswered[node.Node] = true
		} else if l.hasAnswered[node.Node] {
			downCounts[node.Role]++
		}
	}
	for role, nodeCount := range nodeCounts {
		l.updateRole(period, role, downCounts[role], nodeCount)
	}
}

func (l *outageLog) updateRole(period probePeriod, role string, downCount, nodeCount int) {
	index := slices.IndexFunc(l.outages, func(o outage) bool { return o.Role == role && o.End == 0 })
	switch {
	case index >= 0 && downCount == 0:
		l.outages[index].End = period.end
	case index >= 0:
		l.outages[index].MaxDownCount = max(l.outages[index].MaxDownCount, downCount)
	case downCount > 0:
		l.outages = append(l.outages,
			outage{Role: role, MaxDownCount: downCount, NodeCount: nodeCount, Start: period.start})
	}
	if len(l.outages) > maxOutageCount {
		endedIndex := slices.IndexFunc(l.outages, func(o outage) bool { return o.End != 0 })
		l.outages = slices.Delete(l.outages, endedIndex, endedIndex+1)
	}
}

// listOutages never returns nil, which JSON would encode as null.
func (l *outageLog) listOutages() []outage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return append([]outage{}, l.outages...)
}
