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
	"syscall"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

// The archives hold the data directories that released commits wrote with the keys of
// rostertest.CopyVersion3Files. Their servers hold formatReleasedBlock(1) to (4), and their light node
// was stopped after block 2. The network's retention is 100 years, so the age of the files prunes nothing.
const (
	// The first two blocks are in the ledger database and the others in its log.
	data680bb75Path = "testdata/data-680bb75.zip"
	// This archive also has the network file upgraded.toml. The servers were killed. Block 3 has the
	// Idempotency-Key key-3, and block 4 "key-4" with the quotes. Block 5 is pending on the producer only.
	dataAf5d448Path = "testdata/data-af5d448.zip"
	// This archive was written like that of af5d448, and adds the storage nodes' certificate logs.
	dataAe93e62Path = "testdata/data-ae93e62.zip"
)

func formatReleasedBlock(height int) string {
	return strings.Repeat(fmt.Sprintf("released block %d\n", height), 500)
}

// releasedNetwork is a directory with the released network file, key files and data directories.
type releasedNetwork struct {
	*roster.Network
	t                    *testing.T
	directory            string
	oldPath, currentPath string // the network file before and after the upgrade
	formatBlock          func(height int) string
}

func extractReleasedNetwork(t *testing.T, archivePath, networkName string) *releasedNetwork {
	directory := rostertest.CopyVersion3Files(t)
	archive, err := zip.OpenReader(archivePath)
	requireNoError(t, err)
	defer archive.Close()
	requireNoError(t, os.CopyFS(directory, archive))
	return openReleasedNetwork(t, directory, networkName)
}

