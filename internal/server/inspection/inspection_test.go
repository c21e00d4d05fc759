package inspection_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/inspection"
	"github.com/baltra/dasnet/internal/transport"
)

// challengeProxy passes each challenge through intercept, whose send delivers a payload to the node.
type challengeProxy struct {
	transport.Requester
	intercept interceptor
}

type interceptor func(ctx context.Context, node roster.NodeID, payload []byte, send func() ([]byte, error)) ([]byte, error)

func (p challengeProxy) Request(ctx context.Context, node roster.NodeID, kind transport.Kind, payload []byte, maxReplySize int) ([]byte, error) {
	send := func() ([]byte, error) { return p.Requester.Request(ctx, node, kind, payload, maxReplySize) }
	if kind != inspection.KindProveCell || p.intercept == nil {
		return send()
	}
	return p.intercept(ctx, node, payload, send)
}

func newInspector(t *testing.T, c *storagetest.Cluster, intercept interceptor) *inspection.Inspector {
	reader := c.Hub.NewReader()
	t.Cleanup(reader.Close)
	return inspection.NewInspector(challengeProxy{reader, intercept}, c.Network)
}

func storeBlock(c *storagetest.Cluster, height uint64, nodes []roster.NodeID) storagetest.Block {
	block := c.CertifyBlock(height)
	c.WaitForCustody(block, nodes...)
	return block
}

func findShardFile(c *storagetest.Cluster, node roster.NodeID, block storagetest.Block) string {
	paths, err := filepath.Glob(c.GetPath(node, storage.ShardDirectoryName, "*", fmt.Sprintf("*-%s.shards", block.Hash)))
	c.RequireNoError(err)
	return paths[0]
}

// requireFailures requires that exactly the nodes in expected fail, each with an error that contains its text.
func requireFailures(t *testing.T, inspector *inspection.Inspector, expected map[string]string) inspection.AuditReport {
	t.Helper()
	report, err := inspector.AuditStorage(t.Context(), 16)
	if (err != nil) != (len(expected) > 0) || len(report.Nodes) != 6 {
		t.Fatalf("error is %v for %+v, expected the failures %q", err, report, expected)
	}
	for _, node := range report.Nodes {
		text, isExpected := expected[node.Name]
		if node.HasPassed == isExpected || !strings.Contains(node.Error, text) || strings.Contains(fmt.Sprint(err), node.Name) != isExpected {
			t.Errorf("result is %+v with error %v, expected the failures %q", node, err, expected)
		}
	}
	return report
}

func TestAuditNamesNodesWithDamagedFilesAlthoughTheBlockIsCached(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, c *storagetest.Cluster) {
		inspector := newInspector(t, c, nil)
		if report := requireFailures(t, inspector, nil); len(report.Heights) > 0 {
			t.Errorf("heights %v of an empty network were audited", report.Heights)
		}
		first := storeBlock(c, 1, c.Storage)
		storeBlock(c, 6, c.Storage)
		report := requireFailures(t, inspector, nil)
		if expected := 2 * len(custody.GetStorageShards(6, 0)); !slices.Equal(report.Heights, []uint64{1, 6}) || report.Nodes[0].ProvenShardCount != expected {
			t.Errorf("report is %+v, expected heights 1 and 6 with %d shards", report, expected)
		}

		synctest.Wait()
		c.RequireNoError(os.Remove(findShardFile(c, c.Storage[0], first)))
		reader := c.Hub.NewReader()
		defer reader.Close()
		_, err := retrieval.NewFetcher(reader, c.Network, retrieval.Options{Nodes: c.Storage[:1]}).FetchBlock(t.Context(), first.Header)
		c.RequireNoError(err) // The node still serves the block from its cache.
		// The last bytes of this file belong to a parity shard.
		path := findShardFile(c, c.Storage[3], first)
		content, err := os.ReadFile(path)
		c.RequireNoError(err)
		content[len(content)-1] ^= 1
		c.RequireNoError(os.WriteFile(path, content, 0o600))
		c.StopNodes(c.Storage[5])
		report = requireFailures(t, inspector, map[string]string{
			"storage-0": "height 1, shard 0: shard not stored", "storage-3": "height 1, shard 26: stored shard is corrupt", "storage-5": "unreachable",
		})
		if count := report.Nodes[3].FailedShardCount; count != 1 {
			t.Errorf("%d shards of storage-3 failed, expected 1", count)
		}
	})
}

func TestAuditNamesNodesThatAnswerWronglyNeverOrIntermittently(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, c *storagetest.Cluster) {
		for height := range uint64(4) {
			storeBlock(c, height+1, c.Storage)
		}
		start := time.Now()
		inspector := newInspector(t, c, func(ctx context.Context, node roster.NodeID, payload []byte, send func() ([]byte, error)) ([]byte, error) {
			switch {
			case node.Index == 0: // It proves the adjacent cell.
				payload[len(payload)-1] ^= 1
			case node.Index == 1:
				<-ctx.Done()
				return nil, ctx.Err()
			case node.Index == 2:
				return nil, &transport.RemoteError{Message: "\x1b[2J\nforged"}
			case node.Index == 3 && time.Since(start) < time.Second:
				return nil, transport.ErrBusy
			case node.Index == 4 && time.Since(start)%time.Second > 900*time.Millisecond: // It loses and repairs its files.
				return nil, nil
			}
			return send()
		})
		requireFailures(t, inspector, map[string]string{
			"storage-0": "height 1, shard 0", "storage-1": "request timed out", "storage-2": ": \ufffd[2J\ufffdforged", "storage-4": "not stored",
		})
		if duration := time.Since(start); duration > 6*time.Second {
			t.Errorf("the audit took %v, expected one timeout", duration)
		}
	})
}

