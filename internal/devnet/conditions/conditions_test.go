package conditions

import (
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/transport/netem"
)

const eventsScenario = `
network.storage = 6
group = [{ name = "distant", role = "relay", delay = "10ms" }]
event = [
  { at = "1s", action = "set-link", group = "light", delay = "5ms", duration = "4s" },
  { at = "2s", action = "partition", group = "relays", one_way = true },
  { at = "3s", action = "partition", group = "light", duration = "1s" },
  { at = "6s", action = "heal" },
  { at = "7s", action = "clock-offset", group = "light", offset = "-2h" },
]`

func TestEventsChangeLinksAndClocks(t *testing.T) {
	parsed, err := scenario.Parse([]byte(eventsScenario))
	if err != nil {
		t.Fatal(err)
	}
	timeline, err := parsed.Compile("seed")
	if err != nil {
		t.Fatal(err)
	}
	network, _ := rostertest.NewNetwork(t, 6, 6)
	light := scenario.Node{Role: scenario.RoleLight}
	injector := NewInjector(timeline, network, light)
	newLink := func(delayMilliseconds int, isSendBlocked, isReceiveBlocked bool) netem.Link {
		delay := time.Duration(delayMilliseconds) * time.Millisecond
		return netem.Link{Send: netem.Direction{Delay: delay, Blocked: isSendBlocked}, Receive: netem.Direction{Delay: delay, Blocked: isReceiveBlocked}}
	}
	for index, expected := range []netem.Link{
		newLink(15, false, false), newLink(15, false, true), newLink(15, true, true), newLink(15, false, true),
		newLink(10, false, true), newLink(10, false, false), newLink(10, false, false),
	} {
		event := timeline.Events[index]
		injector.Apply(event)
		if actual := injector.computeRules(light).Targets[network.Relays[0].Address]; actual != expected {
			t.Errorf("after %s at %v the link is %+v, expected %+v", event.Action, event.At, actual, expected)
		}
	}
	if offset := time.Until(injector.GetEndpoint(light).Now()).Round(time.Hour); offset != -2*time.Hour {
		t.Errorf("clock offset %v, expected -2h", offset)
	}
	if storage := (scenario.Node{Role: scenario.RoleStorage}); !AffectsServer(timeline, storage) || AffectsServer(&scenario.Timeline{Events: timeline.Events[:1]}, storage) {
		t.Error("only an event on links between servers should affect a server")
	}
}

func TestRegionsAndLossAddToAccessLinks(t *testing.T) {
	parsed, err := scenario.Parse([]byte(`
round_trips = [["2ms", "90ms", "140ms"], ["90ms", "2ms", "240ms"], ["140ms", "240ms", "2ms"]]
group = [{ name = "phones", role = "light", delay = "10ms", loss = "25%" }, { name = "lossy", role = "relay", loss = 0.125 }]`))
	if err != nil {
		t.Fatal(err)
	}
	timeline, err := parsed.Compile("seed")
	if err != nil {
		t.Fatal(err)
	}
	network, _ := rostertest.NewNetwork(t, 6, 6)
	light := scenario.Node{Role: scenario.RoleLight, Index: 4}
	rules := NewInjector(timeline, network, light).computeRules(light)
	for relayIndex, delayMilliseconds := range []time.Duration{55, 11, 130, 55} {
		expected := netem.Direction{Delay: delayMilliseconds * time.Millisecond, Loss: 0.34375}
		if actual := rules.Targets[network.Relays[relayIndex].Address]; actual != (netem.Link{Send: expected, Receive: expected}) {
			t.Errorf("the link to relay %d is %+v, expected %+v in both directions", relayIndex, actual, expected)
		}
	}
	if regionsOnly := (&scenario.Timeline{RoundTrips: timeline.RoundTrips}); !AffectsLinks(regionsOnly) || !AffectsServer(regionsOnly, scenario.Node{Role: scenario.RoleStorage}) {
		t.Error("round trips between regions should affect every server's links")
	}
}
