package scenario

import (
	"reflect"
	"slices"
	"strings"
	"testing"
)

func parseAndCompile(text string) (*Timeline, error) {
	parsed, err := Parse([]byte(text))
	if err != nil {
		return nil, err
	}
	return parsed.Compile("seed")
}

func TestRosterChangeReplacesEveryServerAtAnySize(t *testing.T) {
	allSizes := [][2]int{{200, 192}}
	for count := 6; count < 40; count++ {
		allSizes = append(allSizes, [2]int{count, 45 - count})
	}
	for _, sizes := range allSizes {
		loaded, err := Load("roster-change")
		if err != nil {
			t.Fatal(err)
		}
		loaded.Network.StorageCount, loaded.Network.RelayCount = sizes[0], sizes[1]
		timeline, err := loaded.Compile("seed")
		if err != nil {
			t.Fatal(err)
		}
		last := timeline.GetMembers(timeline.GetLastEpoch())
		if slices.ContainsFunc(timeline.GetMembers(FirstEpoch).ListNodes(), last.Contains) || len(last[RoleStorage]) == sizes[0] || len(last[RoleRelay]) == sizes[1] {
			t.Errorf("sizes %v end with the members %v, expected only new ones and other counts", sizes, last)
		}
		for epochNumber := range timeline.GetLastEpoch() {
			view := timeline.ViewEpoch(epochNumber + FirstEpoch)
			crashedCount, third := len(view.Groups[0].Nodes[RoleStorage]), view.Network.StorageCount/3
			if crashedCount > third || epochNumber+FirstEpoch == 2 && crashedCount < third {
				t.Errorf("sizes %v: %d storage nodes of epoch %d crash, and a third is %d", sizes, crashedCount, epochNumber+FirstEpoch, third)
			}
		}
		if err := timeline.ResizeBlocks(30); err != nil || len(timeline.Transitions) != 1 {
			t.Errorf("30 blocks leave %d transitions and error %v, expected 1", len(timeline.Transitions), err)
		}
	}
}

func TestGroupsSelectFromTheirEpochAndViewsUseRosterIndices(t *testing.T) {
	timeline, err := parseAndCompile(`
network = { storage = 6, relays = 6, light = 2 }
transition = [{ replace = { storage = "1/3", producer = 1 }, add = { relay = 2 }, remove = { relay = 1 } }]
group = [
  { name = "first", role = "storage", count = 3, select = "first" },
  { name = "second", role = "storage", count = 3, select = "first", epoch = 2 },
  { name = "ever", role = "relay" },
]
event = [{ action = "kill", group = "first" }]`)
	if err != nil {
		t.Fatal(err)
	}
	view := timeline.ViewEpoch(2)
	for name, pair := range map[string][2]NodeSet{
		"members":     {timeline.GetMembers(2), {RoleProducer: {1}, RoleStorage: {2, 3, 4, 5, 6, 7}, RoleRelay: {1, 2, 3, 4, 5, 6, 7}}},
		"first":       {timeline.Groups[0].Nodes, {RoleStorage: {0, 1, 2}}},
		"second":      {timeline.Groups[1].Nodes, {RoleStorage: {2, 3, 4}}},
		"ever":        {timeline.Groups[2].Nodes, {RoleRelay: {0, 1, 2, 3, 4, 5, 6, 7}}},
		"viewed":      {view.Groups[1].Nodes, {RoleStorage: {0, 1, 2}}},
		"viewed kill": {view.Events[0].Nodes, {RoleStorage: {0}}},
	} {
		if !reflect.DeepEqual(pair[0], pair[1]) {
			t.Errorf("%s = %v, expected %v", name, pair[0], pair[1])
		}
	}
	if view.Network.RelayCount != 7 {
		t.Errorf("the view has %d relays, expected 7", view.Network.RelayCount)
	}
}

func TestInvalidTransitionsAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		`transition = [{ remove = { relay = 1 } }]`:                "count of role relay 5 out of range",
		`transition = [{ replace = { storage = 2 } }]`:             "replace.storage 2 out of range",
		`transition = [{ add = { light = 1 } }]`:                   `unknown role "light"`,
		`transition = [{ attacks = ["replayed"] }]`:                "needs an earlier transition",
		`transition = [{ attacks = ["stolen"] }]`:                  `unknown attack "stolen"`,
		`transition = [{ lead = 2000 }]`:                           "lead 2000 out of range",
		`transition = [{ at = "2s" }, { at = "1s" }]`:              "time order",
		`group = [{ name = "next", role = "storage", epoch = 2 }]`: "epoch 2 out of range",
		`group = [{ name = "next", role = "light", epoch = 1 }]`:   "epoch applies to servers",
	} {
		if _, err := parseAndCompile(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected %q", text, err, expected)
		}
	}
}
