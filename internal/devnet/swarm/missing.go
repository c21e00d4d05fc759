package swarm

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/light"
)

const (
	// diagnosisLead is how long before the end of the settle time nodes are asked, so that all servers still run.
	diagnosisLead = scenario.Duration(time.Second)
	// maxDiagnosisCount bounds the nodes that a swarm describes, and maxDiagnosedHeightCount the newest heights that it asks about.
	maxDiagnosisCount       = 3
	maxDiagnosedHeightCount = 64
)

// recordMissingVerdicts describes a few nodes that lack, near the end of the run, a final verdict that another node of the swarm has.
func (s *swarm) recordMissingVerdicts(ctx context.Context) error {
	start, err := plan.WaitForStart(ctx, plan.GetStartPath(s.HistoryDirectory))
	if err != nil && ctx.Err() == nil {
		return err
	}
	timeline := s.Plan.Timeline
	if s.Plan.UntilSignal || !start.WaitUntil(ctx, timeline.End+max(timeline.Settle/2, timeline.Settle-diagnosisLead)) {
		return nil
	}
	diagnosisCount := 0
	for id, node := range s.runningNodes.Range {
		if missing, found := s.progress.describeMissing(id.(history.LightID), node.(*light.Node)); found {
			s.recorder.Record(missing)
			if diagnosisCount++; diagnosisCount == maxDiagnosisCount {
				break
			}
		}
	}
	return nil
}

// swarmProgress orders the starts of nodes and the first final verdict on each height. The zero value is ready for concurrent use.
type swarmProgress struct {
	// startTimes maps a history.LightID, and verdictTimes a height, to a history.Time.
	startTimes, verdictTimes sync.Map
}

func (p *swarmProgress) addStart(id history.LightID) { p.startTimes.LoadOrStore(id, history.Now()) }

func (p *swarmProgress) addVerdict(verdict light.Verdict) {
	if _, found := p.verdictTimes.Load(verdict.Height); !found && verdict.Status != light.StatusUnknown {
		p.verdictTimes.Store(verdict.Height, history.Now())
	}
}

// diagnosedNode is the part of a light.Node that describeMissing asks.
type diagnosedNode interface {
	GetVerdict(height uint64) light.Verdict
	GetStatus() light.NodeStatus
	IsPruned(height uint64) bool
}

// describeMissing reports the lowest height that node lacks, among those that were concluded since it first started.
func (p *swarmProgress) describeMissing(id history.LightID, node diagnosedNode) (missing history.MissingVerdict, found bool) {
	started, _ := p.startTimes.Load(id)
	isOwed := map[uint64]bool{}
	for height, concluded := range p.verdictTimes.Range {
		if concluded.(history.Time) >= started.(history.Time) {
			isOwed[height.(uint64)] = true
		}
	}
	heights := slices.Sorted(maps.Keys(isOwed))
	for _, height := range heights[max(0, len(heights)-maxDiagnosedHeightCount):] {
		if verdict := node.GetVerdict(height); verdict.Status == light.StatusUnknown && !node.IsPruned(height) {
			return history.MissingVerdict{Light: id, Height: height, Reason: verdict.Reason, NodeStatus: fmt.Sprintf("%+v", node.GetStatus())}, true
		}
	}
	return missing, false
}
