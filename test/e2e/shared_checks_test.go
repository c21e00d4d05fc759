//go:build unix

package e2e

import (
	"slices"
	"strings"
	"testing"
)

func TestSharedSignatureChecksAreLabelled(t *testing.T) {
	t.Parallel()
	const label = "shared signature checks"
	network := startDevnet(t, withSmallNetwork("--blocks", "2", "--share-signature-checks")...)
	result := network.waitForReport()
	requireAllAvailable(t, result, 2)
	if !slices.Contains(result.Run.Labels, label) || !strings.HasSuffix(network.readOutput(), label+"]\n") {
		t.Errorf("the report's labels %q or the last line lack %q", result.Run.Labels, label)
	}
}
