package checker

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/history/historytest"
)

const (
	second    = time.Second
	available = history.StatusAvailable
	unknown   = history.StatusUnknown
	rejected  = history.StatusRejected
	// pausedLight is offline for the blocks backlogOld and backlogNew.
	pausedLight = history.LightID(0)
)

var (
	honestSources = history.ServerSet{Storage: []int{0, 1, 2}}
	storageNode   = history.Node{Role: history.RoleStorage}
)

// fixture is a correct run that exercises every check but those of tenants. Its blocks are a minute apart.
type fixture struct {
	*historytest.Builder
	honest, withheld, released, misencoded, disclosed, rival *history.Submission
	destroyed, unrecoverable, backlogOld, backlogNew         *history.Submission
}

func newFixture() *fixture {
	f := &fixture{Builder: historytest.NewBuilder(20)}
	for _, check := range definitions {
		if tenantMutations[check.name] == nil {
			f.Run.Required = append(f.Run.Required, check.name)
		}
	}
	f.Run.Limits = history.Limits{
		VerdictP99: 4 * second, VerdictMax: 20 * second, CatchUpNewest: 2 * second, CatchUpAll: 30 * second,
		ResidentBytes: map[string]int64{history.RoleStorage: 300 << 20},
	}
	f.honest = f.SubmitHonest(f.Lights...)
	f.honest.ReceiptLimit, f.honest.CountLimits = 100*time.Millisecond, history.CountLimits{history.CountLightWrites: 1}
	f.Add(history.LightBytes{Time: f.honest.Scheduled}, history.LightBytes{Time: f.honest.Scheduled.Add(second), WriteCount: 20})
	f.addAttacks()
	f.addDestructions()
	f.addBacklog()
	f.addRefusals()
	f.addTransition()
	for _, block := range []*history.Submission{f.honest, f.released, f.disclosed, f.destroyed, f.backlogOld, f.backlogNew} {
		f.Add(history.Read{Started: f.End.Time.Add(-2 * second), Time: f.End.Time.Add(-second), Height: block.Height, Digest: block.Digest, Final: true})
	}
	for elapsed := time.Duration(0); elapsed < 11*time.Minute; elapsed += 30 * second {
		f.Add(history.ResourceSample{Time: historytest.Start.Add(elapsed), Node: storageNode, ResidentBytes: 100 << 20, DiskBytes: 50 << 20, Goroutines: 90, FileDescriptors: 40})
	}
	for question, chance := range map[history.Question]float64{history.QuestionAsker: 0.05, history.QuestionPair: 0.5} {
		f.Add(history.Linkability{Coalition: "one relay", Question: question, Claim: history.ClaimUnlinkable, Trials: 10_000, Successes: int(10_000 * chance), Chance: chance},
			history.Linkability{Coalition: "uploads", Question: question, Claim: history.ClaimBounded, Trials: 1_000_000, Successes: int(1_020_000 * chance), Chance: chance},
			history.Linkability{Coalition: "a third", Question: question, Claim: history.ClaimMeasured, Trials: 100, Successes: 70, Chance: chance},
			history.Linkability{Coalition: "all relays", Question: question, Claim: history.ClaimControl, Trials: 100, Successes: 100, Chance: chance})
	}
	return f
}

func (f *fixture) addAttacks() {
	f.withheld = f.Submit("withhold", history.ExpectUnknown)
	f.AddVerdicts(f.withheld, unknown, second, f.Lights...)

	f.released = f.Submit("late-release", history.ExpectUnknown)
	f.Add(history.Release{Time: f.released.Scheduled.Add(10 * second), Header: f.released.Header})
	f.AddVerdicts(f.released, available, 11*second, f.Lights...)
	f.addRebuild(f.released, 13*second)

	f.misencoded = f.Submit("bad-encoding", history.ExpectRejected)
	f.AddVerdicts(f.misencoded, rejected, 2*second, f.Lights...)

	f.disclosed, f.rival = f.Submit("equivocate", history.ExpectRebuildable), f.Submit("equivocate", history.ExpectRebuildable)
	f.rival.Height = f.disclosed.Height
	f.AddVerdicts(f.disclosed, available, second, 3)
	f.addRebuild(f.disclosed, 5*second)
}

