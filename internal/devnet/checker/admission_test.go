package checker

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/history/historytest"
)

// No relay ever admits refusedLight. lateLight is admitted before the last block.
const refusedLight, lateLight = history.LightID(100), history.LightID(101)

func (f *fixture) addRefusals() {
	f.SetOnline(historytest.Start, true, refusedLight, lateLight)
	f.refuseLights(f.backlogOld, refusedLight, lateLight)
	f.refuseLights(f.backlogNew, refusedLight)
	f.AddVerdicts(f.backlogNew, available, second, lateLight)
	for index := range 2 {
		f.Add(history.ResourceSample{
			Time: f.backlogNew.Scheduled.Add(second), Node: history.Node{Role: history.RoleRelay, Index: index},
			ClientCount: 10, MaxClientCount: 10,
		})
	}
}

func (f *fixture) refuseLights(block *history.Submission, lights ...history.LightID) {
	f.Add(history.Refusal{Time: block.Scheduled.Add(100 * time.Millisecond), Lights: lights})
}

func setRelayLimits(limit int) func(*fixture) {
	return editEvents(func(sample *history.ResourceSample) {
		if sample.Node.Role == history.RoleRelay {
			sample.MaxClientCount = limit
		}
	})
}

var admissionMutations = []mutation{
	{"admitted node loses its entry", "light node 5 was refused after", func(f *fixture) {
		f.removeVerdict(f.backlogOld, 5)
		f.refuseLights(f.backlogOld, 5)
	}},
	{"subscriber without verdicts claims a refusal", "20 subscribers, but 19 light nodes", func(f *fixture) {
		f.removeVerdict(f.backlogNew, lateLight)
		f.refuseLights(f.backlogNew, lateLight)
	}},
	{"refusal despite spare capacity", "10 subscribers, expected its limit of 11", setRelayLimits(11)},
	{"admission beyond the limit", "10 subscribers, expected its limit of 9", setRelayLimits(9)},
	{"no relay confirms the refusals", "0 subscribers", removeEvents[history.ResourceSample]},
	{"unexpected refusals", "does not require", func(f *fixture) { f.Run.Required = nil }},
}

func TestRefusalExemptsNoLaterBlock(t *testing.T) {
	f := newFixture()
	f.removeVerdict(f.backlogNew, lateLight)
	result := Check(f.Load(t))
	expectViolation(t, result, history.CheckNoBlockMissed, "such as node 101")
	expectViolation(t, result, history.CheckLatency, "p99 of block")
}
