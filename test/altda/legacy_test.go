package altda_test

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	altda "github.com/ethereum-optimism/optimism/op-alt-da"
)

// startUnpinnedGateway returns the address of a gateway that serves every certified legacy commitment.
func (d *devnet) startUnpinnedGateway(t *testing.T) string {
	content, err := os.ReadFile(d.getNetworkPath())
	requireNoError(t, err)
	path := filepath.Join(t.TempDir(), "network.toml")
	requireNoError(t, os.WriteFile(path, regexp.MustCompile(`(?m)^legacy_commitments = .*$`).ReplaceAll(content, nil), 0o600))
	address, _ := d.startGateway(t, "--network", path)
	return address
}

// submitBlock certifies block through POST /v1/blocks, which accepts any content, and returns its legacy commitment.
func (d *devnet) submitBlock(t *testing.T, block []byte) altda.CommitmentData {
	response, err := http.Post("http://"+d.getProducerAddress()+"/v1/blocks", "application/octet-stream", bytes.NewReader(block))
	requireNoError(t, err)
	defer response.Body.Close()
	var receipt struct {
		Height     uint64 `json:"height"`
		HeaderHash string `json:"header_hash"`
	}
	if err := json.NewDecoder(response.Body).Decode(&receipt); err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("POST /v1/blocks returned status %d and error %v, expected a receipt", response.StatusCode, err)
	}
	hash, err := hex.DecodeString(receipt.HeaderHash)
	requireNoError(t, err)
	return altda.NewGenericCommitment(append(binary.BigEndian.AppendUint64([]byte{0x64, 1}, receipt.Height), hash...))
}
