//go:build unix

package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/devnet/plan"
)

// operatedNetwork is a network that is set up and changed only with the commands of docs/operations.md.
type operatedNetwork struct {
	t         *testing.T
	directory string
	ports     *plan.PortReservation
	// listenFlags, servers and urls are indexed by the name of a key, such as "storage-a".
	listenFlags map[string][]string
	servers     map[string]*process
	urls        map[string]string
}

func (n *operatedNetwork) getPath(name string) string { return filepath.Join(n.directory, name) }

func (n *operatedNetwork) reserveAddress() string {
	port, err := n.ports.NextPort("127.0.0.1")
	requireNoError(n.t, err)
	return plan.JoinAddress("127.0.0.1", port)
}

// generateKeys writes keys/NAME for each of names, and returns the paths of the member files. A name starts with its role.
func (n *operatedNetwork) generateKeys(names ...string) (memberPaths []string) {
	for _, name := range names {
		role, _, _ := strings.Cut(name, "-")
		arguments := []string{"keygen", "--role", role, "--output", n.getPath("keys/" + name)}
		if role != "administrator" && n.listenFlags[name] == nil {
			n.listenFlags[name] = []string{"--listen", n.reserveAddress()}
		}
		if role != "administrator" {
			arguments = append(arguments, "--address", n.listenFlags[name][1])
		}
		if role == "relay" {
			arguments = append(arguments, "--light-url", "ws://"+n.reserveAddress())
		}
		runDasnet(n.t, arguments...)
		memberPaths = append(memberPaths, n.getPath("keys/"+name+".pub"))
	}
	return memberPaths
}

// startServer uses the first network file.
func (n *operatedNetwork) startServer(name string, flags ...string) {
	role, _, _ := strings.Cut(name, "-")
	n.servers[name] = startDasnet(n.t, slices.Concat([]string{
		role, "--network", n.getPath("first.toml"), "--key", n.getPath("keys/" + name), "--data-dir", n.getPath(name), "--http", ":0",
	}, n.listenFlags[name], flags)...)
	n.urls[name] = n.servers[name].waitForURL()
}

func (n *operatedNetwork) stopServer(name string, signal os.Signal) {
	n.servers[name].sendSignal(signal)
	n.servers[name].waitForExit(conditionTimeout)
}

// signProposal returns the arguments that publish the proposal of flags.
func (n *operatedNetwork) signProposal(flags ...string) []string {
	directory, current := n.t.TempDir(), n.getPath("current.toml")
	proposal := filepath.Join(directory, "proposal.toml")
	runDasnet(n.t, append([]string{"network", "propose", current, "--lead-heights", "3", "--output", proposal}, flags...)...)
	arguments := []string{"network", "publish", current, proposal}
	for _, name := range []string{"administrator-a", "administrator-c"} {
		arguments = append(arguments, filepath.Join(directory, name))
		runDasnet(n.t, "network", "sign", current, proposal, "--key", n.getPath("keys/"+name), "--output", filepath.Join(directory, name))
	}
	return arguments
}

func (n *operatedNetwork) submitBlock(producerName, content string) (receipt client.Receipt) {
	output := runDasnet(n.t, "submit", "--producer", n.urls[producerName], writeTestFile(n.t, "block", content))
	requireNoError(n.t, json.Unmarshal([]byte(output[strings.Index(output, `{"height`):]), &receipt))
	return receipt
}

func requireMatch(t *testing.T, output, pattern string) {
	t.Helper()
	if !regexp.MustCompile(pattern).MatchString(output) {
		t.Fatalf("the output does not match %q:\n%s", pattern, output)
	}
}

func listNames(role, suffixes string) (names []string) {
	for _, suffix := range suffixes {
		names = append(names, fmt.Sprintf("%s-%c", role, suffix))
	}
	return names
}

