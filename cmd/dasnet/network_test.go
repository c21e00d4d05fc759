package main

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/base/buildinfo"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

func runOperatorCommand(commandLine string) (string, error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetOut(&output)
	root.SetArgs(strings.Fields(commandLine))
	err := root.Execute()
	return output.String(), err
}

func expectOperatorOutput(t *testing.T, commandLine, expected string) string {
	t.Helper()
	output, err := runOperatorCommand(commandLine)
	if err != nil || !strings.Contains(output, expected) {
		t.Fatalf("%s: output %q, error %v; expected output containing %q", commandLine, output, err, expected)
	}
	return output
}

// generateMemberFiles changes to a new directory and fills keys/ with a minimal roster.
func generateMemberFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	expectOperatorOutput(t, "keygen --role producer --address producer.test:7400 -o keys/producer", "keys/producer.pub")
	for index := range 6 {
		expectOperatorOutput(t, fmt.Sprintf("keygen --role storage --address s%d.test:7400 -o keys/s%[1]d", index), ".pub")
		expectOperatorOutput(t, fmt.Sprintf("keygen --role relay --address r%d.test:7400 --light-url wss://r%[1]d.test -o keys/r%[1]d", index), ".pub")
	}
}

func TestOperatorsAssembleNetworkFromMemberFiles(t *testing.T) {
	generateMemberFiles(t)
	summary := expectOperatorOutput(t, "network create --name demo --retention 2d --max-block-size 8MiB keys", "quorum 4")
	expectOperatorOutput(t, "network create --name demo --retention 48h --max-block-size 8388608 --force keys", summary)
	expectOperatorOutput(t, "network show network.toml", "wss://r5.test")
	expectOperatorOutput(t, "network verify network.toml --key keys/s3", "storage-3 at s3.test:7400")
	expectOperatorOutput(t, "network verify network.toml --key keys/r2", "relay-2")

	network, err := roster.LoadNetwork("network.toml")
	if err != nil || network.MaxBlockSize != 8<<20 || network.Retention.Hours() != 48 {
		t.Fatalf("network %+v, error %v", network, err)
	}
	memberFile, err := os.ReadFile("keys/s0.pub")
	if err != nil {
		t.Fatal(err)
	}
	expectOperatorOutput(t, "network member --key keys/s0 --address s0.test:7400", string(memberFile))
}

func generateVersion3MemberFiles(t *testing.T) *roster.Network {
	t.Chdir(rostertest.CopyVersion3Files(t))
	released, err := roster.LoadNetwork("network.toml")
	if err != nil {
		t.Fatal(err)
	}
	for index, relay := range released.Relays {
		keyPath := fmt.Sprintf("keys/relay-%d", index)
		commandLine := fmt.Sprintf("network member --key %s --address %s --light-url %s",
			keyPath, relay.Address, relay.LightURL)
		memberFile := expectOperatorOutput(t, commandLine, "bls_proof")
		if err := os.WriteFile(keyPath+".pub", []byte(memberFile), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return released
}

func TestOperatorsUpgradeNetworkFileOfVersion3(t *testing.T) {
	released := generateVersion3MemberFiles(t)
	expectOperatorOutput(t, "network upgrade --force network.toml keys", fmt.Sprintf("%x", released.ID))
	expectOperatorOutput(t, "network verify network.toml --key keys/relay-4", "relay-4")
	expectOperatorOutput(t, "network verify network.toml --key keys/storage-2", "storage-2")
}

func TestOperatorCommandsRefuseInvalidInput(t *testing.T) {
	generateMemberFiles(t)
	expectOperatorOutput(t, "network create --name demo keys", "network.toml")
	expectOperatorOutput(t, "keygen --role storage --address a.test:1 -o other.pub", "other.pub")
	for commandLine, expected := range map[string]string{
		"keygen --role storage --address a.test:1 -o keys/s0": "never overwrites",
		"keygen --role storage --address a.test:1 -o other":   "other.pub",
		"keygen --role light --address a.test:1 -o new":       `invalid role "light"`,
		"keygen --role relay --address a.test:1 -o new":       "light_url is required",
		"keygen --role storage --address a.test -o new":       "expected host:port",
		"network create --name demo keys":                     "--force",
		"network create --name demo -o new keys keys/s0.pub":  "duplicates",
		"network create --name demo -o new keys keys/s0":      "it is a private key file",
		"network create --name demo -o new keys/producer.pub": "0 storage nodes",
		"network create --name demo -o new --epoch 0 keys":    "must be positive",
		"network create --name demo -o new --id 12 keys":      "invalid --id",
		"network verify network.toml --key other.pub":         "is not in network",
		"network show absent.toml":                            "absent.toml",
		"network create --name a --burst-size 1MiB keys":      "burst_size 1MiB out of range",
		"network upgrade -o new network.toml keys":            "already has version 4",
		"network shw": "unknown command",
	} {
		if _, err := runOperatorCommand(commandLine); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected one containing %q", commandLine, err, expected)
		}
	}
	for _, path := range []string{"new", "new.pub", "other"} {
		if _, err := os.Stat(path); err == nil {
			t.Errorf("a failed command left %s", path)
		}
	}
	expectOperatorOutput(t, "network verify network.toml --key keys/s0", "storage-0")
}

func TestVersionNamesTheProgramAndTheToolchain(t *testing.T) {
	expectOperatorOutput(t, "version", runtime.Version())
	expectOperatorOutput(t, "version", "dasnet "+buildinfo.GetVersion()+" ")
	expectOperatorOutput(t, "--version", buildinfo.GetVersion())
}

func TestReassembledNetworkKeepsItsLegacyCommitments(t *testing.T) {
	generateMemberFiles(t)
	expectOperatorOutput(t, "network create --name demo keys", roster.NoLegacyCommitments)
	content, _ := os.ReadFile("network.toml")
	digest := strings.Repeat("ab", 32)
	if err := os.WriteFile("network.toml", bytes.Replace(content, []byte(roster.NoLegacyCommitments), []byte(digest), 1), 0o600); err != nil {
		t.Fatal(err)
	}
	expectOperatorOutput(t, "network create --name demo --retention 2d --force keys", digest)
	expectOperatorOutput(t, "network create --name other --force keys", roster.NoLegacyCommitments)
}
