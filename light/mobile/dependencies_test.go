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
	internal/base/atomicfile internal/crypto/bls internal/base/bufferpool internal/protocol/custody internal/protocol/epoch internal/protocol/header
	internal/transport/lightlink internal/protocol/lightproto internal/crypto/noisecipher internal/protocol/onion internal/base/parallel internal/protocol/retained
	internal/protocol/altda internal/protocol/rangeproof
	internal/protocol/roster internal/sampler internal/square internal/base/tomlfile internal/base/wire internal/base/timing internal/base/traffic
	github.com/bits-and-blooms/bitset github.com/cloudflare/circl github.com/consensys/gnark-crypto
	github.com/dustin/go-humanize github.com/flynn/noise github.com/gofrs/flock github.com/klauspost/cpuid
	github.com/klauspost/reedsolomon github.com/pelletier/go-toml
	github.com/gobwas/httphead github.com/gobwas/ws golang.org/x/net/internal/socks golang.org/x/net/proxy
	golang.org/x/net/http/httpproxy golang.org/x/net/idna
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
