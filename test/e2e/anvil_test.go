//go:build unix && contracts

package e2e

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/crypto/sha3"
)

const (
	contractsDirectory = "../../contracts"
	// deployerAddress belongs to the private key 1.
	deployerAddress = "0x7e5f4552091a69125d5dfcb7b8c2659029395bdf"
	batcherAddress  = "0x00000000000000000000000000000000000b0001"
)

// anvil is a local Ethereum node that mines each transaction at once.
type anvil struct {
	t   *testing.T
	url string
}

func startAnvil(t *testing.T) anvil {
	binaries, _ := filepath.Glob(contractsDirectory + "/node_modules/@foundry-rs/anvil-*/bin/anvil")
	if len(binaries) == 0 {
		t.Fatal("anvil is not installed; run contracts/check.sh")
	}
	node := startProcess(t, binaries[0], "--host", "127.0.0.1", "--port", "0", "--hardfork", "osaka",
		"--enable-tx-gas-limit", "--auto-impersonate")
	var match []string
	waitUntil(t, "anvil listens", func() bool {
		match = regexp.MustCompile(`Listening on (\S+)\n`).FindStringSubmatch(node.readOutput())
		return match != nil
	})
	chain := anvil{t, "http://" + match[1]}
	for _, address := range []string{deployerAddress, batcherAddress} {
		requireNoError(t, chain.callMethod(new(any), "anvil_setBalance", address, "0xffffffffffffffffff"))
	}
	return chain
}

// callMethod makes a JSON-RPC call. The error of a revert contains its data in hexadecimal.
func (a anvil) callMethod(result any, method string, parameters ...any) error {
	request, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters})
	requireNoError(a.t, err)
	response, err := http.Post(a.url, "application/json", strings.NewReader(string(request)))
	requireNoError(a.t, err)
	defer response.Body.Close()
	var reply struct{ Result, Error json.RawMessage }
	requireNoError(a.t, json.NewDecoder(response.Body).Decode(&reply))
	if reply.Error != nil {
		return errors.New(string(reply.Error))
	}
	return json.Unmarshal(reply.Result, result)
}

// deployment is the output of deploy.js.
type deployment struct {
	anvil
	Verifier, Inbox string
	GasUsed         int    `json:"gas_used"`
	LatestEpoch     uint32 `json:"latest_epoch"`
}

func (a anvil) deployContracts(rosterJSON string, arguments ...string) (deployment, error) {
	command := exec.CommandContext(a.t.Context(), "node", contractsDirectory+"/deploy.js", "--rpc-url", a.url,
		"--roster", writeTestFile(a.t, "roster.json", rosterJSON), "--batcher", batcherAddress)
	command.Args = append(command.Args, arguments...)
	command.Env = append(os.Environ(), fmt.Sprintf("PRIVATE_KEY=0x%064x", 1))
	var standardError strings.Builder
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		return deployment{}, fmt.Errorf("%w: %s", err, &standardError)
	}
	deployed := deployment{anvil: a}
	err = json.Unmarshal(output, &deployed)
	return deployed, err
}

func formatSelector(signature string) string {
	hash := sha3.NewLegacyKeccak256()
	hash.Write([]byte(signature))
	return fmt.Sprintf("0x%.4x", hash.Sum(nil))
}

// newTransaction encodes a call of a function whose only parameter has the type bytes.
func newTransaction(sender, contract, function string, argument []byte) map[string]string {
	padding := make([]byte, -len(argument)&31)
	data := fmt.Sprintf("%s%064x%064x%x%x", formatSelector(function+"(bytes)"), 32, len(argument), argument, padding)
	return map[string]string{"from": sender, "to": contract, "data": data, "gas": "0x200000"}
}

// verifyCommitment returns the ABI encoding of the CertifiedHeader.
func (d deployment) verifyCommitment(commitment []byte) ([]byte, error) {
	var result string
	if err := d.callMethod(&result, "eth_call", newTransaction(batcherAddress, d.Verifier, "verifyCommitment", commitment)); err != nil {
		return nil, err
	}
	return hex.DecodeString(strings.TrimPrefix(result, "0x"))
}

// submitCommitment mines a transaction to the inbox, and requires the outcome that expectedError
// names: the signature of a Solidity error, or "" for a success with one event.
func (d deployment) submitCommitment(sender string, commitment []byte, expectedError string) (gasUsed uint64) {
	d.t.Helper()
	transaction := newTransaction(sender, d.Inbox, "submitCommitment", commitment)
	callErr := d.callMethod(new(string), "eth_call", transaction)
	var receipt struct {
		GasUsed string
		Logs    []any
	}
	requireNoError(d.t, d.callMethod(&receipt, "eth_sendTransactionSync", transaction))
	if isAccepted := len(receipt.Logs) == 1; isAccepted != (expectedError == "") || !isAccepted && !isRevert(callErr, expectedError) {
		d.t.Errorf("transaction has %d events and error %v, expected error %q", len(receipt.Logs), callErr, expectedError)
	}
	gasUsed, err := strconv.ParseUint(receipt.GasUsed, 0, 64)
	requireNoError(d.t, err)
	return gasUsed
}

func isRevert(err error, signature string) bool {
	return err != nil && strings.Contains(err.Error(), formatSelector(signature))
}
