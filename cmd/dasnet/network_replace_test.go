package main

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
)

func TestReplacingANetworkFileCannotChangeItsRoster(t *testing.T) {
	generateMemberFiles(t)
	expectOperatorOutput(t, "network create --name demo keys", "wrote")
	expected, _ := os.ReadFile("network.toml")
	_, err := runOperatorCommand("network create --name demo --epoch 2 --force keys")
	rostertest.RequireMismatch(t, err, "epoch")
	expectOperatorOutput(t, "keygen --role storage --address s0.test:7400 -o keys/s0-new", ".pub")
	if err := os.Remove("keys/s0.pub"); err != nil {
		t.Fatal(err)
	}
	_, err = runOperatorCommand("network create --name demo --force keys")
	rostertest.RequireMismatch(t, err, "storage keys")
	if actual, _ := os.ReadFile("network.toml"); !bytes.Equal(actual, expected) {
		t.Error("the network file was replaced")
	}
	expectOperatorOutput(t, "network create --name other --force keys", "wrote")
}

func TestReplacingANetworkFileKeepsOmittedParameters(t *testing.T) {
	generateMemberFiles(t)
	const flags = "--epoch 3 --retention 30d --max-block-size 8MiB --min-block-interval 3s --max-bytes-per-second 3MiB --burst-block-count 4 --burst-size 9MiB"
	expected := expectOperatorOutput(t, "network create --name demo keys "+flags, "30d")
	expectOperatorOutput(t, "network create --name demo --force keys", expected)
	if output := expectOperatorOutput(t, "network create --name demo --force --retention 7d keys", "7d"); !strings.Contains(output, "4 blocks, 9MiB") {
		t.Errorf("output is %q, expected the burst of the replaced file", output)
	}
	expectOperatorOutput(t, "network create --name other --force keys", "6 blocks, 48MiB")
}

func TestReplacingANetworkFileKeepsItsID(t *testing.T) {
	generateMemberFiles(t)
	expected := expectOperatorOutput(t, "network create --name demo --retention 30d keys --id "+strings.Repeat("ab", 32), "30d")
	expectOperatorOutput(t, "network create --name demo --force keys", expected)

	expectOperatorOutput(t, "network create --name derived --force keys", "wrote")
	expectOperatorOutput(t, "keygen --role producer --address producer.test:7400 -o keys/producer-new", ".pub")
	if err := os.Remove("keys/producer.pub"); err != nil {
		t.Fatal(err)
	}
	_, err := runOperatorCommand("network create --name derived --force keys")
	rostertest.RequireMismatch(t, err, "producer")
}

// editNetworkFile replaces the first occurrence of text in the file at path, and returns the new content.
func editNetworkFile(t *testing.T, path, text, replacement string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil || !bytes.Contains(content, []byte(text)) {
		t.Fatalf("%s does not contain %q (error %v)", path, text, err)
	}
	content = bytes.Replace(content, []byte(text), []byte(replacement), 1)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return content
}

func TestInvalidNetworkFileIsNotReplaced(t *testing.T) {
	generateMemberFiles(t)
	if err := os.WriteFile("network.toml", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	expectOperatorOutput(t, "network create --name demo --retention 30d --force keys", "30d")
	expected := editNetworkFile(t, "network.toml", "\nretention", "\nretension")
	requireCommandError(t, "network create --name demo --force keys", "retension")
	if actual, _ := os.ReadFile("network.toml"); !bytes.Equal(actual, expected) {
		t.Error("the network file was replaced")
	}
}

func TestRepeatedUpgradeKeepsTheParametersOfTheNewerFile(t *testing.T) {
	generateVersion3MemberFiles(t)
	const upgrade = "network upgrade --force -o new.toml network.toml keys"
	expectOperatorOutput(t, upgrade, "wrote")
	expectOperatorOutput(t, upgrade, "wrote")
	for _, edit := range [][2]string{
		{"\nretention", "\nlegacy_commitments = \"none\"\nretention"},
		{"\nburst_block_count = ", "\nburst_block_count = 2 # "},
	} {
		expected := editNetworkFile(t, "new.toml", edit[0], edit[1])
		requireCommandError(t, upgrade, "other parameters")
		if actual, _ := os.ReadFile("new.toml"); !bytes.Equal(actual, expected) {
			t.Fatalf("the edit %q was lost", edit[1])
		}
		editNetworkFile(t, "new.toml", edit[1], edit[0])
	}
}