func TestAuditRetriesANewBlockOnlyAtANodeThatDidNotSignIt(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, c *storagetest.Cluster) {
		c.StopNodes(c.Storage[4:]...)
		block := storeBlock(c, 1, c.Storage[:4])
		c.StartNodes(c.Storage[4:]...)
		c.WaitForCustody(block, c.Storage...)
		start := time.Now()
		inspector := newInspector(t, c, func(_ context.Context, node roster.NodeID, _ []byte, send func() ([]byte, error)) ([]byte, error) {
			if node.Index == 5 || node.Index >= 3 && time.Since(start) < time.Second {
				return nil, nil
			}
			return send()
		})
		requireFailures(t, inspector, map[string]string{"storage-3": "not stored", "storage-5": "not stored"})
	})
}

func TestAuditIgnoresABlockThatExpiresMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := storagetest.NewCluster(t, 6)
		c.Network.Retention = 10 * time.Second
		c.StartNodes(c.ListNodes()...)
		c.WaitUntilReady(c.Storage...)
		expiryTime := time.Now().Add(c.Network.Retention)
		storeBlock(c, 1, c.Storage)
		time.Sleep(time.Until(expiryTime) - 100*time.Millisecond)
		inspector := newInspector(t, c, func(_ context.Context, _ roster.NodeID, _ []byte, send func() ([]byte, error)) ([]byte, error) {
			time.Sleep(2 * time.Second)
			return send()
		})
		if report := requireFailures(t, inspector, nil); len(report.Heights) != 1 || report.Nodes[0].ProvenShardCount != 0 {
			t.Errorf("report is %+v, expected one height and no proven shard", report)
		}
	})
}

func TestStatusReportsHeadsVotesAndUnreachableMembers(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, c *storagetest.Cluster) {
		c.StopNodes(c.Storage[4:]...)
		storeBlock(c, 1, c.Storage[:4])
		storeBlock(c, 3, c.Storage[:4])
		inspector := newInspector(t, c, nil)
		report, err := inspector.GetStatus(t.Context())
		if err != nil || report.Head != 3 || report.RecentBlockCount != 2 {
			t.Fatalf("report is %+v with error %v, expected head 3 and 2 blocks", report, err)
		}
		if voter := report.Members[1]; voter.Name != "storage-0" || !voter.IsReady || voter.Head != 3 || voter.RecentVoteCount != 2 {
			t.Errorf("status is %+v, expected a ready storage-0 with head 3 and 2 votes", voter)
		}
		if stopped := report.Members[6]; stopped.IsReachable || stopped.Error == "" || stopped.RecentVoteCount != 0 {
			t.Errorf("status is %+v, expected an unreachable node without votes", stopped)
		}
		c.StopNodes(c.ListNodes()...)
		if _, err := inspector.GetStatus(t.Context()); err == nil {
			t.Error("GetStatus succeeded without a reachable member")
		}
		c.StartNodes(c.Storage[0])
		if report, _ := newInspector(t, c, nil).GetStatus(t.Context()); !report.Members[1].IsReachable || report.Members[1].IsReady {
			t.Errorf("status is %+v, expected a reachable node that is not ready", report.Members[1])
		}
	})
}

func TestStatusReportsParametersRepairsAndLightURLs(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, c *storagetest.Cluster) {
		block := storeBlock(c, 1, c.Storage)
		c.StopNodes(c.Storage[0])
		c.RequireNoError(os.Remove(findShardFile(c, c.Storage[0], block)))
		original, lowered := c.Network, *c.Network
		lowered.MaxBlockSize = 1 << 20
		c.Network = &lowered
		c.StartNodes(c.Storage[0])
		c.Network = original
		time.Sleep(30 * time.Second)
		inspector := newInspector(t, c, nil)
		inspector.ProbeRelay = func(ctx context.Context, relayIndex int) error {
			if relayIndex > 0 {
				return nil
			}
			return inspection.ProbeLightURL(ctx, c.Network, relayIndex, func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED })
		}
		report, err := inspector.GetStatus(t.Context())
		c.RequireNoError(err)
		repaired, other := report.Members[1], report.Members[2]
		if differences := repaired.Parameters.ListDifferences(report.Parameters); !slices.Equal(differences, []string{"max_block_size 1MiB"}) || other.Parameters != report.Parameters {
			t.Errorf("the parameters are %+v and %+v, expected another max_block_size in the first", repaired.Parameters, other.Parameters)
		}
		if repaired.RepairBacklog != 0 || repaired.RepairedCount != 1 || repaired.LatestEpoch != 1 || other.RoleReport != (inspection.RoleReport{}) {
			t.Errorf("the statuses are %+v and %+v, expected one repair in the first", repaired, other)
		}
		if relays := report.Members[1+len(c.Storage):]; !strings.Contains(relays[0].LightError, "refused") || relays[1].LightError != "" {
			t.Errorf("the light errors are %q and %q, expected a refusal and none", relays[0].LightError, relays[1].LightError)
		}
	})
}
