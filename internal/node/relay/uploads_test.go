package relay_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay"
	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/recovery"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
)

// sealUpload returns the upload of one cell of each of blocks, through entry 0 and middle 1.
func sealUpload(c *relaytest.Cluster, row, column, exitIndex int, blocks ...storagetest.Block) *lightproto.Upload {
	var called onion.CalledBlocks
	var cells [][]byte
	for _, block := range blocks {
		called, cells = append(called, onion.NewCalledBlock(block.Header)), append(cells, block.Square.ProveCell(row, column).Append(nil))
	}
	return &lightproto.Upload{MiddleIndex: 1, Upload: onion.SealUpload(c.Network, onion.Path{Middle: 1, Exit: exitIndex}, called, cells)}
}

// uploader is a client of relay 0.
type uploader struct {
	cluster *relaytest.Cluster
	write   func([]byte) error
}

func connectUploader(t *testing.T, c *relaytest.Cluster) uploader {
	return uploader{c, connectRawClient(t, c, 0).conn.Write}
}

func (u uploader) sendMessage(message lightproto.Message) {
	u.cluster.RequireNoError(u.write(lightproto.Append(nil, message)))
}

func (u uploader) openCalls(t *testing.T, blocks ...storagetest.Block) {
	c := u.cluster
	for _, block := range blocks {
		u.sendMessage(&lightproto.Offer{Header: block.Header, Certificate: headertest.CertifyJoint(t, c.Network, c.Keys, block.Hash)})
	}
	c.WaitUntil("every relay opened the calls", func() bool {
		return c.SumMetric("dasnet_recovery_open_calls", c.Relays...) == len(blocks)*len(c.Relays)
	})
}

// uploadRows sends the left halves of rowCount rows to exit 2.
func (u uploader) uploadRows(rowCount int, blocks ...storagetest.Block) (uploads []onion.Upload) {
	k := blocks[0].Square.Geometry().K
	for index := range rowCount * k {
		message := sealUpload(u.cluster, index/k, index%k, 2, blocks...)
		u.sendMessage(message)
		uploads = append(uploads, message.Upload)
	}
	return uploads
}

// uploadRecorder is a relay's mesh. It collects the uploads that the relay receives, in their order.
type uploadRecorder struct {
	transport.Mesh
	uploads chan onion.Upload
}

func (r uploadRecorder) Handle(kind transport.Kind, maxSize int, handler transport.MessageHandler) {
	r.Mesh.Handle(kind, maxSize, func(from roster.NodeID, payload []byte) error {
		if kind == relayproto.KindMiddleUploads || kind == relayproto.KindExitUploads {
			uploads, _ := relayproto.DecodeUploads(bytes.Clone(payload))
			for _, upload := range uploads {
				r.uploads <- upload
			}
		}
		return handler(from, payload)
	})
}

// runRecordedUploadTest passes a function that waits for the next count uploads at a relay.
func runRecordedUploadTest(t *testing.T, test func(t *testing.T, c *relaytest.Cluster, receiveUploads func(relayIndex, count int) []onion.Upload)) {
	var recorders [storagetest.RelayCount]uploadRecorder
	relaytest.RunCustomTest(t, func(c *relaytest.Cluster) {
		c.NewRelay = func(runtime *service.Runtime) (*relay.Relay, error) {
			recorders[runtime.Self.Index] = uploadRecorder{runtime.Mesh, make(chan onion.Upload, 1024)}
			runtime.Mesh = recorders[runtime.Self.Index]
			return relay.New(runtime)
		}
	}, func(t *testing.T, c *relaytest.Cluster) {
		test(t, c, func(relayIndex, count int) (uploads []onion.Upload) {
			c.WaitUntil("the uploads arrived", func() bool { return len(recorders[relayIndex].uploads) >= count })
			for range count {
				uploads = append(uploads, <-recorders[relayIndex].uploads)
			}
			return uploads
		})
	})
}

func newRelayKeys(c *relaytest.Cluster, relayIndex int) *onion.KeyCache {
	return onion.NewKeyCache(c.Network, c.Keys[c.Relays[relayIndex]].Onion, 0)
}

func waitForDrops(c *relaytest.Cluster, relayIndex int, reason string, expected int) {
	c.WaitUntil("the relay counted "+reason, func() bool {
		return c.SumMetric(`dasnet_dropped_total{reason="`+reason+`"}`, c.Relays[relayIndex]) == expected
	})
}

func TestBlockIsRecoveredWithoutCircuitsDespiteInvalidUploads(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		block, client := c.NewBlock(1, 0), connectUploader(t, c)
		client.sendMessage(sealUpload(c, 0, 0, 2, block)) // Before the call.
		client.openCalls(t, block)

		truncated, misrouted := sealUpload(c, 0, 0, 2, block), sealUpload(c, 0, 0, 2, block)
		truncated.Layer, misrouted.MiddleIndex = truncated.Layer[1:], len(c.Relays)
		for _, invalid := range []*lightproto.Upload{truncated, misrouted, sealUpload(c, 0, 0, 0, block), sealUpload(c, 0, 0, 1, block)} {
			client.sendMessage(invalid)
		}
		waitForDrops(c, 0, "upload_refused", 3)
		waitForDrops(c, 1, "upload_refused", 2)

		client.uploadRows(block.Square.Geometry().K, block)
		c.WaitForCustody(block, c.Storage...)
	})
}

