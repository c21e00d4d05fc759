package sampler

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/sampler/step"
)

func TestBriefSuspensionDoesNotDelayALaterFailover(t *testing.T) {
	s := newSimulation(t, 12)
	s.publishBlocks(2)
	s.performActions(s.Suspend())
	s.clock = s.clock.Add(step.SuspensionGap - 5*time.Second)
	s.settleEvents()
	s.requireStatus(s.publishBlocks(2)[1], StatusAvailable)
	s.relays[s.getEntryIndex()].isSilent = true
	s.requireStatus(s.publishBlocks(2)[0], StatusAvailable)
}
