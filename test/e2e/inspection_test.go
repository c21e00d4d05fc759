//go:build unix

package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/server/inspection"
)

func TestAuditAndStatusNameFailingNodes(t *testing.T) {
	t.Parallel()
	network := startDevnet(t, withSmallNetwork("--no-load", "--light", "0")...)
	startInspection := func(arguments ...string) *process {
		return startDasnet(t, append(arguments, "--network", network.getNetworkPath())...)
	}
	network.submitContent("audited")
	version := strings.Fields(runDasnet(t, "version"))[1]
	waitUntil(t, "every member is ready at height 1, and a relay has voted", func() bool {
		var report inspection.StatusReport
		requireNoError(t, json.Unmarshal([]byte(startInspection("status", "--json").requireExitCode(0)), &report))
		return slices.ContainsFunc(report.Members[1+6:], func(relay inspection.MemberStatus) bool { return relay.RecentVoteCount == 1 }) &&
			!slices.ContainsFunc(report.Members, func(member inspection.MemberStatus) bool {
				return !member.IsReady || member.Head != 1 || member.Version != version
			})
	})
	waitUntil(t, "every storage node has stored the block", func() bool {
		paths, _ := filepath.Glob(filepath.Join(filepath.Dir(network.listNodes("storage")[0].DataDirectory), "storage-*", storage.ShardDirectoryName, "*", "*.shards"))
		return len(paths) == 6
	})
	if output := startInspection("audit", "--json").requireExitCode(0); !strings.HasPrefix(output, `{"heights":[1],`) {
		t.Errorf("audit printed %s, expected height 1", output)
	}

	// A regular file in place of the shard directory prevents a repair.
	nodes := network.listNodes("storage")
	directory := filepath.Join(nodes[3].DataDirectory, storage.ShardDirectoryName)
	waitUntil(t, "the shard directory is replaced", func() bool { return os.RemoveAll(directory) == nil && os.WriteFile(directory, nil, 0o600) == nil })
	network.killNodes(nodes[5])
	for expected, output := range map[string]string{
		`(?s)storage-3 [^\n]* 0/11 +FAILED: height 1.*failed the audit: storage-3, storage-5\n$`: startInspection("audit").requireExitCode(1),
		`storage-4 .* 1 +[01]/1 +ready\nstorage-5 .* unreachable: `:                              startInspection("status").requireExitCode(0),
		`relay-5 [^\n]* ready\n\n.*max_block_size 32MiB`:                                         startInspection("status").requireExitCode(0),
		`--blocks 0 out of range`: startInspection("audit", "--blocks", "0").requireExitCode(1),
	} {
		if !regexp.MustCompile(expected).MatchString(output) {
			t.Errorf("the output does not match %q:\n%s", expected, output)
		}
	}
}
