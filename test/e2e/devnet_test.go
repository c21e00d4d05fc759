//go:build unix

package e2e

import (
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/runner"
)

func isListening(node runner.NodeEntry) bool {
	conn, err := net.Dial("tcp", node.HTTP)
	return err == nil && conn.Close() == nil
}

func fetchStatusCode(url string) int {
	response, err := http.Get(url)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestDevnetReportsBlocksAndResumes(t *testing.T) {
	t.Parallel()
	first := startDevnet(t, withSmallNetwork("--blocks", "3", "--profile")...)
	nodes := first.listNodes()
	result := first.waitForReport()
	requireAllAvailable(t, result, 3)
	if !regexp.MustCompile(`(?s)block 3 \(64 KiB, honest\): 20/20 available.*\nverdict p99 \d+ ms[^\n]*\n$`).MatchString(first.readOutput()) {
		t.Error("the output lacks the line of block 3 or does not end with the p99")
	}
	if cost := result.LightNodePerBlock; cost.DownloadBytes <= 0 || cost.UploadBytes <= 0 || cost.StoredBytes <= 0 || len(result.Stages) == 0 {
		t.Errorf("costs are missing: light node %+v, %d stages", cost, len(result.Stages))
	}
	if len(nodes) != 1+6+6+1 {
		t.Errorf("nodes.json has %d entries, expected 14", len(nodes))
	}
	for _, node := range nodes {
		if syscall.Kill(node.PID, 0) == nil {
			t.Errorf("%s outlived the devnet", node)
		}
	}
	if profiles, _ := filepath.Glob(filepath.Join(first.directory, "profiles", "*.cpu.pprof")); len(profiles) != 4 {
		t.Errorf("found the CPU profiles %v, expected one per role", profiles)
	}
	runDasnet(t, "check", first.directory)

	if output := launchDevnet(t, first.directory, "--storage", "7").requireExitCode(1); !strings.Contains(output, "cannot resume") {
		t.Errorf("another roster size was refused with %q", output)
	}
	resumed := launchDevnet(t, first.directory, "--blocks", "2").waitForReport()
	requireAllAvailable(t, resumed, 2)
	if height := resumed.Blocks[0].Height; height != 4 {
		t.Errorf("the resumed devnet began at height %d, expected 4", height)
	}
}

func TestDevnetLeavesKilledNodesToTheUser(t *testing.T) {
	t.Parallel()
	network := startDevnet(t, withSmallNetwork("--no-load")...)
	if output := launchDevnet(t, network.directory).requireExitCode(1); !strings.Contains(output, "already in use") {
		t.Errorf("a second devnet in the same directory failed with %q", output)
	}
	killed := []runner.NodeEntry{network.listNodes("storage")[0], network.listNodes("swarm")[0]}
	network.killNodes(killed...)
	runDasnet(t, "submit", "--producer", network.getProducerURL(), writeTestFile(t, "block", "first"))
	requireNoError(t, os.RemoveAll(killed[0].DataDirectory))
	for _, node := range killed {
		if isListening(node) {
			t.Fatalf("the devnet restarted %s", node)
		}
		startProcess(t, node.Command...)
		waitUntil(t, node.String()+" is ready", func() bool { return fetchStatusCode("http://"+node.HTTP+"/readyz") == http.StatusOK })
	}
	runDasnet(t, "submit", "--producer", network.getProducerURL(), writeTestFile(t, "block", "second"))
	network.waitForOutput("block 2 (6 B, external): 20/20 available")
	pageURL := regexp.MustCompile(`live page: (\S+)`).FindStringSubmatch(network.readOutput())[1]
	if statusCode := fetchStatusCode(pageURL); statusCode != http.StatusOK {
		t.Errorf("the live page answered %d", statusCode)
	}
	network.stopDevnet()
}

func TestDevnetFailsOnViolation(t *testing.T) {
	t.Parallel()
	path := writeTestFile(t, "impossible.toml", "limits.verdict_p99 = \"100us\"\n[[block]]\n")
	network := launchDevnet(t, t.TempDir(), withSmallNetwork("--scenario", path)...)
	for _, output := range []string{network.requireExitCode(1), startDasnet(t, "check", network.directory).requireExitCode(1)} {
		if !strings.Contains(output, "violated checks: [latency]") {
			t.Errorf("the output does not name the violated check:\n%s", output)
		}
	}
}

// Only two thirds of the storage nodes can write, which suffices for a certificate but never
// for a receipt. So the producer dies with the block certified and no receipt sent.
const lostReceiptScenario = `
settle = "4s"
block = [{ at = "200ms" }]
group = [{ name = "full", role = "storage", fraction = "1/3" }]
event = [
  { action = "fail-writes", groups = ["full", "relays"] },
  { at = "3s", action = "kill", group = "producer" },
]`

func TestDevnetAttributesBlockWhoseReceiptWasLost(t *testing.T) {
	result := runScenario(t, writeTestFile(t, "lost-receipt.toml", lostReceiptScenario), smallNetwork...)
	requireAllAvailable(t, result, 1)
	if block := result.Blocks[0]; block.Behavior != "honest" || block.Error == "" {
		t.Errorf("expected an honest block without a receipt: %v", block)
	}
}