func (f *fixture) addDestructions() {
	f.destroyed, f.unrecoverable = f.SubmitHonest(f.Lights...), f.SubmitHonest(f.Lights...)
	f.destroyed.Behavior, f.unrecoverable.Behavior = "destroy", "destroy"
	f.Add(history.Destruction{Time: f.destroyed.Scheduled.Add(40 * second), Header: f.destroyed.Header},
		history.Recovery{Header: f.destroyed.Header, Node: storageNode, Recovered: true, CellCount: 700},
		history.Destruction{Time: f.unrecoverable.Scheduled.Add(5 * second), Header: f.unrecoverable.Header, Unrecoverable: true},
		history.Recovery{Header: f.unrecoverable.Header, Node: storageNode, CellCount: 9, Reason: "too few cells"})
	f.addRebuild(f.destroyed, 50*second)
}

func (f *fixture) addBacklog() {
	f.backlogOld, f.backlogNew = f.SubmitHonest(f.Lights[1:]...), f.SubmitHonest(f.Lights[1:]...)
	f.SetOnline(f.backlogOld.Scheduled.Add(-second), false, pausedLight)
	f.SetOnline(f.backlogNew.Scheduled.Add(10*second), true, pausedLight)
	f.AddVerdicts(f.backlogNew, available, 11*second, pausedLight)
	f.AddVerdicts(f.backlogOld, available, 75*second, pausedLight)
}

// addRebuild adds a rebuild that takes 1 s and ends at elapsed after block's scheduled time.
func (f *fixture) addRebuild(block *history.Submission, elapsed time.Duration) {
	finished := block.Scheduled.Add(elapsed)
	f.Add(history.Rebuild{Started: finished.Add(-second), Time: finished, Header: block.Header, Digest: block.Digest, Sources: honestSources})
}

// replaceVerdict replaces everything that light said about block.
func (f *fixture) replaceVerdict(block *history.Submission, status history.Status, latency time.Duration, light history.LightID) {
	f.removeVerdict(block, light)
	f.AddVerdicts(block, status, latency, light)
}

func (f *fixture) removeVerdict(block *history.Submission, light history.LightID) {
	f.Verdicts = slices.DeleteFunc(f.Verdicts, func(v history.Verdict) bool { return v.Header == block.Header && v.Light == light })
}

// restartLight makes light report the honest block unknown after a restart, and then available again.
func (f *fixture) restartLight(light history.LightID, hasOldStore bool) {
	restartTime := f.honest.Scheduled.Add(20 * second)
	f.SetOnline(restartTime.Add(-second), false, light)
	f.Add(history.Presence{Time: restartTime, Lights: []history.LightID{light}, Online: true, OldStore: hasOldStore})
	f.AddVerdicts(f.honest, unknown, 22*second, light)
	f.AddVerdicts(f.honest, available, 23*second, light)
}

// loseVerdict makes light lack its verdict on the honest block at the end of the run.
func (f *fixture) loseVerdict(light history.LightID) {
	f.Add(history.LostVerdicts{Time: f.End.Time, Light: light, Headers: []history.Hash{f.honest.Header}})
}

// editEvents returns a mutation that applies edit to every event of type E.
func editEvents[E history.Event](edit func(*E)) func(*fixture) {
	return func(f *fixture) {
		for index, event := range f.Events {
			if typed, ok := event.(E); ok {
				edit(&typed)
				f.Events[index] = typed
			}
		}
	}
}

func removeEvents[E history.Event](f *fixture) {
	f.Events = slices.DeleteFunc(f.Events, func(event history.Event) bool { _, ok := event.(E); return ok })
}
