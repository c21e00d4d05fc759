//go:build linux

package e2e

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/report"
)

func TestServerFaultsLoseNoBlockAndNoVerdict(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{
		"storage-crash":     nil,
		"storage-thirds":    nil,
		"storage-slow":      {"--interval", "500ms"},
		"kill-all":          nil,
		"corrupt-shards":    nil,
		"old-disks":         nil,
		"partition-one-way": {"--interval", "500ms"},
		"clock-offset":      {"--interval", "500ms"},
		"readers":           {"--interval", "500ms"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			startSmallScenario(t, name, flags...).waitForReport()
		})
	}
}

func TestBlocksStayUnknownUntilQuorumReturns(t *testing.T) {
	t.Parallel()
	// Each scenario restores the quorum this long after its last block without one.
	const quorumDelay report.Milliseconds = 500
	for _, name := range []string{"storage-outage", "full-disk", "partition"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, block := range startSmallScenario(t, name).waitForReport().Blocks {
				if block.Behavior == "no-quorum" && block.VerdictP50 < quorumDelay {
					t.Errorf("available without a quorum: %v", block)
				}
			}
		})
	}
}

func TestBurstOfOddSizedBlocksBecomesAvailable(t *testing.T) {
	t.Parallel()
	const blockCountBeforeSilence = 12
	requireAllAvailable(t, startSmallScenario(t, "bursty", "--blocks", fmt.Sprint(blockCountBeforeSilence)).waitForReport(), blockCountBeforeSilence)
}

func TestServersPruneBlocksPastRetention(t *testing.T) {
	t.Parallel()
	network := startDevnet(t, withSmallNetwork("--retention", "8s")...)
	hasFirstBlock := func() (found bool) {
		requireNoError(t, filepath.WalkDir(network.directory, func(path string, _ fs.DirEntry, _ error) error {
			found = found || strings.Contains(path, "0000000000000001-") && filepath.Ext(path) == ".shards"
			return nil
		}))
		return found
	}
	waitUntil(t, "a server stores block 1", hasFirstBlock)
	waitUntil(t, "no server stores block 1", func() bool { return !hasFirstBlock() })
	network.stopDevnet()
}
