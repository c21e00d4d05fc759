package service

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/transport"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var firstStorageID = roster.NodeID{Role: roster.RoleStorage}

func newTestConfig(t *testing.T, network *roster.Network, key *roster.PrivateKey) Config {
	return Config{
		Network: network, Key: key, DataDirectory: filepath.Join(t.TempDir(), "data"), ListenAddress: "127.0.0.1:0", HTTPAddress: ":0",
		Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("connection refused") },
	}
}

func openRuntime(t *testing.T, config Config) *Runtime {
	t.Helper()
	runtime, err := Open(config, roster.RoleStorage)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(runtime.Close)
	return runtime
}

func startRuntime(t *testing.T, runtime *Runtime) {
	result := make(chan error)
	go func() { result <- runtime.Run(t.Context(), waitForCancellation) }()
	t.Cleanup(func() {
		if err := <-result; err != nil {
			t.Errorf("Run returned %v after cancellation", err)
		}
	})
}

func waitForCancellation(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func requireResponse(t *testing.T, runtime *Runtime, path string, expectedStatus int, expectedTexts ...string) {
	t.Helper()
	response, err := http.Get("http://" + runtime.HTTPAddress + path)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus {
		t.Fatalf("%s: status %d, expected %d; error %v", path, response.StatusCode, expectedStatus, err)
	}
	for _, text := range expectedTexts {
		if !strings.Contains(string(body), text) {
			t.Errorf("%s lacks %q", path, text)
		}
	}
}

func TestOpenExplainsEachConfigurationError(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	otherNetwork, otherKeys := rostertest.NewNetwork(t, 6, 6)
	running := openRuntime(t, newTestConfig(t, network, keys[firstStorageID]))
	valid := newTestConfig(t, network, keys[firstStorageID])
	useMarker := func(marker string) func(*Config) {
		return func(c *Config) {
			c.DataDirectory = t.TempDir()
			writeFile(t, filepath.Join(c.DataDirectory, markerFileName), marker)
			writeFile(t, filepath.Join(c.DataDirectory, "ledger"), "data of an unknown node")
		}
	}
	damagedID := network.ID
	damagedID[len(damagedID)-1]++
	useDamagedMarker := useMarker(fmt.Sprintf(`{"version":1,"network_name":%q,"network_id":"%x","owner":"storage-0"}`, network.Name, damagedID))
	for _, test := range []struct {
		expected string
		modify   func(*Config)
	}{
		{"role relay, expected role storage", func(c *Config) { c.Key = keys[roster.NodeID{Role: roster.RoleRelay}] }},
		{"is not in network", func(c *Config) { c.Key = otherKeys[firstStorageID] }},
		{"already in use by another process", func(c *Config) { c.DataDirectory = running.DataDirectory }},
		{"cannot accept server links on " + running.HTTPAddress, func(c *Config) { c.ListenAddress = running.HTTPAddress }},
		{"cannot serve HTTP on " + running.HTTPAddress, func(c *Config) { c.HTTPAddress = running.HTTPAddress }},
		{"is not host:port", func(c *Config) { c.HTTPAddress = "8080" }},
		{"belongs to network", func(c *Config) { c.Network, c.Key = otherNetwork, otherKeys[firstStorageID] }},
		{"belongs to node storage-0, not to node storage-1", func(c *Config) { c.Key = keys[roster.NodeID{Role: roster.RoleStorage, Index: 1}] }},
		{"format version 2, expected 1", useMarker(`{"version": 2}`)},
		{fmt.Sprintf("(ID %x), not to", damagedID), useDamagedMarker},
		{markerFileName + " is damaged", useDamagedMarker},
		{"is malformed", useMarker(`{`)},
		{"delete that file and start again", useMarker(`{}`)},
	} {
		// This also shows that the previous failure released the directory.
		openRuntime(t, valid).Close()
		config := valid
		test.modify(&config)
		if _, err := Open(config, roster.RoleStorage); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected it to contain %q", err, test.expected)
		}
	}
}

