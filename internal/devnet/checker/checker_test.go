package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/history/historytest"
	"github.com/baltra/dasnet/internal/devnet/report"
)

func TestCorrectHistoriesPassEveryCheck(t *testing.T) {
	for name, apply := range map[string]func(*fixture){
		"unchanged":                 func(*fixture) {},
		"rejection at the deadline": func(f *fixture) { f.replaceVerdict(f.misencoded, rejected, 10*second, 5) },
		"node removed before the rejection deadline": func(f *fixture) {
			f.removeVerdict(f.misencoded, 5)
			f.SetOnline(f.misencoded.Scheduled.Add(9*second), false, 5)
			f.Add(history.ResourceSample{Time: f.End.Time, Node: history.Node{Role: history.RoleRelay}, ClientCount: 9, MaxClientCount: 9})
		},
		"delayed block": func(f *fixture) {
			f.honest.Delayed = true
			f.replaceVerdict(f.honest, available, 50*second, 5)
		},
		"failed rebuild and read before the release": func(f *fixture) {
			started := f.released.Scheduled
			f.Add(history.Rebuild{Started: started, Time: started.Add(second), Header: f.released.Header, Error: "unavailable"},
				history.Read{Started: started, Time: started.Add(second), Height: f.released.Height, Error: "unavailable"})
		},
		"slow block within its own limit": func(f *fixture) {
			f.honest.VerdictP99Limit = 8 * second
			f.replaceVerdict(f.honest, available, 8*second, 5)
		},
		"unknown after a restart with an old store": func(f *fixture) { f.restartLight(5, true) },
		"verdict deleted past retention": func(f *fixture) {
			f.Run.Retention = 55 * time.Minute
			f.loseVerdict(5)
		},
		"read refused under overload": func(f *fixture) {
			f.Add(history.Read{Started: f.End.Time, Height: f.honest.Height, Error: "busy", MayFail: true})
		},
		"read past retention": func(f *fixture) {
			f.Run.Retention = 55 * time.Minute
			f.Add(history.Read{Started: f.End.Time, Height: f.honest.Height, Error: "pruned"})
		},
		"unprovable bad encoding": func(f *fixture) {
			f.AddVerdicts(f.Submit("bad-encoding-withheld", history.ExpectNeverAvailable), rejected, 20*second, 5)
		},
		"user's block": func(f *fixture) {
			f.Run.ExternalBlocks = true
			f.AddVerdicts(&history.Submission{Height: 50, Header: history.Hash{50}, Scheduled: f.End.Time.Add(-time.Minute)}, available, 0, append(f.Lights, lateLight, refusedLight)...)
			f.Run.Required = []history.Check{history.CheckAdmission}
		},
		"block in flight at an interruption": func(f *fixture) {
			f.End = history.End{Time: f.Submit(history.BehaviorHonest, history.ExpectAvailable).Scheduled.Add(second), Interrupted: true}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			apply(f)
			result := Check(f.Load(t))
			for _, check := range result.Checks {
				if check.Outcome != report.OutcomePassed {
					t.Errorf("%+v", check)
				}
			}
			if result.Err() != nil || len(result.Violations) > 0 {
				t.Errorf("violations %q", result.Violations)
			}
		})
	}
}

func TestPromisesWithoutEvidenceAreNotExercised(t *testing.T) {
	builder := historytest.NewBuilder(5)
	builder.SubmitHonest(builder.Lights...)
	for _, check := range Check(builder.Load(t)).Checks {
		expected := report.OutcomeNotExercised
		if check.Name == history.CheckVerdicts || check.Name == history.CheckEvidence {
			expected = report.OutcomePassed
		}
		if check.Outcome != expected {
			t.Errorf("%s is %s, expected %s", check.Name, check.Outcome, expected)
		}
	}
	builder.Run.Required = []history.Check{history.CheckP1, history.CheckP2, history.CheckP3, history.CheckP4, history.CheckP5, history.CheckLatency, history.CheckCatchUp}
	result := Check(builder.Load(t))
	for _, check := range builder.Run.Required {
		expectViolation(t, result, check, "required, but not exercised")
	}
	builder.Run.Required = []history.Check{"P6"}
	expectViolation(t, Check(builder.Load(t)), "P6", "unknown check")
}

