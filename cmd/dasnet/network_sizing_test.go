package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

func TestPresetSetsTheLimitsThatNoFlagSets(t *testing.T) {
	generateMemberFiles(t)
	expectOperatorOutput(t, "network create --name demo --retention 2d --min-block-interval 5s keys", "5s")
	expectOperatorOutput(t, "network create --name demo --limits large --burst-block-count 12 --force keys", "12 blocks, 640MiB")
	network, err := roster.LoadNetwork("network.toml")
	if err != nil || network.MinBlockInterval != roster.LargeLimits.MinBlockInterval || network.Retention.Hours() != 48 {
		t.Fatalf("network is %+v with error %v, expected the preset's interval and the file's retention", network, err)
	}
	expectOperatorOutput(t, "network create --name demo --retention 3d --force keys", "17MiB")
	expectOperatorOutput(t, "network create --name demo --limits default --force keys", "6 blocks, 48MiB")
	for commandLine, expected := range map[string]string{
		"network create --name demo --limits huge --force keys": `invalid --limits "huge"`,
		"network show network.toml --wallets -1":                "--wallets -1 out of range",
	} {
		if _, err := runOperatorCommand(commandLine); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected one containing %q", commandLine, err, expected)
		}
	}
}

func TestCreateWarnsAboutLimitsThatCannotBeSustained(t *testing.T) {
	generateMemberFiles(t)
	for flags, expected := range map[string]string{
		"":                            "",
		"--limits large":              "",
		"--retention 10s":             "retention 10s is below 30s",
		"--min-block-interval 50ms":   "too much for phones",
		"--max-bytes-per-second 1KiB": "waits 32768 s",
		"--max-bytes-per-second 48MiB --min-block-interval 500ms": "more than a 1 Gbit/s link",
		"--max-bytes-per-second 36MiB --min-block-interval 800ms": "one honest signer does not suffice",
	} {
		t.Run(flags, func(t *testing.T) {
			output := expectOperatorOutput(t, "network create --name demo -o "+t.TempDir()+"/network.toml keys "+flags, expected)
			if hasWarning := strings.Contains(output, "\nwarning"); hasWarning != (expected != "") {
				t.Errorf("output is %q, expected a warning: %t", output, !hasWarning)
			}
		})
	}
}

func TestShowPrintsTheNeedsOfEveryRole(t *testing.T) {
	generateMemberFiles(t)
	expectOperatorOutput(t, "network create --name demo keys", "wrote")
	output := expectOperatorOutput(t, "network show network.toml --wallets 1200", "8.0 MiB every 2s and 1,200 wallets")
	// 302,400 blocks in 7 days, with 11 shards of 512 KiB and 36 KiB beside them.
	for _, pattern := range []string{`storage +\d .* 1\.6 TiB +1\.5 GiB`, `\nproducer +\d`, `\nrelay +\d`, `\ngateway +\d`, `\nwallet +- .* 7\.4 MiB`, `cells of 22,\d{3} wallets`, `1,200 wallets are too few`} {
		if !regexp.MustCompile(pattern).MatchString(output) {
			t.Errorf("output is %q, expected a match of %q", output, pattern)
		}
	}
}

func TestShowWarnsAboutMoreWalletsThanTheRelaysCarry(t *testing.T) {
	generateMemberFiles(t)
	expectOperatorOutput(t, "network create --name demo keys --limits large", "wrote")
	for flags, expectsWarnings := range map[string]bool{"": false, "--wallets 50000": true} {
		output := expectOperatorOutput(t, "network show network.toml "+flags, "Needs of one node")
		for _, warning := range []string{"more than a 1 Gbit/s link: add relays", "set their GOMEMLIMIT"} {
			if strings.Contains(output, warning) != expectsWarnings {
				t.Errorf("output is %q, expected %q in it: %t", output, warning, expectsWarnings)
			}
		}
	}
}
