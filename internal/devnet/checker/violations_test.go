package checker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/history/historytest"
	"github.com/baltra/dasnet/internal/devnet/report"
)

// mutation makes the fixture incorrect. message is part of the expected violation.
type mutation struct {
	name, message string
	apply         func(*fixture)
}

func getElapsedSeconds(sample *history.ResourceSample) int {
	return int(sample.Time.Sub(historytest.Start).Seconds())
}

func editGuesser(question history.Question, claim history.Claim, trials, successes int) func(*fixture) {
	return editEvents(func(e *history.Linkability) {
		if e.Question == question && e.Claim == claim {
			e.Trials, e.Successes = trials, successes
		}
	})
}

// hideWithheldHeader leaves only the released block, whose verdicts all follow its release.
func hideWithheldHeader(f *fixture) {
	for _, light := range f.Lights {
		f.removeVerdict(f.withheld, light)
	}
}

var mutations = map[history.Check][]mutation{
	history.CheckTransitions: transitionMutations,
	history.CheckP1: {
		{"wrong bytes", "rebuilt with digest", editEvents(func(e *history.Rebuild) { e.Digest[31]++ })},
		{"failed rebuild", "rebuild failed", editEvents(func(e *history.Rebuild) { e.Digest, e.Error = history.Hash{}, "too few shards" })},
		{"no sources", "does not name its sources", editEvents(func(e *history.Rebuild) { e.Sources = history.ServerSet{} })},
		{"colluding source", "colluding servers", func(f *fixture) { f.Run.Colluding.Storage = []int{2} }},
		{"one victim without a rebuild", "by 1 light nodes, but no rebuild", removeEvents[history.Rebuild]},
		{"required rebuild absent", "no rebuild is recorded", func(f *fixture) { f.honest.RequireRebuild = true }},
		{"fast but late rebuild", "was first rebuilt", editEvents(func(e *history.Rebuild) { e.Started, e.Time = e.Started.Add(27*second), e.Time.Add(27*second) })},
		{"rebuild only before the destruction", "no rebuild is recorded", editEvents(func(e *history.Destruction) { e.Time = e.Time.Add(11 * second) })},
		{"slow rebuild of an honest block", "took 31s", func(f *fixture) {
			f.Add(history.Rebuild{Started: f.End.Time.Add(-31 * second), Time: f.End.Time, Header: f.honest.Header, Digest: f.honest.Digest, Sources: honestSources})
		}},
		{"rebuild fails for 30 s after the verdict", "took", func(f *fixture) {
			f.Add(history.Rebuild{Started: f.honest.Scheduled, Time: f.honest.Scheduled.Add(31 * second), Header: f.honest.Header, Error: "timeout"})
		}},
	},
	history.CheckAdmission: admissionMutations,
	history.CheckP2: {
		{"deceived node", "1 of 20", func(f *fixture) { f.AddVerdicts(f.withheld, available, 2*second, 5) }},
		{"no control block", "not exercised", func(f *fixture) {
			f.Verdicts = slices.DeleteFunc(f.Verdicts, func(v history.Verdict) bool { return v.Status == available })
		}},
		{"no node received a withheld header", "not exercised", hideWithheldHeader},
		{"pool too small", "0 verdicts were pooled", func(f *fixture) { f.Run.Limits.MinPooledVerdicts = 100_000 }},
	},
	history.CheckP3: {
		{"late rejection", "such as node 5", func(f *fixture) { f.replaceVerdict(f.misencoded, rejected, 10*second+1000, 5) }},
		{"no rejection", "such as node 5", func(f *fixture) { f.removeVerdict(f.misencoded, 5) }},
		{"stopped after the deadline", "such as node 5", func(f *fixture) {
			f.removeVerdict(f.misencoded, 5)
			f.SetOnline(f.misencoded.Scheduled.Add(11*second), false, 5)
		}},
		{"available first", "mis-encoded", func(f *fixture) { f.AddVerdicts(f.misencoded, available, second, 5) }},
	},
	history.CheckP4: {
		{"available, then unknown", "not obtainable", func(f *fixture) { f.AddVerdicts(f.withheld, available, second/2, 5) }},
		{"available before the release", "not obtainable", func(f *fixture) { f.AddVerdicts(f.released, available, 9*second, 5) }},
		{"late joiner", "not obtainable", func(f *fixture) {
			f.SetOnline(f.withheld.Scheduled.Add(20*second), true, 99)
			f.AddVerdicts(f.withheld, available, 21*second, 99)
		}},
		{"no node received a withheld header", "not exercised", hideWithheldHeader},
		{"no reason", "give no reason", func(f *fixture) {
			f.AddVerdicts(f.withheld, unknown, 2*second, 5)
			f.Verdicts[len(f.Verdicts)-1].Reason = ""
		}},
	},
	history.CheckP5: {
		{"asker advantage", "significant advantage", editGuesser(history.QuestionAsker, history.ClaimUnlinkable, 10_000, 700)},
		{"small but significant advantage", "significant advantage", editGuesser(history.QuestionPair, history.ClaimUnlinkable, 1_000_000, 505_000)},
		{"too few asker trials", "do not exclude 6.25%", editGuesser(history.QuestionAsker, history.ClaimUnlinkable, 400, 20)},
		{"too few pair trials", "do not exclude 52%", editGuesser(history.QuestionPair, history.ClaimUnlinkable, 1000, 500)},
		{"uploader named", "do not exclude 6.25%", editGuesser(history.QuestionAsker, history.ClaimBounded, 100_000, 6500)},
		{"uploads paired", "do not exclude 52%", editGuesser(history.QuestionPair, history.ClaimBounded, 100_000, 52_500)},
		{"control fails", "control guesser", editGuesser(history.QuestionPair, history.ClaimControl, 100, 55)},
		{"no control", "no control experiment", editEvents(func(e *history.Linkability) {
			if e.Claim == history.ClaimControl {
				e.Claim = history.ClaimMeasured
			}
		})},
		{"more successes than trials", "malformed", editGuesser(history.QuestionPair, history.ClaimMeasured, 1, 2)},
	},
	history.CheckVerdicts: {
		{"honest block rejected", "rejected correctly encoded", func(f *fixture) { f.replaceVerdict(f.honest, rejected, second, 5) }},
		{"withheld block rejected", "rejected correctly encoded", func(f *fixture) { f.replaceVerdict(f.withheld, rejected, second, 5) }},
		{"available, then unknown", "and then unknown", func(f *fixture) {
			f.AddVerdicts(f.honest, unknown, 9*second, 5)
		}},
		{"available, unknown and available again", "and then unknown", func(f *fixture) { f.restartLight(5, false) }},
		{"deleted verdict", "the verdict was deleted", func(f *fixture) { f.loseVerdict(5) }},
		{"available, then rejected", "both available", func(f *fixture) { f.AddVerdicts(f.misencoded, available, second, 5) }},
	},
	history.CheckOneCertificate: {
		{"second certificate", "both certified", func(f *fixture) { f.rival.Certified = f.rival.Scheduled }},
		{"second available header", "both certified", func(f *fixture) { f.AddVerdicts(f.rival, available, second, 5) }},
		{"too few colluders to excuse it", "both certified", func(f *fixture) { f.rival.Certified, f.Run.Colluding.Storage = 1, []int{9, 10, 11} }},
		{"colluding quorum overlap", "not exercised", func(f *fixture) { f.Run.Colluding.Storage = []int{8, 9, 10, 11} }},
	},
	history.CheckRecovery: {
		{"a copy survived", "no honest storage node recovered", editEvents(func(e *history.Recovery) { e.CellCount = 0 })},
		{"only a colluder reports", "no honest storage node recovered", func(f *fixture) { f.Run.Colluding.Storage = []int{storageNode.Index} }},
		{"only a colluding relay reports", "no honest relay did", func(f *fixture) {
			f.Run.Colluding.Relays = []int{storageNode.Index}
			attributeRecoveryToRelay(f)
			f.Add(history.Recovery{Header: f.destroyed.Header, Node: storageNode, Received: true})
		}},
		{"a relay's block reaches no storage node", "no honest storage node received", attributeRecoveryToRelay},
		{"a relay's block reaches only a colluder", "no honest storage node received", func(f *fixture) {
			f.Run.Colluding.Storage = []int{storageNode.Index}
			attributeRecoveryToRelay(f)
			f.Add(history.Recovery{Header: f.destroyed.Header, Node: storageNode, Received: true})
		}},
		{"no explanation", "cannot recover", editEvents(func(e *history.Recovery) { e.Reason = "" })},
		{"unverified claim", "no later rebuild", removeEvents[history.Rebuild]},
		{"unrecoverable block rebuilt", "was rebuilt although", func(f *fixture) { f.addRebuild(f.unrecoverable, 9*second) }},
	},
	history.CheckReads: {
		{"wrong bytes", "returned digest", editEvents(func(e *history.Read) { e.Digest, e.MayFail = history.Hash{1}, true })},
		{"uncertified header's bytes", "returned digest", func(f *fixture) { f.Add(history.Read{Height: f.rival.Height, Digest: f.rival.Digest}) }},
		{"mis-encoded block", "returned digest", func(f *fixture) { f.Add(history.Read{Height: f.misencoded.Height, Digest: f.misencoded.Digest}) }},
		{"failure", "failed: timeout", func(f *fixture) { f.Add(history.Read{Started: f.End.Time, Height: f.honest.Height, Error: "timeout"}) }},
	},
	history.CheckNoBlockLost: {
		{"no final scan", "not read back", editEvents(func(e *history.Read) { e.Final = false })},
		{"final scan fails", "not read back", editEvents(func(e *history.Read) { e.Error, e.MayFail = "not found", true })},
	},
	history.CheckNoBlockMissed: {
		{"online node", "such as node 5", func(f *fixture) { f.replaceVerdict(f.honest, unknown, second, 5) }},
		{"released block", "such as node 5", func(f *fixture) { f.removeVerdict(f.released, 5) }},
		{"backlog", "such as node 0", func(f *fixture) { f.removeVerdict(f.backlogOld, pausedLight) }},
		{"submission without a reply", "no header", func(f *fixture) { f.SubmitHonest().Header = history.Hash{} }},
	},
	history.CheckLatency: {
		{"slow node", "4001 ms", func(f *fixture) { f.replaceVerdict(f.honest, available, 4*second+1000, 5) }},
		{"labeled block", "9000 ms", func(f *fixture) {
			f.honest.Behavior, f.honest.Honest = "partition", true
			f.replaceVerdict(f.honest, available, 9*second, 5)
		}},
		{"block's own limit", "limit 400ms", func(f *fixture) { f.honest.VerdictP99Limit = 400 * time.Millisecond }},
		{"delayed block's own limit", "limit 8s", func(f *fixture) {
			f.Run.Required, f.Run.Limits = nil, history.Limits{}
			f.honest.Delayed, f.honest.VerdictP99Limit = true, 8*second
			f.replaceVerdict(f.honest, available, 9*second, 5)
		}},
		{"silent node", "infinite", func(f *fixture) { f.removeVerdict(f.honest, 5) }},
	},
	history.CheckMaxLatency: {
		{"one slow node above the p99", "21000 ms", func(f *fixture) {
			for light := history.LightID(100); light < 200; light++ {
				f.SetOnline(historytest.Start, true, light)
				f.AddVerdicts(f.honest, available, second, light)
			}
			f.replaceVerdict(f.honest, available, 21*second, 5)
		}},
		{"silent node", "infinite", func(f *fixture) { f.removeVerdict(f.honest, 5) }},
	},
	history.CheckCatchUp: {
		{"newest late", "newest block is 3000 ms", func(f *fixture) { f.replaceVerdict(f.backlogNew, available, 13*second, pausedLight) }},
		{"backlog late", "backlog is 31000 ms", func(f *fixture) { f.replaceVerdict(f.backlogOld, available, 101*second, pausedLight) }},
		{"backlog incomplete", "backlog is infinite", func(f *fixture) { f.removeVerdict(f.backlogOld, pausedLight) }},
	},
	history.CheckMemory: {
		{"peak", "storage-0 reached", func(f *fixture) { f.Add(history.ResourceSample{Node: storageNode, ResidentBytes: 301 << 20}) }},
		{"peak between samples", "storage-0 reached", func(f *fixture) {
			f.Add(history.ResourceSample{Node: storageNode, PeakResidentBytes: 301 << 20})
		}},
		{"role not sampled", "no memory sample", func(f *fixture) { f.Run.Limits.ResidentBytes[history.RoleRelay] = 1 }},
	},
	history.CheckFlatResources: {
		{"memory leak", "resident bytes", editEvents(func(e *history.ResourceSample) { e.ResidentBytes += int64(getElapsedSeconds(e)) * 300_000 })},
		{"no pruning", "disk bytes", editEvents(func(e *history.ResourceSample) { e.DiskBytes += int64(getElapsedSeconds(e)) << 18 })},
		{"goroutine leak", "goroutines", editEvents(func(e *history.ResourceSample) { e.Goroutines += getElapsedSeconds(e) })},
		{"descriptor leak", "file descriptors", editEvents(func(e *history.ResourceSample) { e.FileDescriptors += getElapsedSeconds(e) })},
		{"gauge not sampled", "not exercised", editEvents(func(e *history.ResourceSample) { e.Goroutines = 0 })},
	},
	history.CheckReceipts: {
		{"late", "took 101 ms", func(f *fixture) { f.honest.Certified = f.honest.Certified.Add(time.Millisecond) }},
		{"missing", "took infinite", func(f *fixture) { f.honest.Certified = 0 }},
	},
	history.CheckCounts: {
		{"exceeded", "light_writes of blocks 1 to 1 is 2", editEvents(func(e *history.LightBytes) { e.WriteCount *= 2 })},
		{"not measured", "was not measured", editEvents(func(e *history.LightBytes) { e.WriteCount = 0 })},
	},
	history.CheckEvidence: {
		{"no end", "no end event", func(f *fixture) { f.End.Time = 0 }},
		{"failure", "relay-2 crashed", func(f *fixture) { f.Add(history.Failure{Message: "relay-2 crashed"}) }},
		{"swarm killed from outside", "swarm-0 and its light nodes were killed", func(f *fixture) {
			f.Add(history.Fault{Action: "kill", Nodes: []history.Node{{Role: history.RoleSwarm}}, Detail: "external"})
		}},
		{"host absent", `"node7" has no history`, func(f *fixture) { f.Run.Hosts = []string{"reference", "node7"} }},
		{"swarm absent", "22 light nodes came online", func(f *fixture) { f.Run.LightCount = 23 }},
		{"node never online", "light node 99", func(f *fixture) { f.AddVerdicts(f.honest, unknown, second, 99) }},
		{"header not submitted", "no submission", func(f *fixture) { f.Blocks = f.Blocks[1:] }},
		{"no expectation", "valid expected outcome", func(f *fixture) { f.withheld.Expected = "" }},
		{"honest block exempted", "is honest, but", func(f *fixture) { f.honest.Expected = history.ExpectRebuildable }},
		{"exemption without collusion", "0 of 6 relays collude", func(f *fixture) { f.withheld.Expected = history.ExpectSamplingOnly }},
		{"attack not carried out", "never carried out", func(f *fixture) { f.withheld.Header = history.Hash{} }},
	},
}

func expectViolation(t *testing.T, result *report.Report, check history.Check, message string) {
	t.Helper()
	if result.Err() == nil || !slices.ContainsFunc(result.Violations, func(violation string) bool {
		return strings.HasPrefix(violation, string(check)+": ") && strings.Contains(violation, message)
	}) {
		t.Errorf("violations %q, expected one of %s that contains %q", result.Violations, check, message)
	}
}

func TestEveryCheckRejectsItsIncorrectHistories(t *testing.T) {
	for _, check := range definitions {
		if len(mutations[check.name]) == 0 {
			t.Errorf("check %s has no history that it must reject", check.name)
		}
		for _, test := range mutations[check.name] {
			t.Run(string(check.name)+"/"+test.name, func(t *testing.T) {
				t.Parallel()
				f := newFixture()
				test.apply(f)
				expectViolation(t, Check(f.Load(t)), check.name, test.message)
			})
		}
	}
}

func attributeRecoveryToRelay(f *fixture) {
	editEvents(func(e *history.Recovery) {
		if e.Recovered {
			e.Node.Role = history.RoleRelay
		}
	})(f)
}