func TestEntryAndMiddleShuffleUploads(t *testing.T) {
	runRecordedUploadTest(t, func(t *testing.T, c *relaytest.Cluster, receiveUploads func(int, int) []onion.Upload) {
		block, client := c.NewBlock(1, 0), connectUploader(t, c)
		client.openCalls(t, block)
		sent := client.uploadRows(4, block)
		atMiddle, atExit := receiveUploads(1, len(sent)), receiveUploads(2, len(sent))
		var opened []onion.Upload
		for _, upload := range atMiddle {
			_, inner, err := newRelayKeys(c, 1).OpenMiddleUpload(upload, 0)
			c.RequireNoError(err)
			opened = append(opened, inner)
		}
		for role, hop := range map[string]struct{ input, output []onion.Upload }{"entry": {sent, atMiddle}, "middle": {opened, atExit}} {
			neighborCount, previousIndex := 0, 0
			for _, upload := range hop.output {
				index := slices.IndexFunc(hop.input, func(other onion.Upload) bool { return bytes.Equal(other.Layer, upload.Layer) })
				if index < 0 {
					t.Fatalf("the %s sent an upload that it did not receive", role)
				}
				if index == previousIndex+1 || index == previousIndex-1 {
					neighborCount++
				}
				previousIndex = index
			}
			if neighborCount > len(sent)/3 {
				t.Errorf("the %s kept %d of %d uploads beside their neighbors, expected about 2", role, neighborCount, len(sent))
			}
		}
	})
}

func TestMiddleErasesOnlyTheCellsOfBlocksWithoutACall(t *testing.T) {
	runRecordedUploadTest(t, func(t *testing.T, c *relaytest.Cluster, receiveUploads func(int, int) []onion.Upload) {
		available, lost, client := c.CertifyBlock(1), c.NewBlock(2, 0), connectUploader(t, c)
		client.openCalls(t, lost)
		client.sendMessage(sealUpload(c, 0, 0, 2, available, lost))
		cells, err := newRelayKeys(c, 2).OpenExitUpload(receiveUploads(2, 1)[0], 1)
		if c.RequireNoError(err); cells[0] != nil || cells[1] == nil {
			t.Errorf("the exit read %d bytes of the available block and %d of the lost one, expected only the latter", len(cells[0]), len(cells[1]))
		}
	})
}

// scatterDropper is the mesh of a relay that discards the cells that exits scatter to it.
type scatterDropper struct{ transport.Mesh }

func (d scatterDropper) Handle(kind transport.Kind, maxSize int, handler transport.MessageHandler) {
	if kind == recovery.KindScatter {
		handler = func(roster.NodeID, []byte) error { return nil }
	}
	d.Mesh.Handle(kind, maxSize, handler)
}

func TestBlocksThatShareUploadsAreRecoveredThoughARelayDropsItsPortion(t *testing.T) {
	relaytest.RunCustomTest(t, func(c *relaytest.Cluster) {
		c.NewRelay = func(runtime *service.Runtime) (*relay.Relay, error) {
			if runtime.Self.Index == 5 {
				runtime.Mesh = scatterDropper{runtime.Mesh}
			}
			return relay.New(runtime)
		}
	}, func(t *testing.T, c *relaytest.Cluster) {
		blocks, client := []storagetest.Block{c.NewBlock(2, 0), c.NewBlock(1, 0)}, connectUploader(t, c)
		client.openCalls(t, blocks...)
		// A column needs 16 cells. Without a sixth of its 21, one of the columns usually has fewer.
		client.uploadRows(21, blocks...)
		for _, block := range blocks {
			c.WaitForCustody(block, c.Storage...)
		}
	})
}

func TestStorageNodesDoNotLearnTheExitOfSharedUploads(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		block, other, client := c.NewBlock(2, 0), c.NewBlock(1, 0), connectUploader(t, c)
		client.openCalls(t, block, other)
		uploadCount := len(client.uploadRows(12, block, other)) // Too few to end the call.
		cellCounts := make([]int, len(c.Relays))
		c.WaitUntil("relays have released every cell", func() bool {
			total := 0
			for index, relayID := range c.Relays {
				payload, err := c.GetRuntime(c.Storage[0]).Mesh.Request(t.Context(), relayID, recovery.KindCall,
					recovery.CallRequest{Header: block.Header}.Encode(), recovery.MaxCallReplySize)
				c.RequireNoError(err)
				reply, err := recovery.DecodeCallReply(payload)
				c.RequireNoError(err)
				cellCounts[index] = len(reply.Cells) / block.Square.Geometry().ProvenCellSize()
				total += cellCounts[index]
			}
			return total == uploadCount
		})
		if slices.Max(cellCounts) > uploadCount/2 {
			t.Errorf("relays released %v cells that all came through exit 2, expected similar counts", cellCounts)
		}
	})
}

func TestMiddleBoundsAndDiscardsUploadsWithoutACall(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		upload := onion.Upload{Blocks: make(onion.CalledBlocks, 1), Layer: make([]byte, 20_000)}
		peerQuota := (64 << 20) / len(c.Relays) / upload.Size()
		for range peerQuota + 1 {
			c.GetRuntime(c.Relays[0]).Mesh.Send(c.Relays[1], relayproto.KindMiddleUploads, transport.PriorityLow, relayproto.EncodeUploads([]onion.Upload{upload}))
		}
		waitForDrops(c, 1, "upload_queue_full", 1)
		waitForDrops(c, 1, "upload_without_call", peerQuota)
	})
}

func TestOnlyRepeatedCallsReachStandbys(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		block, client, standby := c.NewBlock(1, 0), connectUploader(t, c), connectStandby(t, c, 3)
		client.openCalls(t, block)
		client.uploadRows(4, block) // Too few to end the call.
		time.Sleep(5 * time.Second)
		if calls := listReceived[*lightproto.RecoveryCall](standby); len(calls) > 0 {
			t.Errorf("the standby got %d calls before the first repeat, expected none", len(calls))
		}
		waitForMessage[*lightproto.RecoveryCall](standby)
	})
}
