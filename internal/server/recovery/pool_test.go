package recovery_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/recovery"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
)

func sendCall(cluster *storagetest.Cluster, from roster.NodeID, blockHeader header.Header) (recovery.CallReply, error) {
	request := recovery.CallRequest{Header: blockHeader}.Encode()
	payload, err := cluster.GetRuntime(from).Mesh.Request(context.Background(), cluster.Relays[0], recovery.KindCall, request, recovery.MaxCallReplySize)
	if err != nil {
		return recovery.CallReply{}, err
	}
	return recovery.DecodeCallReply(payload)
}

func TestRelayDoesNotAskLightNodesForObtainableBlock(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		block := cluster.CertifyBlock(1)
		cluster.CertifyBlock(2)
		time.Sleep(70 * time.Second) // only storage nodes' files remain
		cluster.WaitUntil("the relay closed the call", func() bool {
			reply, err := sendCall(cluster, cluster.Storage[0], block.Header)
			return err == nil && reply.Status == recovery.CallClosed
		})
		err := cluster.GetPool(0).AddUpload(onion.CalledBlocks{onion.NewCalledBlock(block.Header)}, [][]byte{block.Square.ProveCell(0, 0).Append(nil)})
		if callCount := cluster.CountCalls(block); callCount != 0 || !errors.Is(err, recovery.ErrNoCall) {
			t.Errorf("%d calls reached light nodes and the upload gave %v, expected 0 and ErrNoCall", callCount, err)
		}
	})
}

func TestRelayRefusesUnauthorizedCalls(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		blockHeader := cluster.NewBlock(1, 0).Header
		if _, err := sendCall(cluster, cluster.Producer, blockHeader); err == nil {
			t.Error("call from the producer accepted")
		}
		blockHeader.Commitment.BlockLength = 32 << 20
		if _, err := sendCall(cluster, cluster.Storage[0], blockHeader); err == nil {
			t.Error("call for a forged header accepted")
		}
	})
}

func TestRelayBoundsConcurrentCalls(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		admittedCount := 0
		for index := range 90 {
			reply, err := sendCall(cluster, cluster.Storage[index%len(cluster.Storage)], newVersion1Block(cluster, uint64(index+1), 0).Header)
			cluster.RequireNoError(err)
			if reply.Status != recovery.CallBusy {
				admittedCount++
			}
		}
		if admittedCount != 80 {
			t.Errorf("%d calls admitted, expected 80", admittedCount)
		}
	})
}

func TestRecoveryToleratesRelayThatSendsInvalidCells(t *testing.T) {
	storagetest.RunTest(t, func(t *testing.T, cluster *storagetest.Cluster) {
		block := newVersion1Block(cluster, 1, 0)
		reply := recovery.CallReply{Status: recovery.CallOpen, Cells: cluster.NewBlock(1, 1).Square.ProveCell(0, 0).Append(nil)}
		cluster.StopNodes(cluster.Relays[0])
		cluster.StartCustomNode(cluster.Relays[0], func(runtime *service.Runtime) []func(context.Context) error {
			runtime.Mesh.HandleRequest(recovery.KindCall, transport.RequestOptions{MaxSize: 1024},
				func(context.Context, roster.NodeID, []byte) ([]byte, error) { return reply.Encode(), nil })
			return nil
		})
		cluster.RetainCells(block, 75)
		cluster.OfferHeader(block)
		cluster.WaitForCustody(block, cluster.Storage...)
		if cluster.SumMetric(`dasnet_dropped_total{reason="invalid_recovery_batch"}`, cluster.Storage...) == 0 {
			t.Error("the invalid batch was not counted")
		}
	})
}
