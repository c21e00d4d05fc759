//go:build unix

package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

func (d *devnet) submitBlob(namespace, content string, flags ...string) (receipt client.Receipt) {
	d.t.Helper()
	arguments := []string{"submit", "--producer", d.getProducerURL(), "--namespace", namespace, writeTestFile(d.t, "blob", content)}
	requireNoError(d.t, json.Unmarshal([]byte(runDasnet(d.t, append(arguments, flags...)...)), &receipt))
	return receipt
}

func TestCommandsSubmitFollowAndVerifyANamespace(t *testing.T) {
	t.Parallel()
	network, archivePath := startDevnet(t, withSmallNetwork("--no-load", "--light", "1")...), t.TempDir()
	gatewayURL := startHTTPNode(t, "gateway", "--network", network.getNetworkPath(), "--archive", archivePath)
	getArguments := func(subcommand string, flags ...string) []string {
		return append([]string{"blob", subcommand, "--network", network.getNetworkPath(), "--namespace", "baltra"}, flags...)
	}
	outputDirectory := filepath.Join(t.TempDir(), "blobs")
	direct := startDasnet(t, getArguments("follow", "--from", "1", "--to", "4")...)
	throughGateway := startDasnet(t, getArguments("follow", "--from", "1", "--to", "4", "--gateway", gatewayURL, "--output-dir", outputDirectory)...)

	contents := []string{"first", string(retrievaltest.GenerateData(1, 300_001))}
	first := network.submitBlob("baltra", contents[0], "--idempotency-key", "first")
	network.submitBlob("other", "another rollup's")
	network.submitContent("a raw block")
	last := network.submitBlob("baltra", contents[1])
	if repeated := network.submitBlob("baltra", contents[0], "--idempotency-key", "first"); repeated != first || last.Height != 4 || last.Length != len(contents[1]) {
		t.Fatalf("receipts are %+v, %+v for its retry, and %+v", first, repeated, last)
	}

	throughGateway.requireExitCode(0)
	paths, _ := filepath.Glob(filepath.Join(outputDirectory, "*"))
	if !slices.EqualFunc(paths, contents, func(path, expected string) bool {
		actual, _ := os.ReadFile(path)
		return string(actual) == expected
	}) {
		t.Errorf("files %v do not hold the two blobs", paths)
	}
	lists := direct.requireExitCode(0)
	lastList := strings.SplitAfter(lists, "\n")[1]
	requireNoError(t, json.Unmarshal([]byte(lastList), new(client.BlobList)))
	if actual := runDasnet(t, getArguments("get", "--height", "4")...); !strings.Contains(actual, fmt.Sprintf(`"offset":%d,"length":%d`, last.Offset, last.Length)) {
		t.Errorf("output is %.300q, expected the blob of receipt %+v", actual, last)
	}

	waitUntil(t, "the archive has every block", func() bool {
		objects, _ := filepath.Glob(filepath.Join(archivePath, "*", "*", "0*"))
		return len(objects) == 4
	})
	for _, node := range slices.Concat(network.listNodes("producer"), network.listNodes("storage"), network.listNodes("relay")) {
		requireNoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	}
	lists += runDasnet(t, getArguments("get", "--height", "4", "--archive", archivePath)...) + fetchResponseBody(t, http.MethodGet, gatewayURL+"/v1/blocks/1/blobs/baltra", "")
	verifyArguments := []string{"blob", "verify", "--network", network.getNetworkPath()}
	if output := runDasnet(t, append(verifyArguments, writeTestFile(t, "lists", lists))...); strings.Count(output, `"blob_count":1`) != 4 {
		t.Errorf("output is %q, expected four lists of one blob", output)
	}
	utf16Lists, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(lists)
	requireNoError(t, err)
	if output := runDasnet(t, append(verifyArguments, writeTestFile(t, "utf16", utf16Lists))...); strings.Count(output, `"blob_count":1`) != 4 {
		t.Errorf("output for UTF-16 is %q, expected four lists of one blob", output)
	}
	forged := strings.Replace(lists, `"namespace":"baltra"`, `"namespace":"other"`, 1)
	startDasnet(t, append(verifyArguments, writeTestFile(t, "forged", forged))...).requireExitCode(1)
}

func TestLightNodeWithASpentBudgetIsReadyAndSamplesOnRequest(t *testing.T) {
	t.Parallel()
	network := startDevnet(t, withSmallNetwork("--no-load", "--light", "1")...)
	arguments := []string{"light", "--network", network.getNetworkPath(), "--data-dir", t.TempDir(), "--monthly-budget"}
	if output := startDasnet(t, append(arguments, "1KB")...).requireExitCode(1); !strings.Contains(output, "monthly budget of 1000 bytes") {
		t.Errorf("output is %q, expected a refusal of the budget", output)
	}
	lightURL := startHTTPNode(t, append(arguments, "1MiB")...) // One session of a few seconds per month.
	height := network.submitBlob("baltra", "batch").Height
	waitUntil(t, "the requested block is available", func() bool {
		return strings.Contains(fetchResponseBody(t, http.MethodPost, fmt.Sprint(lightURL, "/v1/verdicts/", height), ""), `"status":"available"`)
	})
	if status := fetchResponseBody(t, http.MethodGet, lightURL+"/v1/status", ""); !strings.Contains(status, `"on_demand":false,"budget_spent":true`) {
		t.Errorf("status is %s, expected a spent budget", status)
	}
}

func TestProducerReloadsItsTenantsOnSIGHUP(t *testing.T) {
	t.Parallel()
	network := startDevnet(t, withSmallNetwork("--no-load", "--light", "1")...)
	const tenant = "[[tenant]]\nname = 'baltra'\ntokens = ['%s']\nnamespaces = ['baltra']\n"
	tenantsPath, original := writeTestFile(t, "tenants.toml", fmt.Sprintf(tenant, "old-token")), network.listNodes("producer")[0]
	requireNoError(t, syscall.Kill(original.PID, syscall.SIGKILL))
	waitUntil(t, "the producer has stopped", func() bool { return syscall.Kill(original.PID, 0) != nil })
	producer := startProcess(t, append(original.Command, "--tenants-file", tenantsPath)...)
	waitUntil(t, "the producer is ready", func() bool { return fetchStatusCode(network.getProducerURL()+"/readyz") == http.StatusOK })
	oldToken, newToken := writeTestFile(t, "old", "old-token"), writeTestFile(t, "new", "new-token")
	network.submitBlob("baltra", "first", "--token-file", oldToken)

	requireNoError(t, os.WriteFile(tenantsPath, fmt.Appendf(nil, tenant, "new-token"), 0o600))
	producer.sendSignal(syscall.SIGHUP)
	producer.waitForOutput("reloaded")
	network.submitBlob("baltra", "second", "--token-file", newToken)
	refused := startDasnet(t, "submit", "--producer", network.getProducerURL(), "--namespace", "baltra", "--token-file", oldToken, tenantsPath)
	if output := refused.requireExitCode(1); !strings.Contains(output, "401") {
		t.Errorf("output is %q, expected status 401", output)
	}
}
