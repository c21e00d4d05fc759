package altda_test

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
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

// startDevnet builds dasnet from the enclosing checkout and runs an idle devnet.
func startDevnet(t *testing.T) *devnet {
	network := &devnet{binary: filepath.Join(t.TempDir(), "dasnet.exe"), directory: t.TempDir()}
	if output, err := exec.Command("go", "build", "-C", "../..", "-o", network.binary, "./cmd/dasnet").CombinedOutput(); err != nil {
		t.Fatalf("build dasnet: %v\n%s", err, output)
	}
	startProcess(t, network.binary, "devnet", "--no-load", "--storage", "6", "--relays", "6", "--light", "1", "--data-dir", network.directory)
	waitUntil(t, "the devnet has written nodes.json", func() bool {
		content, err := os.ReadFile(filepath.Join(network.directory, "nodes.json"))
		return err == nil && json.Unmarshal(content, &network.nodes) == nil
	})
	return network
}

func (d *devnet) listNodes(role string) (nodes []node) {
	for _, candidate := range d.nodes {
		if candidate.Role == role {
			nodes = append(nodes, candidate)
		}
	}
	return nodes
}

// startProcess runs a command until the test ends and logs its output on failure.
func startProcess(t *testing.T, binary string, arguments ...string) {
	ctx, cancel := context.WithCancel(context.Background())
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.WaitDelay = 30 * time.Second
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	t.Cleanup(func() {
		cancel()
		if err := command.Wait(); t.Failed() {
			t.Logf("dasnet %s ended with %v:\n%s", arguments[0], err, &output)
		}
	})
	if err := command.Start(); err != nil {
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

func reserveAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}

func isReady(address string) bool {
	response, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + address + "/readyz")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}
