package report

import (
	"cmp"
	"slices"

	"github.com/baltra/dasnet/internal/devnet/history"
)

// Hop is the time from the scheduled submission of an honest block until it reached a stage,
// pooled over those blocks and the nodes of a role.
type Hop struct {
	Role  string `json:"role"`
	Stage string `json:"stage"`
	Distribution
}

// addHops sets the hops of the run and of each honest block. It requires the verdict figures.
func (r *Report) addHops(events []history.Hop, observations []*Observation) {
	eventsByHeight := groupHops(events)
	pooled := hopLatencies{}
	r.HopsByHeight = map[uint64][]Hop{}
	for _, observation := range observations {
		if observation.IsHonest() && observation.Height > 0 {
			own := hopLatencies{}
			own.addBlock(observation, eventsByHeight[observation.Height])
			pooled.addBlock(observation, eventsByHeight[observation.Height])
			r.HopsByHeight[observation.Height] = own.listHops()
		}
	}
	r.Hops = pooled.listHops()
	if r.VerdictCount > 0 {
		r.Hops = append(r.Hops, Hop{roleLight, stageVerdict, Distribution{r.VerdictCount, r.VerdictP50, r.VerdictP99, r.VerdictMax}})
	}
}

type hopKey struct{ role, stage string }

type hopLatencies map[hopKey][]Milliseconds

// addBlock requires events in time order, and returns the last server of each stage. It omits a node's repetition of a stage after a restart.
func (latencies hopLatencies) addBlock(observation *Observation, events []history.Hop) map[hopKey]history.Node {
	addLatency := func(key hopKey, reached history.Time) {
		latencies[key] = append(latencies[key], ToMilliseconds(reached.Sub(observation.Scheduled)))
	}
	if observation.Certified != 0 {
		addLatency(hopKey{history.RoleProducer, stageReceipt}, observation.Certified)
	}
	isCounted, lastNodes := map[seriesKey]bool{}, map[hopKey]history.Node{}
	for _, event := range events {
		if key := (seriesKey{node: event.Node, stage: event.Stage}); !isCounted[key] {
			stage := hopKey{event.Node.Role, event.Stage}
			isCounted[key], lastNodes[stage] = true, event.Node
			addLatency(stage, event.Time)
		}
	}
	return lastNodes
}

// listHops returns the hops in the order of their medians.
func (latencies hopLatencies) listHops() []Hop {
	hops := []Hop{}
	for key, pooled := range latencies {
		hops = append(hops, Hop{key.role, key.stage, computeDistribution(pooled)})
	}
	slices.SortFunc(hops, func(a, b Hop) int {
		return cmp.Or(cmp.Compare(a.P50, b.P50), cmp.Compare(a.Role, b.Role), cmp.Compare(a.Stage, b.Stage))
	})
	return hops
}
