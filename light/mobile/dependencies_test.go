package mobile

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const modulePath = "github.com/baltra/dasnet/"

// allowedTrees lists the package trees that a wallet may link, besides the standard library.
var allowedTrees = strings.Fields(`
	light
	internal/atomicfile internal/batchverify internal/bls internal/bufferpool internal/custody internal/header internal/hugepage internal/keyagreement
	internal/lightlink internal/lightproto internal/noisecipher internal/onion internal/parallel internal/retained
	internal/roster internal/sampler internal/schnorr internal/square internal/tomlfile internal/wire
	filippo.io/edwards25519 github.com/bits-and-blooms/bitset github.com/cloudflare/circl github.com/coder/websocket github.com/consensys/gnark-crypto
	github.com/dustin/go-humanize github.com/flynn/noise github.com/gofrs/flock github.com/klauspost/cpuid
	github.com/klauspost/reedsolomon github.com/pelletier/go-toml
	golang.org/x/crypto golang.org/x/sys golang.org/x/text golang.org/x/time lukechampine.com/blake3
`)

func TestWalletsLinkNoServerDependency(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", ".").Output()
	paths := strings.Fields(strings.ReplaceAll(string(output), modulePath, ""))
	if err != nil || !slices.Contains(paths, "light") {
		t.Fatalf("go list returned %v, %v, expected a list with package light", paths, err)
	}
	for _, path := range paths {
		if !slices.ContainsFunc(allowedTrees, func(tree string) bool { return strings.HasPrefix(path+"/", tree+"/") }) {
			t.Errorf("wallets link %s, which is not in allowedTrees", path)
		}
	}
}
