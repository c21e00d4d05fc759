//go:build opbatcher

// op-batcher doubles this module's build time, so this test has its own build tag.

package altda_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"io"
	"math/big"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/ethereum-optimism/optimism/op-batcher/batcher"
	"github.com/ethereum-optimism/optimism/op-batcher/compressor"
	"github.com/ethereum-optimism/optimism/op-batcher/metrics"
	"github.com/ethereum-optimism/optimism/op-node/rollup"
	"github.com/ethereum-optimism/optimism/op-node/rollup/derive"
	"github.com/ethereum-optimism/optimism/op-service/dial"
	"github.com/ethereum-optimism/optimism/op-service/eth"
	"github.com/ethereum-optimism/optimism/op-service/txmgr"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
)

var (
	l2BlockCount = flag.Int("l2-blocks", 100, "number of L2 blocks of 99,000 random bytes")
	devnetFlags  = flag.String("devnet-flags", "", "further flags of dasnet devnet")
	roundTrip    = flag.Duration("round-trip", 0, "round trip that a proxy adds between op-batcher and the producer")
)

var l1Head = &types.Header{Number: big.NewInt(1), BaseFee: big.NewInt(1)}

// sequencer is an L2 node whose blocks, except the first, all await the batcher.
type sequencer struct {
	dial.RollupClientInterface
	blocks []*eth.ExecutionPayload
}

func newSequencer(t *testing.T, config *rollup.Config) (s sequencer) {
	deposit, err := derive.L1InfoDepositBytes(config, params.MergedTestChainConfig, eth.SystemConfig{}, 0, eth.HeaderBlockInfo(l1Head), 0)
	requireNoError(t, err)
	var parentHash common.Hash
	for number := range eth.Uint64Quantity(*l2BlockCount + 1) {
		transaction := append([]byte{types.DynamicFeeTxType}, generateData(99_000)...)
		block := &eth.ExecutionPayload{
			ParentHash: parentHash, BlockHash: common.Hash(generateData(32)), BlockNumber: number, Timestamp: number,
			Transactions: []eth.Data{deposit, transaction},
		}
		s.blocks, parentHash = append(s.blocks, block), block.BlockHash
	}
	return s
}

func (s sequencer) RollupClient(context.Context) (dial.RollupClientInterface, error) { return s, nil }

func (s sequencer) PayloadSource(context.Context) (dial.PayloadSource, error) { return s, nil }

func (sequencer) Close() {}

func (s sequencer) PayloadByNumber(_ context.Context, number uint64) (*eth.ExecutionPayloadEnvelope, error) {
	return &eth.ExecutionPayloadEnvelope{ExecutionPayload: s.blocks[number]}, nil
}

func (s sequencer) SyncStatus(context.Context) (*eth.SyncStatus, error) {
	l1 := eth.InfoToL1BlockRef(eth.HeaderBlockInfo(l1Head))
	safe := eth.L2BlockRef{Hash: s.blocks[0].BlockHash, L1Origin: l1.ID()}
	unsafe := eth.L2BlockRef{Number: uint64(len(s.blocks) - 1)}
	return &eth.SyncStatus{HeadL1: l1, CurrentL1: l1, SafeL2: safe, LocalSafeL2: safe, UnsafeL2: unsafe}, nil
}

// baseChain includes each transaction at once.
type baseChain struct {
	txmgr.TxManager
	batcher.L1Client
	posts chan postedCalldata
}

type postedCalldata struct {
	calldata []byte
	time     time.Time
}

func (baseChain) HeaderByNumber(context.Context, *big.Int) (*types.Header, error) {
	time.Sleep(time.Millisecond) // The batcher calls this in a loop while a DA request is pending.
	return l1Head, nil
}

func (baseChain) From() common.Address { return common.Address{} }

func (baseChain) IsClosed() bool { return false }

func (b baseChain) SendAsync(_ context.Context, candidate txmgr.TxCandidate, responses chan txmgr.SendResponse) {
	b.posts <- postedCalldata{candidate.TxData, time.Now()}
	responses <- txmgr.SendResponse{Receipt: &types.Receipt{BlockNumber: l1Head.Number, BlockHash: l1Head.Hash()}}
}

// startBatcher runs op-batcher's driver with the settings of docs/op-stack.md, and returns the calldata that it posts.
func startBatcher(t *testing.T, config *rollup.Config, l2 sequencer, producerAddress string) <-chan postedCalldata {
	channelConfig := batcher.ChannelConfig{
		SeqWindowSize: 3600, ChannelTimeout: 50, MaxFrameSize: maxFrameLength - 1, TargetNumFrames: 1,
	}
	channelConfig.InitCompressorConfig(1, compressor.ShadowKind, derive.Zlib)
	l1 := baseChain{posts: make(chan postedCalldata, len(l2.blocks))}
	driver := batcher.NewBatchSubmitter(batcher.DriverSetup{
		Log: discardLogger, Metr: metrics.NoopMetrics, RollupConfig: config, ChannelConfig: channelConfig,
		Txmgr: l1, L1Client: l1, EndpointProvider: l2, AltDA: newClient(producerAddress),
		Config: batcher.BatcherConfig{
			NetworkTimeout: time.Minute, PollInterval: 100 * time.Millisecond,
			UseAltDA: true, GenericDA: true, MaxConcurrentDARequests: 1,
		},
	})
	requireNoError(t, driver.StartBatchSubmitting())
	t.Cleanup(func() { requireNoError(t, driver.StopBatchSubmitting(t.Context())) })
	return l1.posts
}

