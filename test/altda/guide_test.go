package altda_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	altda "github.com/ethereum-optimism/optimism/op-alt-da"
	"github.com/ethereum-optimism/optimism/op-node/rollup"
	"github.com/urfave/cli/v2"
)

// parseAltDAFlags parses the Alt-DA flags of the guide's command for program, as that program does.
func parseAltDAFlags(t *testing.T, guide, program string) (config altda.CLIConfig) {
	command := regexp.MustCompile(`(?m)^` + program + ` --.*`).FindString(guide)
	app := &cli.App{Flags: altda.CLIFlags("GUIDE_TEST", ""), Action: func(context *cli.Context) error {
		config = altda.ReadCLIConfig(context)
		return config.Check()
	}}
	requireNoError(t, app.Run(append([]string{program}, regexp.MustCompile(`--altda\.\S+`).FindAllString(command, -1)...)))
	return config
}

// checkGuide follows the commands of docs/op-stack.md, with the addresses of network.
func checkGuide(t *testing.T, network *devnet) {
	content, err := os.ReadFile("../../docs/op-stack.md")
	requireNoError(t, err)
	summary, err := exec.Command(network.binary, "network", "show", network.getNetworkPath()).Output()
	requireNoError(t, err)
	gatewayAddress, _ := network.startGateway(t, "--archive", filepath.Join(t.TempDir(), "archive"))
	guide := strings.NewReplacer("\\\n", "", "127.0.0.1:3100", gatewayAddress,
		"https://:TOKEN@producer.example.org", "http://"+network.getProducerAddress(),
		"VALIDITY_HASH", string(regexp.MustCompile(`validity hash +(\w+)`).FindSubmatch(summary)[1])).Replace(string(content))

	var rollupConfig rollup.Config
	requireNoError(t, json.Unmarshal([]byte("{"+regexp.MustCompile(`"alt_da": .*`).FindString(guide)+"}"), &rollupConfig))
	_, err = rollupConfig.GetOPAltDAConfig()
	requireNoError(t, err)

	batcher, verifier := parseAltDAFlags(t, guide, "op-batcher"), parseAltDAFlags(t, guide, "op-node")
	if batcher.PutTimeout == 0 || verifier.GetTimeout == 0 || !strings.HasSuffix(batcher.DAServerURL, network.getProducerAddress()) ||
		!strings.HasSuffix(verifier.DAServerURL, gatewayAddress) {
		t.Fatalf("the guide configures %+v and %+v, expected timeouts and the devnet's addresses", batcher, verifier)
	}
	expected := generateData(1000)
	commitment, err := batcher.NewDAClient().SetInput(t.Context(), expected)
	requireNoError(t, err)
	if actual, err := verifier.NewDAClient().GetInput(t.Context(), commitment); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("GetInput returned %d bytes and error %v, expected the %d submitted bytes", len(actual), err, len(expected))
	}
}