// openReleasedNetwork gives free ports to the members of the network file called networkName.
func openReleasedNetwork(t *testing.T, directory, networkName string) *releasedNetwork {
	n := &releasedNetwork{t: t, directory: directory, formatBlock: formatReleasedBlock}
	n.oldPath = filepath.Join(n.directory, "network.toml")
	n.currentPath = filepath.Join(n.directory, "upgraded.toml")
	ports := plan.NewPortReservation(0)
	t.Cleanup(ports.Close)
	networkPath := filepath.Join(n.directory, networkName)
	content, err := os.ReadFile(networkPath)
	requireNoError(t, err)
	content = regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllFunc(content, func([]byte) []byte {
		port, err := ports.NextPort("127.0.0.1")
		requireNoError(t, err)
		return []byte(plan.JoinAddress("127.0.0.1", port))
	})
	requireNoError(t, os.WriteFile(networkPath, content, 0o600))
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

// upgradeNetworkFile follows docs/deployment.md, without the operator of relay-0.
func (n *releasedNetwork) upgradeNetworkFile() {
	arguments := []string{"network", "upgrade", "--allow-missing", "--output", n.currentPath, n.oldPath}
	for _, id := range n.ListNodes(roster.RoleRelay)[1:] {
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
	return startDasnet(n.t, n.listArguments(name, n.currentPath)...).waitForURL()
}

// waitForURL returns the URL of the HTTP address that a node logs.
func (p *process) waitForURL() string {
	p.waitForOutput(`"http":"`)
	return "http://" + loggedHTTPAddressPattern.FindStringSubmatch(p.readOutput())[1]
}

func (n *releasedNetwork) startServers() (urls []string) {
	for _, id := range n.ListNodes(roster.RoleStorage, roster.RoleRelay) {
		urls = append(urls, n.startNode(id.String()))
	}
	return urls
}

// startLightNode requires the stored verdicts. Call it before any server runs.
func (n *releasedNetwork) startLightNode() (isAvailable func(height int) bool) {
	lightURL := n.startNode("light")
	isAvailable = func(height int) bool {
		verdict := fetchResponseBody(n.t, http.MethodGet, fmt.Sprint(lightURL, "/v1/verdicts/", height), "")
		return strings.Contains(verdict, `"status":"available"`)
	}
	for height := 1; height <= 3; height++ {
		if actual, expected := isAvailable(height), height <= 2; actual != expected {
			n.t.Errorf("before any server runs, height %d is available: %t, expected %t", height, actual, expected)
		}
	}
	return isAvailable
}

// requireBlocks reads heights 1 to lastHeight with the network file at networkPath.
func (n *releasedNetwork) requireBlocks(networkPath string, lastHeight int) {
	for height := 1; height <= lastHeight; height++ {
		path := filepath.Join(n.t.TempDir(), "block")
		runDasnet(n.t, "get", "--network", networkPath, "--height", fmt.Sprint(height), "--output", path)
		requireOnlyFile(n.t, path, n.formatBlock(height))
	}
}

// submitBlock requires that formatBlock(height) gets a receipt for height.
func (n *releasedNetwork) submitBlock(producerURL string, height int, idempotencyKey string) {
	var receipt string
	if idempotencyKey == "" { // The command always sends a key.
		receipt = fetchResponseBody(n.t, http.MethodPost, producerURL+"/v1/blocks", n.formatBlock(height))
	} else {
		receipt = runDasnet(n.t, "submit", "--producer", producerURL, "--idempotency-key", idempotencyKey, writeTestFile(n.t, "block", n.formatBlock(height)))
	}
	if !strings.Contains(receipt, fmt.Sprintf(`"height":%d,`, height)) {
		n.t.Errorf("the receipt for key %s is %s, expected height %d", idempotencyKey, receipt, height)
	}
}

func TestReleasedNetworkUpgradesWithAllData(t *testing.T) {
	t.Parallel()
	network := extractReleasedNetwork(t, data680bb75Path, "network.toml")
	for _, name := range []string{"relay-0", "light"} {
		output := startDasnet(t, network.listArguments(name, network.oldPath)...).requireExitCode(1)
		if !strings.Contains(output, "dasnet network upgrade") || !strings.Contains(output, "run the previous binary") {
			t.Errorf("%s refused the old network file with %q, expected the remedy", name, output)
		}
	}
	// The refusal migrated nothing, so the previous binary can still use the directory.
	_, err := os.Stat(filepath.Join(network.directory, "relay-0", "ledger", "ledger.log"))
	requireNoError(t, err)
	network.upgradeNetworkFile()

	isAvailable := network.startLightNode()
	for _, url := range network.startServers() {
		waitUntil(t, url+" has the joint certificates of all 4 blocks", func() bool {
			metrics := fetchResponseBody(t, http.MethodGet, url+"/metrics", "")
			if regexp.MustCompile(`"invalid_relay_vote"} [1-9]`).MatchString(metrics) {
				t.Fatalf("%s verified a vote of the non-voting relay", url)
			}
			return strings.Contains(metrics, "dasnet_joint_certificates_total 4\n") &&
				strings.Contains(metrics, "dasnet_ledger_joint_head 4\n")
		})
	}
	waitUntil(t, "the light node has sampled the missed blocks", func() bool { return isAvailable(3) && isAvailable(4) })

	network.submitBlock(startHTTPNode(t, network.listArguments("producer", network.currentPath)...), 5, "new")
	waitUntil(t, "the light node has sampled the new block", func() bool { return isAvailable(5) })
	network.requireBlocks(network.oldPath, 5)
	network.requireBlocks(network.currentPath, 5)
}

func TestReleasedDataOfAf5d448OpensWhole(t *testing.T) {
	t.Parallel()
	requireReleasedDataOpensWhole(t, dataAf5d448Path)
}

func TestReleasedDataOfAe93e62OpensWhole(t *testing.T) {
	t.Parallel()
	requireReleasedDataOpensWhole(t, dataAe93e62Path)
}

func requireReleasedDataOpensWhole(t *testing.T, archivePath string) {
	network := extractReleasedNetwork(t, archivePath, "upgraded.toml")
	// A server that runs alone has nothing but its own disk.
	for _, name := range []string{"storage-0", "relay-0"} {
		node := startDasnet(t, network.listArguments(name, network.currentPath)...)
		metrics := fetchResponseBody(t, http.MethodGet, node.waitForURL()+"/metrics", "")
		if !strings.Contains(metrics, "dasnet_ledger_joint_head 4\n") {
			t.Errorf("%s lost its joint certificates", name)
		}
		node.sendSignal(syscall.SIGTERM)
		node.requireExitCode(0)
	}
	isAvailable := network.startLightNode()
	serverURLs := network.startServers()
	network.requireBlocks(network.currentPath, 4)

	producerURL := startHTTPNode(t, network.listArguments("producer", network.currentPath)...)
	for offset, key := range []string{`key-3`, `"key-4"`, "", "new"} {
		network.submitBlock(producerURL, 3+offset, key)
		waitUntil(t, "the light node has sampled the block with key "+key, func() bool { return isAvailable(3 + offset) })
	}
	network.requireBlocks(network.currentPath, 6)
	network.requireIntactShardFiles(serverURLs)
}

// requireIntactShardFiles takes the result of startServers.
func (n *releasedNetwork) requireIntactShardFiles(serverURLs []string) {
	for _, url := range serverURLs[:len(n.Storage)] {
		if !strings.Contains(fetchResponseBody(n.t, http.MethodGet, url+"/metrics", ""), "dasnet_storage_corrupt_files_total 0\n") {
			n.t.Errorf("%s discarded a shard file", url)
		}
	}
}
