package storagetest

import (
	"context"
	"encoding/binary"
	"math/rand/v2"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/server/recovery"
	"github.com/baltra/dasnet/internal/square"
)

const blockLength = 8 << 10

// Block is a signed block and its extended square.
type Block struct {
	Header header.Header
	Hash   header.Hash
	Square *square.Square
}

// NewBlock signs pseudo-random data that height and variant determine.
func (c *Cluster) NewBlock(height uint64, variant byte) Block {
	c.t.Helper()
	seed := [32]byte{variant}
	binary.BigEndian.PutUint64(seed[1:], height)
	data := make([]byte, blockLength)
	_, err := rand.NewChaCha8(seed).Read(data)
	c.RequireNoError(err)
	extended, err := square.Extend(data)
	c.RequireNoError(err)
	return c.SignSquare(height, extended)
}

// SignSquare signs extended with the producer's key.
func (c *Cluster) SignSquare(height uint64, extended *square.Square) Block {
	blockHeader := header.Sign(c.Network, c.Keys[c.Producer], height, extended.Commitment())
	return Block{Header: blockHeader, Hash: blockHeader.Hash(), Square: extended}
}

// DisperseBlock sends block once from the producer.
func (c *Cluster) DisperseBlock(block Block) { c.sender.Disperse(block.Header, block.Square, 0) }

// CertifyBlock disperses a new block and waits until the producer has its certificate.
func (c *Cluster) CertifyBlock(height uint64) Block {
	c.t.Helper()
	block := c.NewBlock(height, 0)
	c.DisperseBlock(block)
	c.WaitUntil("the producer has the certificate", func() bool { return c.getCertificate(block) != nil })
	return block
}

func (c *Cluster) getCertificate(block Block) header.Certificate {
	c.lock.Lock()
	defer c.lock.Unlock()
	return c.certificates[block.Hash]
}

// ConfirmBlock returns nil once the producer may give a late receipt of a certified block.
func (c *Cluster) ConfirmBlock(ctx context.Context, block Block) error {
	return c.renewer.Renew(ctx, block.Header, c.getCertificate(block), func() {})
}

// RetainCells makes simulated light nodes answer recovery calls for block with
// a seeded random percent of its cells, and with a corrupted copy of every tenth.
func (c *Cluster) RetainCells(block Block, percent int) {
	width := block.Square.Geometry().Width()
	var uploads [][]byte
	for order, index := range rand.New(rand.NewChaCha8(block.Square.Commitment().RowRoot)).Perm(width * width)[:width*width*percent/100] {
		cell := block.Square.ProveCell(index/width, index%width)
		if order%10 == 0 {
			corrupted := cell.Append(nil)
			corrupted[len(corrupted)-1] ^= 1
			uploads = append(uploads, corrupted)
		}
		uploads = append(uploads, cell.Append(nil))
	}
	c.lock.Lock()
	defer c.lock.Unlock()
	c.retainedSets[block.Hash] = uploads
}

// uploadRetainedCells spreads the cells of one entry's light nodes over all exits.
func (c *Cluster) uploadRetainedCells(entryIndex int, hash header.Hash) {
	c.lock.Lock()
	c.callCounts[hash]++
	uploads, pools := c.retainedSets[hash], c.pools
	c.lock.Unlock()
	for index := entryIndex; index < len(uploads); index += RelayCount {
		if exit := pools[index/RelayCount%RelayCount]; exit != nil {
			_ = exit.AddUpload(onion.CalledBlocks{{HeaderHash: hash}}, uploads[index:index+1]) // a light node learns no result
		}
	}
}

// CountCalls returns how often relays passed a call for block on to light nodes.
func (c *Cluster) CountCalls(block Block) int {
	c.lock.Lock()
	defer c.lock.Unlock()
	return c.callCounts[block.Hash]
}

// GetPool returns the recovery pool of a started relay.
func (c *Cluster) GetPool(relayIndex int) *recovery.Pool {
	c.lock.Lock()
	defer c.lock.Unlock()
	return c.pools[relayIndex]
}

// OfferHeader hands block's header to the last started relay, as a light node does.
func (c *Cluster) OfferHeader(block Block) {
	c.t.Helper()
	c.RequireNoError(c.TryOfferHeader(block))
}

// TryOfferHeader is OfferHeader, and returns the relay's refusal.
func (c *Cluster) TryOfferHeader(block Block) error { return c.lastRelay.OfferLostHeader(block.Header) }
