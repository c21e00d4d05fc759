package plan

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const exampleHosts = `host = [
  { name = "producer", address = "10.0.0.1", roles = ["producer"] },
  { name = "server{08..11}.test", roles = ["storage", "relay"], max_open_files = 65536 },
  { name = "light{1..2}", roles = ["light", "reader"], max_open_files = 65536 },
]`

func createPlan(t *testing.T, directory, hostsText string) (*Plan, error) {
	t.Helper()
	source := scenario.NewDefault()
	source.Network.LightCount = 2*MaxSwarmSize + 1
	timeline, err := source.Compile("seed")
	if err != nil {
		t.Fatal(err)
	}
	file, err := ParseHosts([]byte(hostsText))
	if err != nil {
		return nil, err
	}
	return Create(directory, timeline, Settings{}, file.Hosts, file.NewPortSource())
}

func TestCreateAssignsEveryNodeOnce(t *testing.T) {
	created, err := createPlan(t, t.TempDir(), exampleHosts)
	if err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load(created.Directory); err != nil || !reflect.DeepEqual(loaded, created) {
		t.Errorf("the loaded plan differs, error %v", err)
	}
	if host, err := created.FindHost("server08.test"); err != nil || len(host.Servers) != 3+2 || created.ReaderHost != "light1" {
		t.Errorf("servers %v, reader host %q, error %v", host.Servers, created.ReaderHost, err)
	}
	nextLight := 0
	for swarmIndex := range 4 {
		_, swarm, err := created.FindSwarm(swarmIndex)
		if err != nil || swarm.FirstLight != nextLight || swarm.LightCount > MaxSwarmSize {
			t.Errorf("swarm %+v, error %v, expected it to start at %d", swarm, err, nextLight)
		}
		nextLight += swarm.LightCount
	}
	if expected := created.Timeline.Network.LightCount; nextLight != expected {
		t.Errorf("swarms hold %d light nodes, expected %d", nextLight, expected)
	}
	if network, err := roster.LoadNetwork(created.GetNetworkPath()); err != nil || network.Storage[5].Address != "server09.test:12004" {
		t.Errorf("network %+v, error %v", network, err)
	}
}

func TestCreateKeepsExistingKeys(t *testing.T) {
	directory := t.TempDir()
	var contents [2][]byte
	for index := range contents {
		created, err := createPlan(t, directory, exampleHosts)
		if err == nil {
			contents[index], err = os.ReadFile(created.GetNetworkPath())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(contents[0], contents[1]) {
		t.Error("the second plan has another network file")
	}
}

func TestInvalidHostsFilesNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		``: `no host has role "producer"`,
		`host = [{ name = "a", role = "light" }]`:                            "role",
		`host = [{ name = "a", roles = ["swarm"] }]`:                         `unknown role "swarm"`,
		`host = [{ name = "a{1..2}" }, {name = "a2"}]`:                       `"a2" is repeated`,
		`host = [{ name = "../a" }]`:                                         "does not match",
		`host = [{ name = "a{1..999999999}" }]`:                              "exceeds 10000 hosts",
		"base_port = 65530\nhost = [{ name = 'a', max_open_files = 65536 }]": "base_port",
	} {
		if _, err := createPlan(t, t.TempDir(), text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected it to contain %q", text, err, expected)
		}
	}
}

func TestReservationsDoNotShareUnusedPorts(t *testing.T) {
	isReserved, preferredPort := map[int]bool{}, 0
	for range 2 {
		reservation := NewPortReservation(preferredPort)
		defer reservation.Close()
		for range portBlockSize + 1 {
			port, err := reservation.NextPort(LoopbackAddress)
			if err != nil || isReserved[port] || port >= 32768 {
				t.Fatalf("port %d is repeated or ephemeral, error %v", port, err)
			}
			isReserved[port], preferredPort = true, port
		}
	}
}

func TestReplayEventsAppliesPastEventsAtOnceAndLaterOnesOnTime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "start")
	synctest.Test(t, func(t *testing.T) {
		const second = scenario.Duration(time.Second)
		run := &Plan{Timeline: &scenario.Timeline{Events: []scenario.Event{{At: second}, {At: 6 * second, External: true}, {At: 8 * second}}}}
		start := Start{time.Now().Add(-5 * time.Second)}
		if err := start.WriteFile(path); err != nil {
			t.Fatal(err)
		}
		var offsets []time.Duration
		followEvents, err := run.ReplayEvents(path, func(scenario.Event) { offsets = append(offsets, time.Since(start.Time)) })
		if err != nil || len(offsets) != 1 {
			t.Fatalf("%d past events were applied, error %v", len(offsets), err)
		}
		if err := followEvents(t.Context()); err != nil || !slices.Equal(offsets, []time.Duration{5 * time.Second, 8 * time.Second}) {
			t.Errorf("events were applied at %v, error %v", offsets, err)
		}
	})
}

func TestSwarmsAndRelaysMustFitTheOpenFileLimit(t *testing.T) {
	source := scenario.NewDefault()
	source.Network.RelayCount, source.Network.LightCount = 64, 50_000
	timeline, err := source.Compile("seed")
	requireNoError(t, err)
	createWithLimit := func(maxOpenFiles int) (*Plan, error) {
		hosts := []HostSpec{{Name: "local", Address: LoopbackAddress, MaxOpenFiles: maxOpenFiles}}
		return Create(t.TempDir(), timeline, Settings{}, hosts, (&HostsFile{BasePort: DefaultBasePort}).NewPortSource())
	}
	for maxOpenFiles, expected := range map[int]int{20_000: 36, 1 << 20: 10} {
		created, err := createWithLimit(maxOpenFiles)
		requireNoError(t, err)
		if actual := len(created.Hosts[0].Swarms); actual != expected {
			t.Errorf("%d swarms with %d open files, expected %d", actual, maxOpenFiles, expected)
		}
	}
	const expected = "relay-0 on host local needs 14489 open files"
	if _, err := createWithLimit(10_240); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error %v, expected it to contain %q", err, expected)
	}
}

func TestResumedNetworkKeepsItsLegacyCommitments(t *testing.T) {
	directory := t.TempDir()
	for _, expected := range []string{roster.NoLegacyCommitments, ""} {
		created, err := createPlan(t, directory, exampleHosts)
		if err != nil {
			t.Fatal(err)
		}
		network, err := roster.LoadNetwork(created.GetNetworkPath())
		if err != nil || network.LegacyCommitments != expected {
			t.Fatalf("network is %+.20v and error is %v, expected LegacyCommitments %q", network, err, expected)
		}
		network.LegacyCommitments = ""
		content, _ := network.Encode()
		if err := os.WriteFile(created.GetNetworkPath(), content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
}
