package relay_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/light"
)

// entryFuzzer sends one entry a seeded sequence of messages from several clients and from one middle.
type entryFuzzer struct {
	*rand.Rand
	t                       *testing.T
	cluster                 *relaytest.Cluster
	links                   *interceptor
	entryIndex, middleIndex int
	sealer                  *rawClient // It provides the hints for valid requests.
	clients                 [3]*rawClient
	blocks                  []storagetest.Block
}

func drawElement[T any](f *entryFuzzer, elements ...T) T { return elements[f.IntN(len(elements))] }

// getPath returns the path through the relays at two offsets from the entry.
func (f *entryFuzzer) getPath(middleOffset, exitOffset int) onion.Path {
	return onion.Path{
		Entry:  f.entryIndex,
		Middle: (f.entryIndex + middleOffset) % storagetest.RelayCount,
		Exit:   (f.entryIndex + exitOffset) % storagetest.RelayCount,
	}
}

func (f *entryFuzzer) drawHeight() uint64 {
	return drawElement(f, 1, 1, 1, 1+f.Uint64N(8), 1+f.Uint64N(200), header.MaxHeight)
}

func (f *entryFuzzer) drawHeights() onion.HeightRange {
	first := f.drawHeight()
	return onion.HeightRange{First: first, Last: first + f.Uint64N(onion.SpanLength)}
}

func (f *entryFuzzer) drawClientMessage() lightproto.Message {
	const circuitIDCount = 128
	block := drawElement(f, f.blocks...)
	switch f.IntN(16) {
	case 0:
		return &lightproto.Subscribe{Head: f.drawHeight() - 1, IsCancelled: f.IntN(4) == 0}
	case 1:
		return &lightproto.Poll{Head: f.drawHeight() - 1}
	case 2:
		return &lightproto.GetHeaders{Heights: f.drawHeights()}
	case 3:
		return &lightproto.GetRecord{HeaderHash: block.Hash}
	case 4:
		block.Header.Height += f.Uint64N(2)
		return &lightproto.Offer{Header: block.Header}
	case 5:
		blocks := onion.CalledBlocks{onion.NewCalledBlock(block.Header)}
		layer := make([]byte, drawElement(f, 0, blocks.MiddleLayerSize()))
		return &lightproto.Upload{MiddleIndex: f.IntN(8), Upload: onion.Upload{Blocks: blocks, Layer: layer}}
	case 6, 7, 8:
		return &lightproto.Close{CircuitID: uint16(f.IntN(circuitIDCount))}
	}
	path := f.getPath(drawElement(f, 1, 1, f.IntN(storagetest.RelayCount)), f.IntN(storagetest.RelayCount))
	open := f.sealer.newCircuit(path, onion.Class(f.IntN(onion.ClassCount+1)), f.drawHeights()).open
	open.CircuitID = uint16(f.IntN(circuitIDCount))
	return open
}

// corruptSometimes changes one byte of one input in 20.
func (f *entryFuzzer) corruptSometimes(data []byte) []byte {
	if f.IntN(20) == 0 {
		data[f.IntN(len(data))] = byte(f.Uint32())
	}
	return data
}

func (f *entryFuzzer) sendClientMessage() {
	index := f.IntN(len(f.clients))
	if f.clients[index] == nil || f.clients[index].isClosed.Load() {
		f.clients[index] = connectStandby(f.t, f.cluster, f.entryIndex)
		f.clients[index].sendMessages(&lightproto.Subscribe{})
		waitForMessage[*lightproto.Hints](f.clients[index])
	}
	data := f.corruptSometimes(lightproto.Append(nil, f.drawClientMessage()))
	_ = f.clients[index].conn.Write(data) // The entry may have closed the connection.
}

// sendMiddleFrame names one of the circuit IDs that the entry assigned last, or any earlier one.
func (f *entryFuzzer) sendMiddleFrame() {
	requests := f.links.listRequests(relayproto.KindMiddleRequests)
	age := f.IntN(drawElement(f, 4, 16, 1024)) % len(requests)
	circuitID := requests[len(requests)-1-age].CircuitID
	injected := frame{senderIndex: f.middleIndex, receiverIndex: f.entryIndex}
	if f.IntN(8) == 0 {
		status := relayproto.Status{CircuitID: circuitID, State: lightproto.CircuitState(f.IntN(3))}
		injected.kind = relayproto.KindEntryStatuses
		injected.payload = relayproto.EncodeStatuses([]relayproto.Status{status, status})
	} else {
		block := drawElement(f, f.blocks...)
		height := drawElement(f, block.Header.Height, block.Header.Height, f.drawHeight()-1)
		size := drawElement(f, getEntryReplySize(block), getEntryReplySize(block), 0, relayproto.MaxReplySize)
		template := relayproto.Replies{HeaderHash: block.Hash, Height: height}
		injected.kind = relayproto.KindEntryReplies
		injected.payload = encodeSingleReply(template, circuitID, make([]byte, size))
	}
	f.corruptSometimes(injected.payload)
	f.links.injectFrames(injected)
}

func (f *entryFuzzer) runSteps(stepCount int) {
	for range stepCount {
		drawElement(f, f.sendClientMessage, f.sendMiddleFrame)()
		time.Sleep(drawElement(f, 0, 0, time.Millisecond, 30*time.Millisecond, 120*time.Millisecond))
	}
}

func fuzzEntry(t *testing.T, c *relaytest.Cluster, links *interceptor, seed uint64) {
	const blockCount, stepsPerBlock = 4, 150
	node := c.StartLightNode(light.Config{})
	first := c.CertifyBlock(1)
	c.WaitForStatus(node, light.StatusAvailable, first)
	f := &entryFuzzer{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, cluster: c, links: links, entryIndex: findEntry(c)}
	f.middleIndex = f.getPath(1, 2).Middle
	f.sealer = connectRawClient(t, c, f.entryIndex)
	honestCircuit := f.sealer.openCircuits(firstSpan, f.getPath(2, 3))[0]
	rejected := c.NewMisencodedBlock(3)
	f.blocks = []storagetest.Block{first, rejected, c.NewBlock(2, 1)}

	var available []storagetest.Block
	for index := range uint64(blockCount) {
		block := c.NewBlock(2+index, 0)
		f.blocks = append(f.blocks, block)
		f.runSteps(stepsPerBlock)
		if block.Header.Height == rejected.Header.Height {
			c.DisperseBlock(rejected)
		}
		c.DisperseBlock(block)
		available = append(available, block)
	}

	c.WaitForStatus(node, light.StatusAvailable, available...)
	c.WaitForStatus(node, light.StatusRejected, rejected)
	// The light node could have changed its entry, but this client could not.
	for _, block := range available {
		f.sealer.waitForSamples(block, honestCircuit)
	}
	node.Close()
	for _, client := range append(f.clients[:], f.sealer) {
		_ = client.conn.Close()
	}
	c.WaitUntil("the relays have removed all clients", func() bool {
		connectionCount := c.SumMetric("dasnet_relay_connections", c.Relays...)
		return connectionCount == 0 && c.SumMetric("dasnet_relay_clients", c.Relays...) == 0
	})
}

func FuzzEntryServesHonestNodesAfterAnyMessageSequence(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		runInterceptedTest(t, func(t *testing.T, c *relaytest.Cluster, links *interceptor) {
			fuzzEntry(t, c, links, seed)
		})
	})
}
