package swarm

import (
	"context"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/sampler"
	"github.com/baltra/dasnet/light"
)

// refusalPollDelay after a block's scheduled time exceeds the clock error between hosts.
const refusalPollDelay = scenario.Duration(100 * time.Millisecond)

// recordRefusals records the refused nodes at each block, if the scenario requires history.CheckAdmission.
// In any other run their verdicts count as missing.
func (s *swarm) recordRefusals(ctx context.Context) error {
	if !slices.Contains(s.Plan.Timeline.Require, history.CheckAdmission) {
		return nil
	}
	start, err := plan.WaitForStart(ctx, plan.GetStartPath(s.HistoryDirectory))
	if err != nil && ctx.Err() == nil {
		return err
	}
	for _, block := range s.Plan.Timeline.Blocks {
		if !start.WaitUntil(ctx, block.At+refusalPollDelay) {
			break
		}
		refusal := history.Refusal{Time: history.Now()}
		for id, node := range s.runningNodes.Range {
			if node.(*light.Node).GetHeaderVerdict(light.Hash{}).Reason == sampler.ReasonRelaysFull {
				refusal.Lights = append(refusal.Lights, id.(history.LightID))
			}
		}
		if len(refusal.Lights) > 0 {
			s.recorder.Record(refusal)
		}
	}
	return nil
}
