package main

import (
	"bytes"
	"os"
	"strings"
	"testing"
)

func requireCommandError(t *testing.T, commandLine, expectedText string) {
	t.Helper()
	if _, err := runOperatorCommand(commandLine); err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error of %q is %v, expected %q", commandLine, err, expectedText)
	}
}

func TestMovedMemberNeedsTheCurrentNetworkFile(t *testing.T) {
	generateMemberFiles(t)
	expectOperatorOutput(t, "network create --name demo --retention 30d keys", "wrote")
	reprintMemberFile(t, "s0", "--address moved.test:7400")
	requireCommandError(t, "network create --name demo -o moved.toml keys", "s0.pub")
	requireCommandError(t, "network create --name demo -o moved.toml --force keys", "s0.pub")
	expectOperatorOutput(t, "network create --name demo --force keys", "30d")
	expectOperatorOutput(t, "network create --name other --new -o other.toml keys", "wrote")
}

func TestForceDoesNotReplaceAKeyFile(t *testing.T) {
	generateMemberFiles(t)
	expected, _ := os.ReadFile("keys/s0")
	requireCommandError(t, "network create --name demo --force -o keys/s0 keys", "private key")
	if writeOutput("keys/s0", []byte("block"), nil) == nil {
		t.Error("writeOutput accepted the path of a key file")
	}
	if actual, _ := os.ReadFile("keys/s0"); !bytes.Equal(actual, expected) {
		t.Error("the key file was replaced")
	}
}

func TestMisnamedMemberFileIsNotSkipped(t *testing.T) {
	generateMemberFiles(t)
	previous := "keys/extra.pub"
	expectOperatorOutput(t, "keygen --role storage --address extra.test:7400 -o keys/extra", ".pub")
	for _, name := range []string{"extra.PUB", "extra.pub.txt"} {
		if err := os.Rename(previous, "keys/"+name); err != nil {
			t.Fatal(err)
		}
		previous = "keys/" + name
		requireCommandError(t, "network create --name demo --force keys", name)
	}
}

func reprintMemberFile(t *testing.T, name, addressFlags string) {
	t.Helper()
	memberFile := expectOperatorOutput(t, "network member --key keys/"+name+" "+addressFlags, "identity_key")
	if err := os.WriteFile("keys/"+name+".pub", []byte(memberFile), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestReplacingANetworkFileKeepsEditedAddresses(t *testing.T) {
	generateMemberFiles(t)
	expectOperatorOutput(t, "network create --name demo keys", "wrote")
	edits := [][2]string{
		{"producer.test:7400", "moved-producer.test:7400"}, {"s1.test:7400", "moved-s1.test:7401"},
		{"r2.test:7400", "moved-r2.test:7400"}, {"wss://r3.test", "wss://moved-r3.test"},
	}
	for _, edit := range edits {
		editNetworkFile(t, "network.toml", edit[0], edit[1])
	}
	expectOperatorOutput(t, "network create --name demo --force --max-block-size 1MiB keys", "kept relay-2 at moved-r2.test:7400")
	reprintMemberFile(t, "s0", "--address moved-s0.test:7400")
	expectOperatorOutput(t, "network create --name demo --force --max-block-size 1MiB keys", "moved storage-0 from s0.test:7400 to moved-s0.test:7400")
	for _, edit := range append(edits, [2]string{1: "moved-s0.test:7400"}) {
		expectOperatorOutput(t, "network show network.toml", edit[1])
	}
}

func TestParameterChangeDoesNotApplyAnOutdatedMemberFile(t *testing.T) {
	generateMemberFiles(t)
	expectOperatorOutput(t, "network create --name demo keys", "wrote")
	reprintMemberFile(t, "s0", "--address second.test:7400")
	expectOperatorOutput(t, "network create --name demo --force keys", "wrote")
	expectOperatorOutput(t, "network create --name demo --force --retention 30d keys", "30d")
	expected := editNetworkFile(t, "network.toml", "second.test", "third.test")
	requireCommandError(t, "network create --name demo --force --max-block-size 1MiB keys", "from third.test:7400 to second.test:7400")
	if actual, _ := os.ReadFile("network.toml"); !bytes.Equal(actual, expected) {
		t.Error("the network file was replaced")
	}
}

func TestRepeatedUpgradeKeepsTheAddressesOfTheNewerFile(t *testing.T) {
	generateVersion3MemberFiles(t)
	const upgrade = "network upgrade --force -o new.toml network.toml keys"
	expectOperatorOutput(t, upgrade, "wrote")
	expected := editNetworkFile(t, "new.toml", "\naddress = ", "\naddress = 'moved.test:7400' # ")
	requireCommandError(t, upgrade, "moved.test:7400")
	if actual, _ := os.ReadFile("new.toml"); !bytes.Equal(actual, expected) {
		t.Error("the network file was replaced")
	}
}
