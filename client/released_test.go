package client_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/baltra/dasnet/client"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

func TestCertifiedHeaderWithVersion2CertificateParses(t *testing.T) {
	directory := rostertest.CopyVersion3Files(t)
	network, err := client.LoadNetwork(filepath.Join(directory, "network.toml"))
	if err != nil {
		t.Fatal(err)
	}
	encoded, err := os.ReadFile(filepath.Join(directory, "certified-header.bin"))
	if err != nil {
		t.Fatal(err)
	}
	certified, err := client.ParseCertifiedHeader(network, encoded)
	if err != nil || certified.Header.Height != 1 || !bytes.Equal(certified.Encode(), encoded) {
		t.Errorf("parsed %+v with error %v, expected height 1 and the same encoding", certified, err)
	}
	encoded[len(encoded)-1] = 0b111111 // Claims two signers who did not vote.
	if _, err := client.ParseCertifiedHeader(network, encoded); err == nil {
		t.Error("a certificate with a changed bitmap was accepted")
	}
}
