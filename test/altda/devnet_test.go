package altda_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// node is an element of the devnet's nodes.json.
type node struct {
	Role string `json:"role"`
	PID  int    `json:"pid"`
	HTTP string `json:"http"`
}

type devnet struct {
	binary, directory string
	nodes             []node
}

// startDevnet builds dasnet from the enclosing checkout and runs a devnet, which is idle without --blocks.
func startDevnet(t *testing.T, flags ...string) *devnet {
	network := &devnet{binary: filepath.Join(t.TempDir(), "dasnet.exe"), directory: t.TempDir()}
	if output, err := exec.Command("go", "build", "-C", "../..", "-o", network.binary, "./cmd/dasnet").CombinedOutput(); err != nil {
		t.Fatalf("build dasnet: %v\n%s", err, output)
	}
	arguments := []string{"devnet", "--storage", "6", "--relays", "6", "--light", "1", "--data-dir", network.directory}
	if !slices.Contains(flags, "--blocks") {
		arguments = append(arguments, "--no-load")
	}
	startProcess(t, network.binary, append(arguments, flags...)...)
	waitUntil(t, "the devnet has written nodes.json", func() bool {
		content, err := os.ReadFile(filepath.Join(network.directory, "nodes.json"))
		return err == nil && json.Unmarshal(content, &network.nodes) == nil
	})
	return network
}

func (d *devnet) getNetworkPath() string { return filepath.Join(d.directory, "network.toml") }

func (d *devnet) getProducerAddress() string { return d.listNodes("producer")[0].HTTP }

func (d *devnet) startGateway(t *testing.T, flags ...string) (address string, stop func()) {
	address = reserveAddress(t)
	stop = startProcess(t, d.binary, append([]string{"gateway", "--network", d.getNetworkPath(), "--http", address}, flags...)...)
	waitUntil(t, "the gateway is ready", func() bool { return isReady(address) })
	return address, stop
}

func (d *devnet) listNodes(role string) (nodes []node) {
	for _, candidate := range d.nodes {
		if candidate.Role == role {
			nodes = append(nodes, candidate)
		}
	}
	return nodes
}

// startProcess runs a command until stop is called or the test ends, and logs its output on failure.
func startProcess(t *testing.T, binary string, arguments ...string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.WaitDelay = 30 * time.Second
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	waitForExit := sync.OnceValue(func() error {
		cancel()
		return command.Wait()
	})
	t.Cleanup(func() {
		if err := waitForExit(); t.Failed() {
			t.Logf("%s ended with %v:\n%s", command, err, &output)
		}
	})
	requireNoError(t, command.Start())
	return func() { _ = waitForExit() }
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func killNodes(t *testing.T, nodes []node) {
	for _, target := range nodes {
		process, err := os.FindProcess(target.PID)
		if err == nil {
			err = process.Kill()
		}
		if err != nil {
			t.Fatalf("kill %s with pid %d: %v", target.Role, target.PID, err)
		}
		waitUntil(t, "the killed node stops answering", func() bool { return !isReady(target.HTTP) })
	}
}

var reservedPortCount atomic.Int32

// reserveAddress uses ports below those of the devnet and of outgoing connections, which could take one before its server starts.
func reserveAddress(t *testing.T) string {
	const firstPort, lastPort = 7000, 9999
	for {
		port := firstPort + reservedPortCount.Add(1)
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if err == nil {
			requireNoError(t, listener.Close())
			return listener.Addr().String()
		}
		if port >= lastPort {
			t.Fatal(err)
		}
	}
}

// sendRequest returns the status code 0 if it gets no reply.
func sendRequest(method, address, path string) (statusCode int, body string) {
	request := &http.Request{Method: method, URL: &url.URL{Scheme: "http", Host: address, Path: path}, Close: true}
	response, err := (&http.Client{Timeout: 5 * time.Second}).Do(request)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(content)
}

func isReady(address string) bool {
	statusCode, _ := sendRequest(http.MethodGet, address, "/readyz")
	return statusCode == http.StatusOK
}

func generateData(length int) []byte {
	data := make([]byte, length)
	rand.Read(data)
	return data
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}
