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
	"time"

	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// release describes testdata/release-COMMIT.zip, which testdata/write_release.py wrote with that commit's binary:
//
//   - scenario.toml, and devnet/, its run: an honest block, a mis-encoded one and an honest one.
//   - network.toml, keys/ and the data directories of a network with six servers of each role, which were killed.
//     Blocks 1 to 3 have the files commitment-1 to commitment-3, and block 4 the Idempotency-Key key-4.
//     The light node has sampled these four.
//   - If hasArchive: archive/, and range-proof for bytes 6 to 10 of block 3.
//   - If hasReservations: blocks 5 and 6, whose receipts for key-5 and key-6 are unsent and have versions 1 and 2,
//     and block 7, which is pending on the producer for key-7 and joined-key-7. Blocks 3 and 7 exceed 12 MiB.
type release struct {
	commit                      string
	hasArchive, hasReservations bool
}

var release22014cf = release{commit: "22014cf", hasArchive: true, hasReservations: true}

func runForEachRelease(t *testing.T, runTest func(*testing.T, release)) {
	t.Parallel()
	for _, released := range []release{{commit: "680bb75"}, {commit: "af5d448"}, {commit: "ae93e62", hasArchive: true}, release22014cf} {
		t.Run(released.commit, func(t *testing.T) {
			t.Parallel()
			runTest(t, released)
		})
	}
}

func (r release) formatBlock(height int) string {
	if r.hasReservations && (height == 3 || height == 7) {
		prefix := fmt.Sprint("large block ", height)
		return prefix + strings.Repeat("\x00", 12<<20+1-len(prefix))
	}
	return formatReleasedBlock(height)
}

func (r release) extractFiles(t *testing.T) (directory string) {
	archive, err := zip.OpenReader("testdata/release-" + r.commit + ".zip")
	requireNoError(t, err)
	defer archive.Close()
	directory = t.TempDir()
	requireNoError(t, os.CopyFS(directory, archive))
	for _, file := range archive.File {
		requireNoError(t, os.Chmod(filepath.Join(directory, file.Name), file.Mode().Perm()))
	}
	return directory
}

func (r release) extractNetwork(t *testing.T) *releasedNetwork {
	network := openReleasedNetwork(t, r.extractFiles(t), "network.toml")
	network.formatBlock = r.formatBlock
	if network.RequireRelayKeys() != nil {
		network.upgradeNetworkFile()
	} else {
		network.currentPath = network.oldPath
	}
	return network
}

// requireCommitments reads the blocks of the posted commitments through the Alt-DA API at url.
func (n *releasedNetwork) requireCommitments(url string) {
	for height := 1; height <= 3; height++ {
		commitment, err := os.ReadFile(filepath.Join(n.directory, fmt.Sprint("commitment-", height)))
		requireNoError(n.t, err)
		if actual := fetchResponseBody(n.t, http.MethodGet, fmt.Sprintf("%s/get/0x%x", url, commitment), ""); actual != n.formatBlock(height) {
			n.t.Errorf("%s returned %.40q for the commitment of height %d", url, actual, height)
		}
	}
}

func TestReleasedDevnetOpensWhole(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, released release) {
		directory := released.extractFiles(t)
		_, err := scenario.Load(filepath.Join(directory, "scenario.toml"))
		requireNoError(t, err)
		devnetDirectory := filepath.Join(directory, "devnet")
		if output := runDasnet(t, "check", devnetDirectory); !strings.Contains(output, "3 headers, 4 light nodes") {
			t.Errorf("the history yields\n%sexpected 3 headers and 4 light nodes", output)
		}

		records, err := ledger.Open(filepath.Join(devnetDirectory, "data", "storage-0", "ledger"), ledger.Options{Retention: time.Hour})
		requireNoError(t, err)
		summaries := records.ListSummaries(2, 2, 1)
		if len(summaries) != 1 {
			t.Fatalf("the ledger has %d records of the mis-encoded block, expected 1", len(summaries))
		}
		record, _ := records.Get(summaries[0].Hash)
		proof, _ := records.GetFraudProof(summaries[0].Hash)
		requireNoError(t, square.VerifyFraudProof(record.Header.Commitment, proof))
		requireNoError(t, records.Close())

		resumed := launchDevnet(t, devnetDirectory, "--no-load", "--light", "1")
		resumed.waitForOutput("ready: ")
		if height := resumed.submitContent("after the upgrade").Height; height != 4 {
			t.Errorf("the resumed devnet continues at height %d, expected 4", height)
		}
		for _, height := range []uint64{1, 3} {
			resumed.startGetCommand(height, filepath.Join(t.TempDir(), "block")).requireExitCode(0)
		}
	})
}