// decodeBatches returns the batches in a channel of one frame.
func decodeBatches(t *testing.T, frame derive.Frame) (batches []*derive.SingularBatch) {
	readBatch, err := derive.BatchReader(bytes.NewReader(frame.Data), 10*maxFrameLength, false)
	requireNoError(t, err)
	for {
		data, err := readBatch()
		if errors.Is(err, io.EOF) {
			return batches
		}
		requireNoError(t, err)
		batch, err := derive.GetSingularBatch(data)
		requireNoError(t, err)
		batches = append(batches, batch)
	}
}

// batcherRun is one rollup whose batcher is running.
type batcherRun struct {
	l2     sequencer
	posted <-chan postedCalldata
}

func startRollup(t *testing.T, producerAddress string) batcherRun {
	config := new(rollup.Config)
	l2 := newSequencer(t, config)
	return batcherRun{l2, startBatcher(t, config, l2, producerAddress)}
}

// deriveChain requires that the posted commitments yield the rollup's blocks in order, and returns them.
func (r batcherRun) deriveChain(t *testing.T, gatewayAddress string) (posts []postedCalldata) {
	const blocksPerChannel = 10 // The last channel stays open.
	for expected := r.l2.blocks[1:]; len(expected) > blocksPerChannel; {
		select {
		case post := <-r.posted:
			posts = append(posts, post)
		case <-time.After(time.Minute):
			t.Fatalf("timeout with %d L2 blocks not posted", len(expected))
		}
		frames, err := deriveFrames(t.Context(), gatewayAddress, batchInbox{posts[len(posts)-1].calldata})
		if err != nil || len(frames) != 1 {
			t.Fatalf("derivation returned %d frames and error %v, expected 1 frame", len(frames), err)
		}
		for _, batch := range decodeBatches(t, frames[0]) {
			if batch.ParentHash != expected[0].ParentHash || !bytes.Equal(batch.Transactions[0], expected[0].Transactions[1]) {
				t.Fatalf("batch with timestamp %d differs from L2 block %d", batch.Timestamp, expected[0].BlockNumber)
			}
			expected = expected[1:]
		}
	}
	sustained := posts[len(posts)/2:]
	t.Logf("%d frames, and in the second half one per %v", len(posts),
		sustained[len(sustained)-1].time.Sub(sustained[0].time)/time.Duration(max(1, len(sustained)-1)))
	return posts
}

func TestBatcherOutputIsDerivedInOrder(t *testing.T) {
	network := startDevnet(t, strings.Fields(*devnetFlags)...)
	gatewayAddress, _ := network.startGateway(t)
	startRollup(t, startDelayProxy(t, network.getProducerAddress(), *roundTrip)).deriveChain(t, gatewayAddress)
}

func TestSeveralBatchersShareBlocks(t *testing.T) {
	const rollupCount = 4
	network := startDevnet(t, "--blocks", "2", "--interval", "10m") // This gives the network the default rate limits.
	gatewayAddress, _ := network.startGateway(t)
	var rollups []batcherRun
	for range rollupCount {
		rollups = append(rollups, startRollup(t, network.getProducerAddress()))
	}
	frameCount, heights := 0, map[string]bool{}
	for _, run := range rollups {
		for _, post := range run.deriveChain(t, gatewayAddress) {
			frameCount, heights[string(post.calldata[heightOffset:blockLengthOffset])] = frameCount+1, true
		}
	}
	if t.Logf("%d frames in %d blocks", frameCount, len(heights)); 2*len(heights) > frameCount {
		t.Errorf("%d frames took %d blocks, expected at most half as many", frameCount, len(heights))
	}
}

// startDelayProxy returns the address of a proxy of target that delays each direction by half of roundTrip. It has no congestion control.
func startDelayProxy(t *testing.T, target string, roundTrip time.Duration) string {
	if roundTrip == 0 {
		return target
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", target)
			if err != nil {
				_ = client.Close()
				continue
			}
			go copyWithDelay(server, client, roundTrip/2)
			go copyWithDelay(client, server, roundTrip/2)
		}
	}()
	return listener.Addr().String()
}

func copyWithDelay(destination, source net.Conn, delay time.Duration) {
	type segment struct {
		data    []byte
		dueTime time.Time
	}
	segments := make(chan segment, 1024)
	go func() {
		defer destination.Close()
		for next := range segments {
			time.Sleep(time.Until(next.dueTime))
			_, _ = destination.Write(next.data)
		}
	}()
	defer close(segments)
	for {
		buffer := make([]byte, 64<<10)
		count, err := source.Read(buffer)
		if segments <- (segment{buffer[:count], time.Now().Add(delay)}); err != nil {
			return
		}
	}
}
