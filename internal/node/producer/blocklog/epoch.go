package blocklog

import (
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

// GetMaxReceiptAge returns how long a key names its block of network.
func GetMaxReceiptAge(network *roster.Network) time.Duration {
	return network.Retention / receiptAgeDivisor
}

func (l *Log) getMaxReceiptAge(block *Block) time.Duration {
	return GetMaxReceiptAge(l.getNetwork(block))
}

// GetMaxBlockSize returns the limit on uploads.
func (l *Log) GetMaxBlockSize() int { return int(l.maxBlockSize.Load()) }

// SetMaxBlockSize replaces the limit on uploads, which starts as that of the root epoch.
func (l *Log) SetMaxBlockSize(size int) { l.maxBlockSize.Store(int64(size)) }

// getNetwork returns the block's epoch. While a lost chain lacks that, it returns the latest one, in which no header has the block's hash.
func (l *Log) getNetwork(block *Block) *roster.Network {
	chain, _ := l.host.Chain.Get()
	if network, found := chain.GetNetwork(block.Epoch); found {
		return network
	}
	return chain.Latest()
}

// findSigner returns the process's key and ID in the block's epoch, or nil and the zero ID.
func (l *Log) findSigner(block *Block) (key *roster.PrivateKey, signer roster.NodeID) {
	network := l.getNetwork(block)
	if key = l.host.FindKey(network); key != nil {
		signer, _ = network.FindNode(key.IdentityKey())
	}
	return key, signer
}

// buildHeader returns the unsigned header that block has if this process has signed it and commitment is that of its bytes.
func (l *Log) buildHeader(block *Block, commitment square.Commitment) header.Header {
	network := l.getNetwork(block)
	unsigned := header.Header{NetworkID: network.ID, Epoch: network.Epoch, Height: block.Height, Commitment: commitment, Term: block.Term}
	if block.Term > 0 {
		_, signer := l.findSigner(block)
		unsigned.LinkHash, unsigned.ProducerIndex = network.LinkHash, uint16(signer.Index)
		unsigned.PayloadFormat, unsigned.KeyDigest = block.Format, block.key
	}
	return unsigned
}

// signHeader returns the zero header if the process has no key in the block's epoch. It then disperses nothing there either.
func (l *Log) signHeader(block *Block, unsigned header.Header) header.Header {
	if key, _ := l.findSigner(block); key != nil {
		return unsigned.Sign(l.getNetwork(block), key)
	}
	return header.Header{}
}
