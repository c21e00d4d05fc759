//go:build unix

package e2e

import (
	"archive/zip"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

// releasedDataPath holds the data directories that commit 680bb75 wrote for the network of
// rostertest.CopyVersion3Files. Its servers hold formatReleasedBlock(1) to (4), the first two in
// their ledger database and the others in its log. Its light node was stopped after block 2.
// The network's retention is 100 years, so the age of the files prunes nothing.
const releasedDataPath = "testdata/data-680bb75.zip"

func formatReleasedBlock(height int) string {
	return strings.Repeat(fmt.Sprintf("released block %d\n", height), 500)
}

// releasedNetwork is a directory with the released network file, key files and data directories.
type releasedNetwork struct {
	*roster.Network
	t                    *testing.T
	directory            string
	oldPath, currentPath string // the network file before and after the upgrade
}

func extractReleasedNetwork(t *testing.T) *releasedNetwork {
	n := &releasedNetwork{t: t, directory: rostertest.CopyVersion3Files(t)}
	n.oldPath = filepath.Join(n.directory, "network.toml")
	n.currentPath = filepath.Join(n.directory, "upgraded.toml")
	archive, err := zip.OpenReader(releasedDataPath)
	requireNoError(t, err)
	defer archive.Close()
	requireNoError(t, os.CopyFS(n.directory, archive))

	ports := plan.NewPortReservation(0)
	t.Cleanup(ports.Close)
	content, err := os.ReadFile(n.oldPath)
	requireNoError(t, err)
	content = regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllFunc(content, func([]byte) []byte {
		port, err := ports.NextPort("127.0.0.1")
		requireNoError(t, err)
		return []byte(plan.JoinAddress("127.0.0.1", port))
	})
	requireNoError(t, os.WriteFile(n.oldPath, content, 0o600))
	n.Network, err = roster.ParseNetwork(content)
	requireNoError(t, err)
	return n
}

func (n *releasedNetwork) getKeyPath(name string) string {
	return filepath.Join(n.directory, "keys", name)
}

// listArguments returns the arguments that start the node called name, such as "relay-0" or "light".
func (n *releasedNetwork) listArguments(name, networkPath string) []string {
	role, _, _ := strings.Cut(name, "-")
	arguments := []string{role, "--network", networkPath, "--data-dir", filepath.Join(n.directory, name)}
	if role == "light" {
		return append(arguments, "--retention", n.Retention.String())
	}
	return append(arguments, "--key", n.getKeyPath(name))
}

// upgradeNetworkFile follows docs/deployment.md.
func (n *releasedNetwork) upgradeNetworkFile() {
	arguments := []string{"network", "upgrade", "--output", n.currentPath, n.oldPath}
	for _, id := range n.ListNodes(roster.RoleRelay) {
		relay := n.Relays[id.Index]
		memberFile := runDasnet(n.t, "network", "member", "--key", n.getKeyPath(id.String()),
			"--address", relay.Address, "--light-url", relay.LightURL)
		arguments = append(arguments, writeTestFile(n.t, "relay.pub", memberFile))
	}
	if summary := runDasnet(n.t, arguments...); !strings.Contains(summary, fmt.Sprintf("%x", n.ID)) {
		n.t.Fatalf("the upgraded network is\n%sexpected ID %x", summary, n.ID)
	}
}

// startNode returns the node's URL, without waiting until it is ready.
func (n *releasedNetwork) startNode(name string) string {
	node := startDasnet(n.t, n.listArguments(name, n.currentPath)...)
	node.waitForOutput(`"http":"`)
	return "http://" + loggedHTTPAddressPattern.FindStringSubmatch(node.readOutput())[1]
}

func TestReleasedNetworkUpgradesWithAllData(t *testing.T) {
	t.Parallel()
	network := extractReleasedNetwork(t)
	for _, name := range []string{"relay-0", "light"} {
		output := startDasnet(t, network.listArguments(name, network.oldPath)...).requireExitCode(1)
		if !strings.Contains(output, "dasnet network upgrade") {
			t.Errorf("%s refused the old network file with %q, expected the remedy", name, output)
		}
	}
	network.upgradeNetworkFile()

	lightURL := network.startNode("light")
	isAvailable := func(height int) bool {
		verdict := fetchResponseBody(t, http.MethodGet, fmt.Sprint(lightURL, "/v1/verdicts/", height), "")
		return strings.Contains(verdict, `"status":"available"`)
	}
	for height := 1; height <= 3; height++ {
		if actual, expected := isAvailable(height), height <= 2; actual != expected {
			t.Errorf("before any server runs, height %d is available: %t, expected %t", height, actual, expected)
		}
	}

	var serverURLs []string
	for _, id := range network.ListNodes(roster.RoleStorage, roster.RoleRelay) {
		serverURLs = append(serverURLs, network.startNode(id.String()))
	}
	for _, url := range serverURLs {
		waitUntil(t, url+" has the joint certificates of all 4 blocks", func() bool {
			metrics := fetchResponseBody(t, http.MethodGet, url+"/metrics", "")
			return strings.Contains(metrics, "dasnet_joint_certificates_total 4\n") &&
				strings.Contains(metrics, "dasnet_ledger_joint_head 4\n")
		})
	}
	waitUntil(t, "the light node has sampled the missed blocks", func() bool { return isAvailable(3) && isAvailable(4) })

	producerURL := startHTTPNode(t, network.listArguments("producer", network.currentPath)...)
	runDasnet(t, "submit", "--producer", producerURL, writeTestFile(t, "block", formatReleasedBlock(5)))
	waitUntil(t, "the light node has sampled the new block", func() bool { return isAvailable(5) })
	for height := 1; height <= 5; height++ {
		for _, networkPath := range []string{network.oldPath, network.currentPath} {
			path := filepath.Join(t.TempDir(), "block")
			runDasnet(t, "get", "--network", networkPath, "--height", fmt.Sprint(height), "--output", path)
			requireOnlyFile(t, path, formatReleasedBlock(height))
		}
	}
}