func TestOperatorsChangeMembersAndKeys(t *testing.T) {
	t.Parallel()
	n := &operatedNetwork{
		t: t, directory: t.TempDir(), ports: plan.NewPortReservation(0),
		listenFlags: map[string][]string{}, servers: map[string]*process{}, urls: map[string]string{},
	}
	t.Cleanup(n.ports.Close)
	first, current, archive := n.getPath("first.toml"), n.getPath("current.toml"), n.getPath("archive")
	names := slices.Concat(listNames("producer", "a"), listNames("storage", "abcdef"), listNames("relay", "abcdef"))
	members := n.generateKeys(append(listNames("administrator", "abc"), names...)...)
	var summary string
	for _, path := range []string{first, current} {
		summary = runDasnet(t, append([]string{"network", "create", "--name", "operated", "--min-block-interval", "100ms", "--output", path}, members...)...)
	}
	for _, name := range names {
		n.startServer(name)
	}
	gateway := startDasnet(t, "gateway", "--network", first, "--archive", archive, "--http", ":0")
	validityHash := regexp.MustCompile(`validity hash +(\w+)`).FindStringSubmatch(summary)[1]
	gatewayURL := strings.Replace(gateway.waitForURL(), "//", "//"+validityHash+"@", 1)
	contents := map[uint64]string{n.submitBlock("producer-a", "first").Height: "first"}

	// The producer and one storage node are gone, another one leaves, and a third one gets a new key at its address.
	n.stopServer("producer-a", syscall.SIGKILL)
	n.stopServer("storage-a", syscall.SIGKILL)
	n.listenFlags["storage-x"] = n.listenFlags["storage-c"]
	flags := []string{"--lost", "producer-0,storage-0", "--remove", "storage-1,storage-2,relay-0", "--share-address"}
	joining := []string{"producer-b", "storage-g", "storage-h", "storage-i", "relay-g"}
	for _, path := range n.generateKeys(append(joining, "storage-x")...) {
		flags = append(flags, "--add", path)
	}
	publish := n.signProposal(flags...)
	for _, name := range joining {
		n.startServer(name)
	}
	requireMatch(t, startDasnet(t, publish...).requireExitCode(1), `(?s)storage-6 of epoch 2 .* another key.*1 of the new members are not running`)
	n.stopServer("storage-c", syscall.SIGTERM)
	n.startServer("storage-c", "--key", n.getPath("keys/storage-x"))
	published := runDasnet(t, publish...)
	requireMatch(t, runDasnet(t, publish...), regexp.QuoteMeta(published))
	waitUntil(t, "the new producer has taken over", func() bool {
		return strings.Contains(n.servers["producer-b"].readOutput(), "accepting blocks")
	})
	receipt := n.submitBlock("producer-b", "second")
	requireMatch(t, published, fmt.Sprintf("epoch 2 starts at height %d\n", receipt.Height))
	contents[receipt.Height] = "second"
	requireMatch(t, runDasnet(t, "network", "status", first), `(?s)retained.*active.*storage-0 [^\n]* lost\nstorage-1 [^\n]* keep running`)

	// A storage node moves, and the limits change, while the producer continues.
	movedAddress := n.reserveAddress()
	flags = []string{"--move", n.listenFlags["storage-d"][1] + "=" + movedAddress, "--max-block-size", "1MiB"}
	requireMatch(t, startDasnet(t, append([]string{"network", "propose", current, "-o", n.getPath("stale")}, flags...)...).requireExitCode(1), "network update")
	requireMatch(t, runDasnet(t, "network", "update", current), "added epoch 2")
	var firstHeight uint64
	_, err := fmt.Sscanf(runDasnet(t, n.signProposal(flags...)...), "epoch 3 starts at height %d", &firstHeight)
	requireNoError(t, err)
	n.stopServer("storage-d", syscall.SIGTERM)
	n.listenFlags["storage-d"][1] = movedAddress
	n.startServer("storage-d")
	for receipt.Height < firstHeight {
		content := fmt.Sprint("block after ", receipt.Height)
		receipt = n.submitBlock("producer-b", content)
		contents[receipt.Height] = content
	}
	commitment := fetchResponseBody(t, http.MethodPost, n.urls["producer-b"]+"/put", "posted")
	forged := slices.Concat([]byte(commitment[:39]), []byte{9}, []byte(commitment[40:])) // It has epoch 9.
	for posted, expected := range map[string]string{commitment: "posted", string(forged): ""} {
		if actual := fetchResponseBody(t, http.MethodGet, fmt.Sprintf("%s/get/0x%x", gatewayURL, posted), ""); actual != expected {
			t.Errorf("the gateway answered %q, expected %q", actual, expected)
		}
	}
	requireBlocks := func(flags ...string) {
		for height, expected := range contents {
			if actual := runDasnet(t, append([]string{"get", "--network", first, "--height", fmt.Sprint(height), "--output", "-"}, flags...)...); actual != expected {
				t.Errorf("height %d has %q, expected %q", height, actual, expected)
			}
		}
	}
	requireBlocks()
	waitUntil(t, "every storage node that is not lost passes the audit, and the archive is complete", func() bool {
		return !slices.ContainsFunc([][]string{{"audit"}, {"archive", "verify", "--archive", archive}}, func(arguments []string) bool {
			check := startDasnet(t, append(arguments, "--network", first)...)
			check.waitForExit(commandTimeout)
			return !check.command.ProcessState.Success()
		})
	})
	for _, name := range names {
		n.stopServer(name, syscall.SIGKILL)
	}
	requireBlocks("--archive", archive)
}
