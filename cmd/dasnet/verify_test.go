//go:build unix

package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

// runRedirected returns the content of a file that receives standard output. STDOUT in commandLine names its descriptor.
func runRedirected(t *testing.T, commandLine string) (string, error) {
	file, err := os.Create("redirected")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	root := newRootCommand()
	root.SetOut(file)
	root.SetArgs(strings.Fields(strings.ReplaceAll(commandLine, "STDOUT", fmt.Sprint("/dev/fd/", file.Fd()))))
	err = root.Execute()
	content, _ := os.ReadFile(file.Name())
	return string(content), err
}

// writeProofFiles writes network.toml, and a range proof of the whole block to the file proof.
func writeProofFiles(t *testing.T, block []byte) {
	cluster := retrievaltest.NewCluster(t, 6)
	signed := cluster.AddBlock(1, block)
	cells, fetchErr := cluster.NewFetcher().FetchProvenRange(t.Context(), signed, 0, len(block))
	certified := client.CertifiedHeader{Header: signed, Certificate: cluster.CertifyHeader(signed)}
	proof := wire.AppendVariable([]byte{1}, certified.Encode())
	proof = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(proof, 0), uint32(len(block)))
	networkFile, encodeErr := cluster.Network.Encode()
	if err := errors.Join(fetchErr, encodeErr, os.WriteFile("network.toml", networkFile, 0o600),
		os.WriteFile("proof", wire.AppendChecksum(append(proof, cells...)), 0o600)); err != nil {
		t.Fatal(err)
	}
}

func TestVerifyDoesNotAppendItsSummaryToTheProvenBytes(t *testing.T) {
	t.Chdir(t.TempDir())
	writeProofFiles(t, []byte("block"))
	for _, path := range []string{"-", "STDOUT"} {
		if actual, err := runRedirected(t, "verify --network network.toml proof --output "+path); actual != "block" {
			t.Errorf("--output %s: output is %q and error is %v, expected \"block\"", path, actual, err)
		}
	}
	if actual, err := runRedirected(t, "verify --network network.toml proof --output proof"); !strings.Contains(actual, `"length":5`) {
		t.Errorf("output is %q and error is %v, expected the summary", actual, err)
	}
}

func TestGetRefusesOneFileForTheDataAndTheProof(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, flags := range []string{"--output - --proof STDOUT", "--output redirected --proof ./redirected", "--output new --proof ./new"} {
		if _, err := runRedirected(t, "get --network network.toml --height 1 "+flags); err == nil || !strings.Contains(err.Error(), "--proof") {
			t.Errorf("%s: error is %v, expected one that names --proof", flags, err)
		}
	}
}
