package runner

import (
	"log"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
)

func TestClientLimitIsRaisedOnlyIfAFailoverExceedsTheDefault(t *testing.T) {
	reference, dense := scenario.Network{RelayCount: 64, LightCount: 50_000}, scenario.Network{RelayCount: 6, LightCount: 10_000}
	oneCore := []string{"GOMAXPROCS=1", "GOGC=50"}
	for name, test := range map[string]struct {
		timeline      scenario.Timeline
		environment   []string
		expectedCount int
		expectsNotice bool
	}{
		"reference load":    {scenario.Timeline{Network: reference}, oneCore, 0, false},
		"four cores":        {scenario.Timeline{Network: dense}, nil, 0, false},
		"one core":          {scenario.Timeline{Network: dense}, oneCore, 2700, true},
		"scenario's limit":  {scenario.Timeline{Network: dense, MaxClientCount: 7}, oneCore, 7, false},
		"expected refusals": {scenario.Timeline{Network: dense, Require: []history.Check{history.CheckAdmission}}, oneCore, 0, false},
	} {
		var output strings.Builder
		r := &runner{
			Config:   Config{Plan: &plan.Plan{Settings: plan.Settings{Environment: map[string][]string{history.RoleRelay: test.environment}}}},
			host:     plan.Host{Servers: []plan.Server{{Node: scenario.Node{Role: scenario.RoleRelay}}}},
			timeline: &test.timeline, console: log.New(&output, "", 0),
		}
		count := r.chooseMaxClientCount(4)
		if count != test.expectedCount || strings.Contains(output.String(), "--max-clients") != test.expectsNotice {
			t.Errorf("%s: limit %d and output %q, expected %d and notice %t", name, count, &output, test.expectedCount, test.expectsNotice)
		}
	}
}
