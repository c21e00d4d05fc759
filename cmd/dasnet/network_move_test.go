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
	memberFile := expectOperatorOutput(t, "network member --key keys/s0 --address moved.test:7400", "moved.test")
	if err := os.WriteFile("keys/s0.pub", []byte(memberFile), 0o600); err != nil {
		t.Fatal(err)
	}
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
