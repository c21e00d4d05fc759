//go:build unix

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

var loggedHTTPAddressPattern = regexp.MustCompile(`"http":"([^"]+)"`)

// startHTTPNode starts a command that logs its HTTP address, and returns its URL once it is ready.
func startHTTPNode(t *testing.T, arguments ...string) string {
	node := startDasnet(t, arguments...)
	node.waitForOutput(`"http":"`)
	url := "http://" + loggedHTTPAddressPattern.FindStringSubmatch(node.readOutput())[1]
	waitUntil(t, arguments[0]+" is ready", func() bool { return fetchStatusCode(url+"/readyz") == http.StatusOK })
	return url
}

// fetchResponseBody sends a request and requires status 200.
func fetchResponseBody(t *testing.T, method, url, body string) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	requireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("%s %s answered %d %.200q with error %v", method, url, response.StatusCode, content, err)
	}
	return string(content)
}

func (d *devnet) submitContent(content string) (receipt client.Receipt) {
	d.t.Helper()
	output := runDasnet(d.t, "submit", "--producer", d.getProducerURL(), writeTestFile(d.t, "block", content))
	requireNoError(d.t, json.Unmarshal([]byte(output), &receipt))
	return receipt
}

func (d *devnet) startGetCommand(height uint64, outputPath string, flags ...string) *process {
	return startDasnet(d.t, append([]string{"get", "--network", d.getNetworkPath(), "--height", fmt.Sprint(height), "--output", outputPath}, flags...)...)
}

func (d *devnet) requireGetOutput(height uint64, expected string, flags ...string) {
	d.t.Helper()
	path := filepath.Join(d.t.TempDir(), "output")
	d.startGetCommand(height, path, flags...).requireExitCode(0)
	requireOnlyFile(d.t, path, expected)
}

// requireOnlyFile requires that path holds expected and that its directory holds nothing else.
func requireOnlyFile(t testing.TB, path, expected string) {
	t.Helper()
	files, _ := os.ReadDir(filepath.Dir(path))
	if actual, err := os.ReadFile(path); err != nil || string(actual) != expected || len(files) != 1 {
		t.Fatalf("directory holds %v, and %s has %d bytes (error %v), expected only the %d original bytes", files, path, len(actual), err, len(expected))
	}
}

func TestSubmittedFileIsAvailableAndOutlivesProducer(t *testing.T) {
	t.Parallel()
	network := startDevnet(t, withSmallNetwork("--no-load", "--light", "1")...)
	lightURL := startHTTPNode(t, "light", "--network", network.getNetworkPath(), "--data-dir", t.TempDir())
	gatewayURL := startHTTPNode(t, "gateway", "--network", network.getNetworkPath(), "--cache-size", "0") // Every read must reach the servers.

	content := string(retrievaltest.GenerateData(1, 1_000_003))
	receipt := network.submitContent(content)
	commitment := fetchResponseBody(t, http.MethodPost, network.getProducerURL()+"/put", "batch")
	commitmentURL := fmt.Sprintf("%s/get/0x%x", gatewayURL, commitment)
	waitUntil(t, "the light node reports the block as available", func() bool {
		verdict := fetchResponseBody(t, http.MethodGet, fmt.Sprint(lightURL, "/v1/verdicts/", receipt.Height), "")
		return strings.Contains(verdict, `"status":"available"`) && strings.Contains(verdict, receipt.HeaderHash.String())
	})

	storage := network.listNodes("storage")
	failed := slices.Concat(network.listNodes("producer"), storage[:len(storage)/3])
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for _, node := range failed {
			requireNoError(t, syscall.Kill(node.PID, signal))
		}
		network.requireGetOutput(receipt.Height, content)
		network.requireGetOutput(receipt.Height, content[65_000:][:1024], "--offset", "65000", "--length", "1KiB")
		network.requireGetOutput(receipt.Height, content[1_000_000:], "--offset", "1000000")
		if actual := fetchResponseBody(t, http.MethodGet, commitmentURL, ""); actual != "batch" {
			t.Errorf("after signal %q, the gateway returned %.200q", signal, actual)
		}
	}

	proofPath := filepath.Join(t.TempDir(), "proof")
	network.requireGetOutput(receipt.Height, content[65_000:][:1024], "--offset", "65000", "--length", "1KiB", "--proof", proofPath)

	existingPath := writeTestFile(t, "output", "previous")
	requireFailedGet := func(height uint64, expectedError string, flags ...string) {
		if output := network.startGetCommand(height, existingPath, flags...).requireExitCode(1); !strings.Contains(output, expectedError) {
			t.Errorf("output is %q, expected %q", output, expectedError)
		}
		requireOnlyFile(t, existingPath, "previous")
	}
	requireFailedGet(receipt.Height, "outside the block", "--offset", "1000000", "--length", "4")
	requireFailedGet(99, "does not exist")
	network.killNodes(slices.Concat(network.listNodes("relay"), storage[len(storage)/3:])...)
	requireFailedGet(receipt.Height, "currently unavailable")
	for expectedExitCode, data := range []string{content[65_000:][:1024], content[65_001:][:1024]} {
		startDasnet(t, "verify", "--network", network.getNetworkPath(), "--data", writeTestFile(t, "data", data), proofPath).requireExitCode(expectedExitCode)
	}
	if statusCode := fetchStatusCode(commitmentURL); statusCode != http.StatusServiceUnavailable {
		t.Errorf("during the outage the gateway answered %d, expected 503", statusCode)
	}
}

// submitUntilCertified repeats a failed submission, as a batcher does.
func submitUntilCertified(ctx context.Context, submitter *client.Submitter, content []byte) (client.Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, conditionTimeout)
	defer cancel()
	for ; ; time.Sleep(pollInterval) {
		if receipt, err := submitter.Submit(ctx, content); err == nil || ctx.Err() != nil {
			return receipt, err
		}
	}
}

func TestReceiptsSurviveProducerCrashesAndDiskLoss(t *testing.T) {
	t.Parallel()
	const blockCount, crashCount, blockLength = 24, 3, 20_001
	network := startDevnet(t, withSmallNetwork("--no-load", "--light", "1")...)
	submitter, err := client.NewSubmitter(network.getProducerURL(), client.SubmitterOptions{})
	requireNoError(t, err)
	node := network.listNodes("producer")[0]
	network.killNodes(node, network.listNodes("storage")[0])

	var submissions errgroup.Group
	var receipts [blockCount]client.Receipt
	var receiptCount atomic.Int64
	for index := range blockCount {
		submissions.Go(func() (err error) {
			defer receiptCount.Add(1)
			receipts[index], err = submitUntilCertified(t.Context(), submitter, retrievaltest.GenerateData(byte(index), blockLength))
			return err
		})
	}
	for crashIndex := range int64(crashCount) {
		producer := startProcess(t, node.Command...)
		waitUntil(t, "more blocks are certified", func() bool { return receiptCount.Load() > min(crashIndex*blockCount/2, blockCount-1) })
		producer.sendSignal(syscall.SIGKILL)
		producer.waitForExit(conditionTimeout)
	}
	requireNoError(t, submissions.Wait())

	requireNoError(t, os.RemoveAll(node.DataDirectory))
	startProcess(t, node.Command...).waitForOutput("accepting blocks")
	last := network.submitContent("after the disk loss")
	network.waitForOutput(fmt.Sprintf("block %d (19 B, external): 1/1 available", last.Height))
	for index, receipt := range receipts {
		network.requireGetOutput(receipt.Height, string(retrievaltest.GenerateData(byte(index), blockLength)))
	}
}
