package clustertest

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/node/producer/sender"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/transition"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

const blockLength = 8 << 10

// Block is a signed block of Network.
type Block struct {
	Network *roster.Network
	Header  header.Header
	Data    []byte
	Square  *square.Square
}

// blockTable is the state of a producer that sends the blocks that a test signs, at any height and without a term.
type blockTable struct {
	senders      sync.Map // from an epoch's number to its *sender.Sender
	certificates sync.Map // from a header.Hash to its header.Certificate
}

func (b *blockTable) startProducer(*service.Host) (transition.StartFunc, []service.Task, error) {
	return func(runtime *service.Runtime) ([]service.Task, error) {
		b.senders.Store(runtime.Network.Epoch, sender.New(runtime, func(blockHeader header.Header, certificate header.Certificate) {
			b.certificates.Store(blockHeader.Hash(), certificate)
		}))
		return nil, nil
	}, nil, nil
}

// NewBlock signs pseudo-random data that the epoch and height determine.
func (c *Cluster) NewBlock(network *roster.Network, height uint64) Block {
	c.t.Helper()
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], height)
	binary.BigEndian.PutUint32(seed[8:], network.Epoch)
	data := make([]byte, blockLength)
	_, err := rand.NewChaCha8(seed).Read(data)
	c.RequireNoError(err)
	extended, err := square.Extend(data)
	c.RequireNoError(err)
	return Block{network, header.Sign(network, c.GetKey(network.Producers[0]), height, extended.Commitment()), data, extended}
}

// TryToCertify sends block once per second, and reports whether the producer gets its certificate within timeout.
func (c *Cluster) TryToCertify(block Block, timeout time.Duration) bool {
	for attempt, start := 0, time.Now(); time.Since(start) < timeout; time.Sleep(100 * time.Millisecond) {
		if _, isCertified := c.blocks.certificates.Load(block.Header.Hash()); isCertified {
			return true
		}
		if found, isRunning := c.blocks.senders.Load(block.Network.Epoch); isRunning && time.Since(start) >= time.Duration(attempt)*time.Second {
			found.(*sender.Sender).Disperse(block.Header, block.Square, attempt)
			attempt++
		}
	}
	return false
}

// CertifyBlocks certifies a block at each height from first to last, in that height's epoch of c.Chain and at its highest rate.
func (c *Cluster) CertifyBlocks(first, last uint64) (blocks []Block) {
	c.t.Helper()
	for height := first; height <= last; height++ {
		block := c.NewBlock(c.Chain.GetNetworkAt(height), height)
		if !c.TryToCertify(block, waitTimeout) {
			c.t.Fatalf("height %d of epoch %d has no certificate after %v", height, block.Network.Epoch, waitTimeout)
		}
		blocks = append(blocks, block)
		time.Sleep(block.Network.MinBlockInterval)
	}
	return blocks
}

// ReadBlock returns nil if an anonymous reader gets the certificate and the bytes of block from the servers of its epoch.
func (c *Cluster) ReadBlock(block Block) error {
	reader := transport.NewReader(block.Network, c.Dial)
	defer reader.Close()
	ctx, cancel := context.WithTimeout(c.t.Context(), 30*time.Second)
	defer cancel()
	fetcher := retrieval.NewFetcher(reader, block.Network, retrieval.Options{})
	entry, err := fetcher.FindByHash(ctx, block.Header.Hash())
	if err != nil {
		return err
	}
	extended, err := fetcher.FetchSquare(ctx, entry.Header)
	if err == nil && (entry.Certificate == nil || !bytes.Equal(extended.AppendBlock(nil), block.Data)) {
		return fmt.Errorf("height %d has no certificate or other bytes", block.Header.Height)
	}
	return err
}
