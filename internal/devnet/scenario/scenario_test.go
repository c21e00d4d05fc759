package scenario

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const exampleScenario = `seed = 7
network = { storage = 9, light = 100, block_size = "64KiB", interval = "2s" }

[[group]]
name = "third"
role = "storage"
fraction = "1/3"

[[group]]
name = "phones"
role = "light"
fraction = "30%"
delay = "150ms"
bandwidth = "5Mbit/s"

[[block]]
count = 20

[[block]]
behavior = "custom"
options = { count = 3, names = ["a"] }

[[event]]
action = "churn"
group = "phones"
fraction = 0.5
duration = "10s"

[[reader]]
rate = 50
`

func compileText(text string) (*Timeline, error) {
	parsed, err := Parse([]byte(text))
	if err != nil {
		return nil, err
	}
	return parsed.Compile("seed")
}

func mustCompile(t *testing.T, text string) *Timeline {
	t.Helper()
	timeline, err := compileText(text)
	if err != nil {
		t.Fatal(err)
	}
	return timeline
}

func TestWindowsFilesCompileToTheSameTimeline(t *testing.T) {
	windowsText := "\ufeff" + strings.ReplaceAll(exampleScenario, "\n", "\r\n")
	if !reflect.DeepEqual(mustCompile(t, windowsText), mustCompile(t, exampleScenario)) {
		t.Error("a byte order mark and CRLF line endings changed the timeline")
	}
}

func TestGroupsDependOnTheSeedAlone(t *testing.T) {
	original := mustCompile(t, exampleScenario).Groups[1]
	reseeded := mustCompile(t, strings.Replace(exampleScenario, "seed = 7", "seed = 8", 1)).Groups[1]
	resized := mustCompile(t, strings.Replace(exampleScenario, `"1/3"`, `"2/3"`, 1)).Groups[1]
	if len(original.Nodes[RoleLight]) != 30 || reflect.DeepEqual(original, reseeded) || !reflect.DeepEqual(original, resized) {
		t.Errorf("members %v, with another seed %v, with another first group %v", original.Nodes, reseeded.Nodes, resized.Nodes)
	}
}

func TestGroupSelection(t *testing.T) {
	for keys, expected := range map[string][]int{
		`fraction = "1/3"`:                  {0, 1, 2},
		`fraction = "1/3", round = "up"`:    {0, 1, 2, 3},
		`fraction = "1/2", round = "below"`: {0, 1, 2, 3},
		`count = 2, exclude = ["first"]`:    {1, 2},
		`indices = [9, 2, 9]`:               {2, 9},
	} {
		timeline := mustCompile(t, `network.storage = 10
group = [{ name = "first", role = "storage", indices = [0] }, { name = "tested", role = "storage", select = "first", `+keys+` }]`)
		if actual := timeline.Groups[1].Nodes[RoleStorage]; !slices.Equal(actual, expected) {
			t.Errorf("%s selected %v, expected %v", keys, actual, expected)
		}
	}
}

func TestEventsExpand(t *testing.T) {
	for keys, expected := range map[string]string{
		`action = "pause", group = "relays", after_block = 2, at = "-1s", duration = "2s"`:              "3s pause,5s resume",
		`action = "kill", group = "storage", at = "9s", duration = "1s", disk = "old", disk_age = "6s"`: "4s snapshot,9s kill,10s restart old",
		`action = "partition", group = "relays", duration = "1s"`:                                       "0s partition,1s heal",
		`action = "destroy-copies", at = "5s"`:                                                          "5s destroy-copies,7s restart empty",
		`action = "churn", group = "relays", fraction = "1/3", duration = "4s", downtime = "1s"`:        "0s kill,1s restart empty,2s kill,3s restart empty",
	} {
		var steps []string
		for _, event := range mustCompile(t, "block = [{ count = 2 }]\nevent = [{ "+keys+" }]").Events {
			steps = append(steps, strings.TrimSpace(fmt.Sprintf("%v %s %s", event.At, event.Action, event.Disk)))
		}
		if actual := strings.Join(steps, ","); actual != expected {
			t.Errorf("%s expanded to %q, expected %q", keys, actual, expected)
		}
	}
}

func TestChurnReplacesTheRequestedFraction(t *testing.T) {
	timeline, replacedCount := mustCompile(t, exampleScenario), 0
	for index := range timeline.Network.LightCount {
		node := Node{RoleLight, index}
		state := timeline.GetInitialState(node)
		for _, event := range timeline.ListEvents(node) {
			state = state.Apply(event)
		}
		if replacedCount += state.Generation; !state.Running || state.Generation > 1 {
			t.Errorf("%s ends in state %+v", node, state)
		}
	}
	if replacedCount != 15 {
		t.Errorf("%d nodes were replaced, expected 15", replacedCount)
	}
}

func TestSkewedReadsPreferTheNewestReadableBlock(t *testing.T) {
	timeline, newestCount := mustCompile(t, exampleScenario), 0
	for _, read := range timeline.Reads {
		age := time.Duration(read.At - timeline.Blocks[read.BlockIndex].At)
		if age < 2*time.Second {
			t.Fatalf("read %+v asks for a block of age %v, below one interval", read, age)
		}
		if age < 4*time.Second {
			newestCount++
		}
	}
	if readCount := len(timeline.Reads); readCount != 50*38 || newestCount < readCount*4/10 || newestCount > readCount*7/10 {
		t.Errorf("%d of %d reads ask for the newest block", newestCount, readCount)
	}
}

func TestInvalidScenariosNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		`version = 2`:                                                        "version 2",
		`sede = 1`:                                                           "sede",
		"[[event]]\ngroop = 'relays'":                                        "groop",
		`network.storage = 5`:                                                "storage 5 out of range",
		`network.block_size = "33MiB"`:                                       "block size",
		`limits.resident.light = "1MiB"`:                                     `unknown role "light"`,
		`block = [{ at = "5s" }, { at = "1s" }]`:                             "[[block]] number 2: blocks must be in time order",
		`block = [{ expect = "maybe" }]`:                                     `unknown expect "maybe"`,
		`group = [{ name = "light", role = "light" }]`:                       "predefined",
		`group = [{ name = "g", role = "relays" }]`:                          `unknown role "relays"`,
		`group = [{ name = "g", role = "relay", count = 7 }]`:                "count 7 out of range [0, 6]",
		`group = [{ name = "g", role = "relay", bandwidth = "5MB" }]`:        `invalid bandwidth "5MB"`,
		`group = [{ name = "g", role = "relay", nat_timeout = "1m" }]`:       `nat_timeout applies to role "light"`,
		`event = [{ action = "throttle", group = "relays" }]`:                "fraction 0 out of range",
		`event = [{ action = "pause", group = "all", count = 2 }]`:           "every 0s out of range",
		`event = [{ action = "pause", group = "all", every = "1s" }]`:        "count 0 out of range",
		`event = [{ action = "crash", group = "all" }]`:                      `unknown action "crash"`,
		`event = [{ action = "kill", group = "nobody" }]`:                    `unknown group "nobody"`,
		`event = [{ action = "kill", group = "all", one_way = true }]`:       `does not accept key "one_way"`,
		`event = [{ action = "kill", group = "all", after_block = 1 }]`:      "after_block 1 out of range",
		`event = [{ action = "restart", group = "all", disk = "old" }]`:      "disk_age",
		`event = [{ action = "change-address", group = "relays" }]`:          "applies to roles [light]",
		"block = [{ count = 2 }]\nreader = [{ rate = 1, pattern = 'zipf' }]": `unknown pattern "zipf"`,
	} {
		if _, err := compileText(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected it to contain %q", text, err, expected)
		}
	}
}

func TestTimelineSurvivesJSON(t *testing.T) {
	original, decoded := mustCompile(t, exampleScenario), new(Timeline)
	encoded, err := json.Marshal(original)
	if err != nil || json.Unmarshal(encoded, decoded) != nil {
		t.Fatalf("cannot encode and decode the timeline: %v", err)
	}
	var options struct {
		Count int      `toml:"count"`
		Names []string `toml:"names"`
	}
	if err := decoded.Blocks[20].Options.Decode(&options); err != nil || options.Count != 3 {
		t.Errorf("options %+v, error %v", options, err)
	}
	if decoded.Blocks[20].Options = original.Blocks[20].Options; !reflect.DeepEqual(original, decoded) {
		t.Error("the decoded timeline differs")
	}
}

func TestLightAddressesAreDistinctLoopbackAddresses(t *testing.T) {
	isUsed := map[netip.Addr]bool{}
	for _, lightIndex := range []int{0, 1, 256, 65536, maxLightCount - 1} {
		for addressChangeCount := range addressRangeCount {
			address := GetLightAddress(lightIndex, addressChangeCount)
			if isUsed[address] || !address.IsLoopback() {
				t.Errorf("address %v of light node %d is repeated or not loopback", address, lightIndex)
			}
			isUsed[address] = true
		}
	}
}

func FuzzCompile(f *testing.F) {
	f.Add(exampleScenario)
	f.Fuzz(func(t *testing.T, text string) {
		timeline, err := compileText(text)
		if err == nil && slices.ContainsFunc(timeline.Events, func(event Event) bool { return event.At < 0 || event.At > timeline.End }) {
			t.Errorf("an event lies outside [0, %v]", timeline.End)
		}
	})
}

func TestOnlyAnExplicitZeroLimitRemovesTheLimitsOfBlocks(t *testing.T) {
	for limits, expected := range map[string]time.Duration{
		``: 8 * time.Second, `limits.verdict_p99 = "4s"`: 8 * time.Second, `limits.verdict_p99 = "0s"`: 0,
	} {
		block := mustCompile(t, limits+"\nblock = [{ verdict_p99 = '8s' }]").Blocks[0]
		if time.Duration(block.VerdictP99) != expected {
			t.Errorf("with %q the block's limit is %v, expected %v", limits, block.VerdictP99, expected)
		}
	}
}

func TestRepeatedThrottleIsRevertedEachTime(t *testing.T) {
	timeline := mustCompile(t, `event = [
  { at = "1s", action = "throttle", group = "relays", fraction = "10%", duration = "2s", count = 2, every = "5s" },
]`)
	var state NodeState
	var shares []string
	for _, event := range timeline.ListEvents(Node{RoleRelay, 0}) {
		state = state.Apply(event)
		shares = append(shares, fmt.Sprint(event.At, " ", state.RunShare))
	}
	if expected := []string{"1s 0.1", "3s 0", "6s 0.1", "8s 0"}; !slices.Equal(shares, expected) {
		t.Errorf("the run shares are %q, expected %q", shares, expected)
	}
}