func writeFile(t *testing.T, path, content string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestCorruptMarkerIsRepairedIfNoOtherOwnerIsPossible(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	config := newTestConfig(t, network, keys[firstStorageID])
	markerPath := filepath.Join(config.DataDirectory, markerFileName)
	openAndReadMarker := func() string {
		openRuntime(t, config).Close()
		marker, err := os.ReadFile(markerPath)
		if err != nil {
			t.Fatal(err)
		}
		return string(marker)
	}
	expected := openAndReadMarker()
	writeFile(t, markerPath, "")
	if actual := openAndReadMarker(); actual != expected {
		t.Errorf("marker of a directory without data is %q, expected %q", actual, expected)
	}
	writeFile(t, filepath.Join(config.DataDirectory, "ledger"), "data")
	writeFile(t, markerPath, expected[1:])
	if actual := openAndReadMarker(); actual != expected {
		t.Errorf("marker that named its owner is %q, expected %q", actual, expected)
	}
}

func TestRuntimeServesMeshHealthAndMetrics(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	config := newTestConfig(t, network, keys[firstStorageID])
	config.WrapListener = func(listener net.Listener) net.Listener {
		network.Storage[0].Address = listener.Addr().String()
		return listener
	}
	runtime := openRuntime(t, config)
	runtime.Mesh.HandleRequest(1, transport.RequestOptions{Public: true},
		func(context.Context, roster.NodeID, []byte) ([]byte, error) { return []byte("reply"), nil })
	startRuntime(t, runtime)
	if !strings.HasPrefix(runtime.HTTPAddress, "127.0.0.1:") {
		t.Errorf("HTTP address %s is not loopback", runtime.HTTPAddress)
	}
	reader := transport.NewReader(network, nil)
	defer reader.Close()
	if reply, err := reader.Request(t.Context(), firstStorageID, 1, nil, 5); err != nil || string(reply) != "reply" {
		t.Fatalf("reply is %q, error %v", reply, err)
	}
	requireResponse(t, runtime, "/healthz", http.StatusOK)
	requireResponse(t, runtime, "/debug/pprof/", http.StatusNotFound)
	requireResponse(t, runtime, "/readyz", http.StatusServiceUnavailable)
	runtime.SetReady(true)
	runtime.CountDrop("test")
	runtime.ObserveStage("verify", time.Second/4)
	requireResponse(t, runtime, "/readyz", http.StatusOK)
	requireResponse(t, runtime, "/metrics", http.StatusOK, "go_goroutines", "process_cpu_seconds_total",
		`dasnet_quorum_margin{quorum="storage"} -3`, `dasnet_quorum_margin{quorum="relay"} -3`,
		`dasnet_dropped_total{reason="unknown_route"} 1`,
		"\ndasnet_ready 1", `dasnet_dropped_total{reason="test"} 1`, "dasnet_mesh_anonymous_links 1", `dasnet_stage_seconds_sum{stage="verify"} 0.25`)
}

func TestProfilingIsServedWhenEnabled(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	config := newTestConfig(t, network, keys[firstStorageID])
	config.Profiling = true
	runtime := openRuntime(t, config)
	startRuntime(t, runtime)
	requireResponse(t, runtime, "/debug/pprof/goroutine?debug=1", http.StatusOK, "goroutine profile")
}

func TestFailingTaskStopsTheOthers(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	runtime, failure := openRuntime(t, newTestConfig(t, network, keys[firstStorageID])), errors.New("disk failed")
	if err := runtime.Run(t.Context(), waitForCancellation, func(context.Context) error { return failure }); !errors.Is(err, failure) {
		t.Errorf("Run returned %v, expected %v", err, failure)
	}
}

func TestHTTPErrorLogOmitsClientAddresses(t *testing.T) {
	var output bytes.Buffer
	logger, err := NewLogger(&output, "debug")
	if err != nil {
		t.Fatal(err)
	}
	NewHTTPErrorLog(logger).Print("http: TLS handshake error from 192.0.2.7:4711: read tcp [2001:db8::1]:443->[fe80::7%2]:4711: EOF")
	const expected = "http: TLS handshake error from [redacted]: read tcp [redacted]->[redacted]: EOF"
	var line struct{ Error string }
	if err := json.Unmarshal(output.Bytes(), &line); err != nil || line.Error != expected {
		t.Errorf("log line is %s, error %v", &output, err)
	}
}

func TestNewLoggerRefusesUnknownLevel(t *testing.T) {
	if _, err := NewLogger(io.Discard, "verbose"); err == nil || !strings.Contains(err.Error(), `"verbose"`) {
		t.Errorf("error is %v, expected it to name the level", err)
	}
}
