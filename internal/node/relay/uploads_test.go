package relay_test

import (
	"testing"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/transport"
)

// sealUpload returns the upload of one cell through entry 0 and middle 1.
func sealUpload(c *relaytest.Cluster, block storagetest.Block, row, column, exitIndex int) *lightproto.Upload {
	cell := onion.RoutedCell{Path: onion.Path{Middle: 1, Exit: exitIndex}, Cell: block.Square.ProveCell(row, column).Append(nil)}
	return &lightproto.Upload{MiddleIndex: 1, Upload: onion.SealUploads(c.Network, block.Hash, []onion.RoutedCell{cell})[0]}
}

func waitForDrops(c *relaytest.Cluster, relayIndex int, reason string, expected int) {
	c.WaitUntil("the relay counted "+reason, func() bool {
		return c.SumMetric(`dasnet_dropped_total{reason="`+reason+`"}`, c.Relays[relayIndex]) == expected
	})
}

func TestBlockIsRecoveredWithoutCircuitsDespiteInvalidUploads(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		block, client := c.NewBlock(1, 0), connectRawClient(t, c, 0)
		sendMessage := func(message lightproto.Message) { c.RequireNoError(client.conn.Write(lightproto.Append(nil, message))) }
		sendMessage(sealUpload(c, block, 0, 0, 2)) // Before the call.
		sendMessage(&lightproto.Offer{Header: block.Header})
		c.WaitUntil("every relay opened the call", func() bool { return c.SumMetric("dasnet_recovery_open_calls", c.Relays...) == len(c.Relays) })

		truncated, misrouted := sealUpload(c, block, 0, 0, 2), sealUpload(c, block, 0, 0, 2)
		truncated.Layer, misrouted.MiddleIndex = truncated.Layer[1:], len(c.Relays)
		for _, invalid := range []*lightproto.Upload{truncated, misrouted, sealUpload(c, block, 0, 0, 0), sealUpload(c, block, 0, 0, 1)} {
			sendMessage(invalid)
		}
		waitForDrops(c, 0, "upload_refused", 3)
		waitForDrops(c, 1, "upload_refused", 2)

		k := block.Square.Geometry().K
		for index := range k * k {
			sendMessage(sealUpload(c, block, index/k, index%k, 2))
		}
		c.WaitForCustody(block, c.Storage...)
	})
}

func TestMiddleBoundsAndDiscardsUploadsWithoutACall(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		const peerQuota = (128 << 10) / 6
		frame := relayproto.EncodeUploads(make([]onion.Upload, relayproto.MaxBatchLength))
		for range peerQuota/relayproto.MaxBatchLength + 1 {
			c.GetRuntime(c.Relays[0]).Mesh.Send(c.Relays[1], relayproto.KindMiddleUploads, transport.PriorityLow, frame)
		}
		waitForDrops(c, 1, "upload_queue_full", 1)
		waitForDrops(c, 1, "upload_without_call", peerQuota)
	})
}
