//go:build unix

package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/runner"
	"github.com/baltra/dasnet/internal/protocol/altda"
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
	if statusCode, _ := network.trySubmission("second"); statusCode != 0 && statusCode != http.StatusServiceUnavailable {
		t.Errorf("the producer answered %d before any server caught up, expected 503", statusCode)
	}
	if statusCode := fetchStatusCode(commitmentURL); statusCode != http.StatusServiceUnavailable {
		t.Errorf("the gateway answered %d for an acknowledged block, expected 503", statusCode)
	}

	startNodes(relays) // A third of the storage nodes stays down.
	if receipt := network.submitContent("second"); receipt.Height != 2 {
		t.Fatalf("the second block has height %d, expected 2", receipt.Height)
	}
	startNodes(current)
	// The relays can serve the commitment alone, but may have been killed before they stored the certificate.
	waitUntil(t, "a storage node with the certificate is ready, and the gateway serves the first block", func() bool {
		return fetchStatusCode("http://"+current[0].HTTP+"/readyz") == http.StatusOK && fetchStatusCode(commitmentURL) == http.StatusOK
	})
	// A read by height needs the certificate, which only the logs of these nodes are sure to hold. The gateway does not.
	for _, node := range current {
		waitUntil(t, node.String()+" is ready", func() bool { return fetchStatusCode("http://"+node.HTTP+"/readyz") == http.StatusOK })
	}
	decoded, err := altda.Decode([]byte(commitment))
	requireNoError(t, err)
	network.requireGetOutput(1, "first", "--offset", fmt.Sprint(decoded.Offset))
}

// trySubmission returns the status code and the body of the producer's reply, or 0 if there is none within 5 s.
func (d *devnet) trySubmission(content string) (statusCode int, body string) {
	waitUntil(d.t, "the producer runs", func() bool {
		return fetchStatusCode(d.getProducerURL()+"/healthz") == http.StatusOK
	})
	submitter := http.Client{Timeout: 5 * time.Second}
	response, err := submitter.Post(d.getProducerURL()+"/v1/blocks", "", strings.NewReader(content))
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	requireNoError(d.t, err)
	return response.StatusCode, string(reply)
}

// With 3 of 9 relays up for the first block, the others are enough to continue without it. With 4 they are not.
// Only with 6 does the first block get a receipt.
func TestServersThatMissedABlockDoNotAcknowledgeItsHeightAgain(t *testing.T) {
	t.Parallel()
	for _, relayCount := range []int{3, 4, 6} {
		t.Run(fmt.Sprint("Relays", relayCount), func(t *testing.T) {
			t.Parallel()
			network := startDevnet(t, withSmallNetwork("--no-load", "--light", "1", "--storage", "9", "--relays", "9")...)
			storage, relays := network.listNodes("storage"), network.listNodes("relay")
			current, absent := slices.Concat(storage[:3], relays[:relayCount]), slices.Concat(storage[6:], relays[relayCount:])
			restored := slices.Concat(storage[3:6], network.listNodes("producer"))

			restoreDisks := saveDisks(t, restored)
			network.killNodes(absent...)
			firstStatusCode := http.StatusOK
			if relayCount == 6 {
				network.submitContent("first")
			} else {
				firstStatusCode, _ = network.trySubmission("first")
			}
			network.killNodes(slices.Concat(current, restored)...)
			restoreDisks()
			for _, node := range slices.Concat(absent, restored) {
				startProcess(t, node.Command...)
			}

			statusCode, body := network.trySubmission("second")
			if firstStatusCode == http.StatusOK && statusCode == http.StatusOK && strings.Contains(body, `"height":1,`) {
				t.Error("two blocks were acknowledged at height 1")
			}
		})
	}
}

// waitForUnreadyCause waits until the reply of node's /readyz contains cause, and fails the test if node is ready first.
func waitForUnreadyCause(t *testing.T, node runner.NodeEntry, cause string) {
	t.Helper()
	waitUntil(t, node.String()+" reports "+cause, func() bool {
		response, err := http.Get("http://" + node.HTTP + "/readyz")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		if response.StatusCode == http.StatusOK {
			t.Errorf("%v is ready, expected it to report %q", node, cause)
		}
		body, _ := io.ReadAll(response.Body)
		return response.StatusCode == http.StatusOK || strings.Contains(string(body), cause)
	})
}

// A third of each role is down at the receipt, a third is down at the start, and the last third has old disks.
func TestOldDisksOfAThirdOfEachRoleDoNotRepeatAReceipt(t *testing.T) {
	t.Parallel()
	network := startDevnet(t, withSmallNetwork("--no-load", "--light", "1", "--storage", "9", "--relays", "9")...)
	storage, relays, producer := network.listNodes("storage"), network.listNodes("relay"), network.listNodes("producer")
	current, absent := slices.Concat(storage[:3], relays[:3]), slices.Concat(storage[6:], relays[6:])
	restored := slices.Concat(storage[3:6], relays[3:6], producer)

	restoreDisks := saveDisks(t, restored)
	network.killNodes(absent...)
	network.submitContent("first")
	network.killNodes(slices.Concat(current, restored)...)
	restoreDisks()
	for _, node := range slices.Concat(absent, restored) {
		startProcess(t, node.Command...)
	}

	const cause = "waiting for 1 more of the storage nodes storage-0, storage-1, storage-2, " +
		"or for 1 more of the relay nodes relay-0, relay-1, relay-2"
	for _, node := range slices.Concat(storage[3:], producer) {
		waitForUnreadyCause(t, node, cause)
	}
	if !t.Failed() {
		startProcess(t, relays[0].Command...)
	}
	if receipt := network.submitContent("second"); receipt.Height != 2 {
		t.Errorf("the second block has a receipt for height %d, expected 2", receipt.Height)
	}
}
