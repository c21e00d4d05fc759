//go:build unix

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/runner"
)

// saveDisks copies the data directories of idle nodes, and returns a function that restores them.
func saveDisks(t *testing.T, nodes []runner.NodeEntry) (restore func()) {
	copies := make(map[string]string)
	for _, node := range nodes {
		copies[node.DataDirectory] = t.TempDir()
		requireNoError(t, syscall.Kill(node.PID, syscall.SIGSTOP))
		requireNoError(t, os.CopyFS(copies[node.DataDirectory], os.DirFS(node.DataDirectory)))
		requireNoError(t, syscall.Kill(node.PID, syscall.SIGCONT))
	}
	return func() {
		for directory, copied := range copies {
			requireNoError(t, os.RemoveAll(directory))
			requireNoError(t, os.CopyFS(directory, os.DirFS(copied)))
		}
	}
}

func TestOldDisksNeitherReuseAHeightNorDenyABlock(t *testing.T) {
	t.Parallel()
	network := startDevnet(t, withSmallNetwork("--no-load", "--light", "1")...)
	gatewayURL := startHTTPNode(t, "gateway", "--network", network.getNetworkPath())
	storage, relays := network.listNodes("storage"), network.listNodes("relay")
	current, absent := storage[:2], storage[4:]
	restored := slices.Concat(storage[2:4], network.listNodes("producer"))
	startNodes := func(groups ...[]runner.NodeEntry) {
		for _, node := range slices.Concat(groups...) {
			startProcess(t, node.Command...)
		}
	}

	restoreDisks := saveDisks(t, restored)
	network.killNodes(absent...)
	commitment := fetchResponseBody(t, http.MethodPost, network.getProducerURL()+"/put", "first")
	commitmentURL := fmt.Sprintf("%s/get/0x%x", gatewayURL, commitment)
	network.killNodes(slices.Concat(current, restored, relays)...)
	restoreDisks()
	startNodes(absent, restored)

	// No running server knows the first block.
	waitUntil(t, "the producer runs", func() bool {
		return fetchStatusCode(network.getProducerURL()+"/healthz") == http.StatusOK
	})
	submitter := http.Client{Timeout: 5 * time.Second}
	response, err := submitter.Post(network.getProducerURL()+"/v1/blocks", "", strings.NewReader("second"))
	if err == nil {
		response.Body.Close()
		if response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("the producer answered %d before any server caught up, expected 503", response.StatusCode)
		}
	}
	if statusCode := fetchStatusCode(commitmentURL); statusCode != http.StatusServiceUnavailable {
		t.Errorf("the gateway answered %d for an acknowledged block, expected 503", statusCode)
	}

	startNodes(relays) // A third of the storage nodes stays down.
	if receipt := network.submitContent("second"); receipt.Height != 2 {
		t.Fatalf("the second block has height %d, expected 2", receipt.Height)
	}
	startNodes(current)
	waitUntil(t, "the gateway serves the first block", func() bool {
		return fetchStatusCode(commitmentURL) == http.StatusOK
	})
	network.requireGetOutput(1, "first")
}

func TestServersThatMissedABlockDoNotAcknowledgeItsHeightAgain(t *testing.T) {
	t.Parallel()
	network := startDevnet(t, withSmallNetwork("--no-load", "--light", "1", "--storage", "9", "--relays", "9")...)
	storage, relays := network.listNodes("storage"), network.listNodes("relay")
	current, absent := slices.Concat(storage[:3], relays[:4]), slices.Concat(storage[6:], relays[4:])
	restored := slices.Concat(storage[3:6], network.listNodes("producer"))

	restoreDisks := saveDisks(t, restored)
	network.killNodes(absent...)
	submitter := http.Client{Timeout: 3 * time.Second}
	response, err := submitter.Post(network.getProducerURL()+"/v1/blocks", "", strings.NewReader("first"))
	isAcknowledged := err == nil && response.StatusCode == http.StatusOK
	if err == nil {
		response.Body.Close()
	}
	network.killNodes(slices.Concat(current, restored)...)
	restoreDisks()
	for _, node := range slices.Concat(absent, restored) {
		startProcess(t, node.Command...)
	}

	// No running server knows the first block, and they are enough to continue.
	waitUntil(t, "the producer is ready", func() bool {
		return fetchStatusCode(network.getProducerURL()+"/readyz") == http.StatusOK
	})
	if receipt := network.submitContent("second"); isAcknowledged && receipt.Height == 1 {
		t.Error("two blocks were acknowledged at height 1")
	}
}