func TestReleasedNetworkServesPostedCommitments(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, released release) {
		network := released.extractNetwork(t)
		for _, id := range network.ListNodes(roster.RoleProducer, roster.RoleStorage, roster.RoleRelay) {
			name := strings.Replace(id.String(), "producer-0", "producer", 1)
			key, err := roster.LoadKey(network.getKeyPath(name))
			requireNoError(t, err)
			member, err := roster.LoadMember(network.getKeyPath(name + ".pub"))
			if isRefusable := id.Role == roster.RoleRelay && network.RequireRelayKeys() != nil; err != nil && !isRefusable {
				t.Errorf("member file of %s: %v", name, err)
			} else if err == nil && !member.IdentityKey.Equal(key.Identity.Public()) {
				t.Errorf("the member file and the key file of %s have different keys", name)
			}
		}

		// No server runs yet, so these results come from the released files alone.
		lightURL := network.startNode("light")
		for height := 1; height <= 4; height++ {
			if verdict := fetchResponseBody(t, http.MethodGet, fmt.Sprint(lightURL, "/v1/verdicts/", height), ""); !strings.Contains(verdict, `"status":"available"`) {
				t.Errorf("the stored verdict is %s, expected available", verdict)
			}
		}
		if released.hasArchive {
			dataPath := writeTestFile(t, "range", released.formatBlock(3)[6:11])
			runDasnet(t, "verify", "--network", network.currentPath, "--data", dataPath, filepath.Join(network.directory, "range-proof"))
			gateway := startDasnet(t, "gateway", "--network", network.currentPath, "--archive", filepath.Join(network.directory, "archive"))
			network.requireCommitments(gateway.waitForURL())
			gateway.sendSignal(syscall.SIGTERM)
			gateway.requireExitCode(0)
		}

		serverURLs := network.startServers()
		network.requireCommitments(startHTTPNode(t, "gateway", "--network", network.currentPath))
		network.requireCommitments(startHTTPNode(t, network.listArguments("producer", network.currentPath)...))
		network.requireBlocks(network.currentPath, 4)
		runDasnet(t, "audit", "--network", network.currentPath)
		network.requireIntactShardFiles(serverURLs)
	})
}

// requireKeyConflict requires that idempotencyKey is refused for other bytes than its block's.
func (n *releasedNetwork) requireKeyConflict(producerURL, idempotencyKey string) {
	path := writeTestFile(n.t, "block", "other bytes")
	output := startDasnet(n.t, "submit", "--producer", producerURL, "--idempotency-key", idempotencyKey, path).requireExitCode(1)
	if !strings.Contains(output, "names another block") {
		n.t.Errorf("other bytes under %s were refused with %q, expected a conflict", idempotencyKey, output)
	}
}

func TestReleasedProducerKeepsItsKeysAndPendingBlock(t *testing.T) {
	t.Parallel()
	network := release22014cf.extractNetwork(t)
	pendingPaths, err := filepath.Glob(filepath.Join(network.directory, "producer", "pending-v1", "*.keys"))
	requireNoError(t, err)
	_, pendingHash, _ := strings.Cut(strings.TrimSuffix(filepath.Base(pendingPaths[0]), ".keys"), "-")
	lightURL := network.startNode("light")
	network.startServers()
	producerURL := startHTTPNode(t, network.listArguments("producer", network.currentPath)...)
	for height := 4; height <= 7; height++ {
		network.submitBlock(producerURL, height, fmt.Sprint("key-", height))
	}
	network.submitBlock(producerURL, 7, "joined-key-7")
	network.requireKeyConflict(producerURL, "key-4")
	network.requireKeyConflict(producerURL, "key-7")
	network.submitBlock(producerURL, 8, "key-8")
	for height, expected := range map[int]string{5: "", 6: "", 7: pendingHash, 8: ""} {
		waitUntil(t, fmt.Sprint("the light node has sampled height ", height), func() bool {
			verdict := fetchResponseBody(t, http.MethodGet, fmt.Sprint(lightURL, "/v1/verdicts/", height), "")
			return strings.Contains(verdict, `"status":"available"`) && strings.Contains(verdict, expected)
		})
	}
	network.requireBlocks(network.currentPath, 8)
}

func TestReleasedReservationsKeepKeysWithoutTheProducersDisk(t *testing.T) {
	t.Parallel()
	network := release22014cf.extractNetwork(t)
	requireNoError(t, os.RemoveAll(filepath.Join(network.directory, "producer")))
	network.startServers()
	producerURL := startHTTPNode(t, network.listArguments("producer", network.currentPath)...)
	for height := 4; height <= 6; height++ {
		network.submitBlock(producerURL, height, fmt.Sprint("key-", height))
	}
	network.requireKeyConflict(producerURL, "key-4")
}

// The archive has files that only an incident leaves behind. Package dispersal of 22014cf wrote them for that release's network:
// storage-0 alone has decoded a block at height 8 whose wrong root is hidden, and has received a certified offer.
func TestReleasedIncidentFilesOpen(t *testing.T) {
	t.Parallel()
	network := release22014cf.extractNetwork(t)
	archive, err := zip.OpenReader("testdata/release-22014cf-incidents.zip")
	requireNoError(t, err)
	defer archive.Close()
	requireNoError(t, os.RemoveAll(filepath.Join(network.directory, "storage-0", "ledger")))
	requireNoError(t, os.CopyFS(network.directory, archive))

	var nodes []*process
	for _, id := range network.ListNodes(roster.RoleStorage, roster.RoleRelay) {
		nodes = append(nodes, startDasnet(t, network.listArguments(id.String(), network.currentPath)...))
	}
	lightURL := network.startNode("light")
	waitUntil(t, "the light node has rejected the mis-encoded block", func() bool {
		return strings.Contains(fetchResponseBody(t, http.MethodGet, lightURL+"/v1/verdicts/8", ""), `"status":"rejected"`)
	})
	producer := startDasnet(t, network.listArguments("producer", network.currentPath)...)
	network.submitBlock(producer.waitForURL(), 5, "key-5")
	for _, node := range []*process{nodes[0], producer} {
		if warning := regexp.MustCompile(`.*(cannot load|unreadable|corrupt).*`).FindString(node.readOutput()); warning != "" {
			t.Errorf("a released file was refused: %s", warning)
		}
	}
}