func TestPooledSamplingIsComparedWithItsProbability(t *testing.T) {
	for _, test := range []struct {
		name            string
		deceivedCount   int
		passProbability float64
		violation       string
	}{
		{"as expected", 10, maxPassProbability, ""},
		{"none, with only an upper bound", 0, 0, ""},
		{"none, with the exact probability", 0, maxPassProbability, "inconsistent"},
		{"weak sampler below 0.1%", 40, 0, "inconsistent"},
		{"inflated probability", 40, 4e-4, "inconsistent"},
		{"above 0.1%", 101, 0, "limit 0.1%"},
	} {
		t.Run(test.name, func(t *testing.T) {
			builder := historytest.NewBuilder(11_000)
			builder.Run.Colluding.Relays = []int{0, 1, 2, 3, 4, 5}
			builder.Run.Required, builder.Run.Limits.MinPooledVerdicts = []history.Check{history.CheckP2}, 100_000
			builder.SubmitHonest(builder.Lights...)
			for range 10 {
				block := builder.Submit("withhold", history.ExpectSamplingOnly)
				block.PassProbability = test.passProbability
				builder.AddVerdicts(block, unknown, second, builder.Lights[:10_000]...)
			}
			builder.AddVerdicts(builder.Blocks[1], available, 2*second, builder.Lights[:test.deceivedCount]...)
			result := Check(builder.Load(t))
			if result.Sampling.Verdicts != 100_000 || result.Sampling.FalseAvailable != test.deceivedCount {
				t.Errorf("sampling = %+v, expected %d of 100000", result.Sampling, test.deceivedCount)
			}
			if test.violation != "" {
				expectViolation(t, result, history.CheckP2, test.violation)
			} else if result.Err() != nil {
				t.Errorf("violations %q", result.Violations)
			}
		})
	}
}

func TestClockErrorCountsAgainstDeadlines(t *testing.T) {
	f := newFixture()
	f.replaceVerdict(f.misencoded, rejected, 9950*time.Millisecond, 5)
	recorded := f.Load(t)
	recorded.Clocks = append(recorded.Clocks, history.Clock{Host: "a", Measured: true, Error: 30 * time.Millisecond})
	if result := Check(recorded); result.Err() != nil {
		t.Errorf("violations %q with a clock error of 30 ms", result.Violations)
	}
	recorded.Clocks = append(recorded.Clocks, history.Clock{Host: "b", Measured: true, Error: 25 * time.Millisecond})
	expectViolation(t, Check(recorded), history.CheckP3, "such as node 5")
	recorded.Clocks = append(recorded.Clocks, history.Clock{Host: "c"})
	expectViolation(t, Check(recorded), history.CheckEvidence, `"c" has no clock probe`)
}

func TestLatencyCheckCountsLabeledAndExemptBlocks(t *testing.T) {
	builder := historytest.NewBuilder(2)
	builder.Run.Limits.VerdictP99 = 4 * second
	labeled := builder.SubmitHonest(builder.Lights...)
	labeled.Behavior, labeled.Honest = "partition", true
	delayed := builder.Submit("no-quorum", history.ExpectAvailable)
	delayed.Honest, delayed.Delayed = true, true
	builder.AddVerdicts(delayed, available, 9*second, builder.Lights...)
	expected := report.CheckResult{
		Name: history.CheckLatency, Outcome: report.OutcomePassed,
		Evidence: "worst p99 of 1 blocks 500 ms, limit 4s; 1 blocks exempt",
	}
	if checks := Check(builder.Load(t)).Checks; !slices.Contains(checks, expected) {
		t.Errorf("checks %+v, expected them to contain %+v", checks, expected)
	}
}
