package runner

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
)

func TestBuiltInScenariosCompileAtEverySize(t *testing.T) {
	for _, name := range scenario.ListBuiltInNames() {
		for _, size := range [][3]int{{6, 6, 100}, {200, 64, 2000}} {
			request := Request{Scenario: name, OverrideNetwork: func(network *scenario.Network) {
				network.StorageCount, network.RelayCount, network.LightCount = size[0], size[1], size[2]
			}}
			if timeline, _, err := request.compileTimeline(nil); err != nil || timeline.Name != name || !timeline.HasLoad() {
				t.Errorf("scenario %s with sizes %v has another name or no block, error %v", name, size, err)
			}
		}
	}
}

func TestRequestDeterminesLoadAndDuration(t *testing.T) {
	for _, test := range []struct {
		request                 Request
		blockCount              int
		untilSignal, steadyLoad bool
	}{
		{Request{}, 0, true, true},
		{Request{NoLoad: true}, 0, true, false},
		{Request{BlockCount: new(3)}, 3, false, false},
		{Request{Scenario: "relay-crash", BlockCount: new(50)}, 50, false, false},
	} {
		timeline, settings, err := test.request.compileTimeline(nil)
		if err != nil || len(timeline.Blocks) != test.blockCount || settings.UntilSignal != test.untilSignal || settings.SteadyLoad != test.steadyLoad {
			t.Errorf("%+v gave settings %+v, error %v", test, settings, err)
		}
	}
}

func TestInvalidRequestsNameTheCause(t *testing.T) {
	previous := &plan.Plan{Timeline: &scenario.Timeline{Network: scenario.NewDefault().Network}}
	for expected, request := range map[string]Request{
		"neither a file nor one of":   {Scenario: "absent"},
		"has no [[block]] or":         {Scenario: os.DevNull},
		"blocks -1 out of range":      {BlockCount: new(-1)},
		`unknown log level "loud"`:    {LogLevel: "loud"},
		"expected ROLE:NAME=value":    {Environment: []string{"GOGC=50"}},
		"needs a new data directory":  {Scenario: "withhold"},
		"cannot resume with 12 and 7": {OverrideNetwork: func(network *scenario.Network) { network.RelayCount = 7 }},
	} {
		if _, _, err := request.compileTimeline(previous); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected it to contain %q", err, expected)
		}
	}
}

func TestRunExcludesMaliciousAndOfflineNodes(t *testing.T) {
	timeline := &scenario.Timeline{Network: scenario.NewDefault().Network, Groups: []scenario.Group{
		{Nodes: scenario.NodeSet{scenario.RoleRelay: {1, 4}}, Collude: true},
		{Nodes: scenario.NodeSet{scenario.RoleLight: {0, 1}}, Behavior: "flood"},
		{Nodes: scenario.NodeSet{scenario.RoleLight: {1, 2}}, Offline: true},
	}}
	run, honest := describeRun(&plan.Plan{Timeline: timeline}, nil), selectServers(timeline, false)
	if run.LightCount != 497 || !slices.Equal(run.Colluding.Relays, []int{1, 4}) || !slices.Equal(honest.Relays, []int{0, 2, 3, 5}) {
		t.Errorf("%d light nodes, colluding %v, honest %v", run.LightCount, run.Colluding, honest)
	}
}

func TestEveryEmbeddedScenarioCompiles(t *testing.T) {
	for _, name := range scenario.ListAllNames() {
		if _, _, err := (Request{Scenario: name}).compileTimeline(nil); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestScenarioSetsFlagsAndScalesThrottles(t *testing.T) {
	timeline, settings, err := Request{Scenario: "scarce-relays", Environment: []string{"relay:GOMAXPROCS=2"}}.compileTimeline(nil)
	if err != nil {
		t.Fatal(err)
	}
	r := &runner{Config: Config{Plan: &plan.Plan{Settings: settings}}, timeline: timeline, slowdown: 2}
	r.host.Servers = make([]plan.Server, 1)
	if count := r.getProcessorCount("relay", 8); count != 2 || len(settings.Environment["relay"]) != 2 || !settings.ShareSignatureChecks {
		t.Errorf("relays have %d processors with settings %+v, expected the flag's 2 and shared checks", count, settings)
	}
	throttle := timeline.Events[0]
	if share := r.listEvents(throttle.Nodes.ListNodes()[0])[0].RunShare; share != 2*throttle.RunShare || share == 0 {
		t.Errorf("the share %v became %v on a machine of half the speed", throttle.RunShare, share)
	}
}
