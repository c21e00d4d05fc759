package recovery_test

import (
	"context"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/ranking"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/recovery"
	"github.com/baltra/dasnet/internal/server/service"
)

func TestWithholdingARebuiltBlockForcesNoFurtherRelease(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		block := cluster.CertifyBlock(1)
		cluster.RetainCells(block, 70)
		relays := ranking.RankRelays(len(cluster.Relays), block.Hash)
		// The colluders keep their links, and neither publish nor forward anything.
		for _, node := range append([]roster.NodeID{relays[0]}, cluster.Storage...) {
			cluster.StopNodes(node)
			cluster.StartCustomNode(node, func(*service.Runtime) []func(context.Context) error { return nil })
		}
		cluster.RestartWithout(storage.ShardDirectoryName, relays[1:]...)
		cursors, isClosed := map[roster.NodeID]recovery.Cursor{}, map[roster.NodeID]bool{}
		for range 150 {
			time.Sleep(200 * time.Millisecond)
			for _, relay := range relays[1:] {
				request := recovery.CallRequest{Header: block.Header, Cursor: cursors[relay]}.Encode()
				payload, err := cluster.GetRuntime(cluster.Storage[0]).Mesh.Request(t.Context(), relay, recovery.KindCall, request, recovery.MaxCallReplySize)
				cluster.RequireNoError(err)
				reply, err := recovery.DecodeCallReply(payload)
				cluster.RequireNoError(err)
				if len(reply.Cells) > 0 {
					if cursors[relay].BatchIndex > 0 {
						t.Fatalf("%v made a second release, although the first ones rebuild the block", relay)
					}
					time.AfterFunc(time.Second, func() { cluster.RetainCells(block, 100) }) // Late light nodes.
				}
				cursors[relay], isClosed[relay] = reply.Next, isClosed[relay] || reply.Status == recovery.CallClosed
			}
		}
		for _, relay := range relays[1:] {
			if !isClosed[relay] || cursors[relay].BatchIndex != 1 {
				t.Errorf("%v: isClosed is %t after %d releases, expected true after 1", relay, isClosed[relay], cursors[relay].BatchIndex)
			}
		}
	})
}

func TestRelayCannotOpenACall(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		if reply, err := sendCall(cluster, cluster.Relays[1], cluster.NewBlock(1, 0).Header); err != nil || reply.Status != recovery.CallBusy {
			t.Errorf("status %d and error %v, expected CallBusy", reply.Status, err)
		}
	})
}
