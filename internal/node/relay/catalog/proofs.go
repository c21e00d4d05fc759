package catalog

import (
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/node/relay/outbox"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// maxCachedProofSize bounds the bytes of a proofCache. It holds 150 line proofs of 8 MiB blocks, or 12 of the largest.
	maxCachedProofSize = 16 << 20
)

// proofCache holds one encoded copy of each recently requested fraud proof, which all outboxes share.
// Its zero value is empty, and it is safe for concurrent use.
type proofCache struct {
	mutex     sync.Mutex
	proofs    []cachedProof // Oldest first.
	totalSize int
}

type cachedProof struct {
	hash  header.Hash
	size  int
	parts []outbox.Message
}

// getParts returns the parts of the proof of hash, if records has one, and the bytes that it read from records.
func (p *proofCache) getParts(records *ledger.Ledger, hash header.Hash) (parts []outbox.Message, readSize int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, cached := range slices.Backward(p.proofs) {
		if cached.hash == hash {
			return cached.parts, 0
		}
	}
	record, hasRecord := records.Get(hash)
	proof, hasProof := records.GetFraudProof(hash)
	if !hasRecord || !hasProof {
		return nil, 0
	}
	for _, part := range (&lightproto.Fraud{Header: record.Header, Proof: proof}).ListParts() {
		parts = append(parts, outbox.EncodeShared(part))
	}
	p.proofs = append(p.proofs, cachedProof{hash: hash, size: len(proof), parts: parts})
	p.totalSize += len(proof)
	for p.totalSize > maxCachedProofSize {
		p.totalSize -= p.proofs[0].size
		p.proofs = slices.Delete(p.proofs, 0, 1)
	}
	return parts, len(proof)
}

// GetProofParts returns the parts of the fraud proof of hash, if there is one, and the bytes that it read from the ledger.
func (c *Catalog) GetProofParts(hash header.Hash) (parts []outbox.Message, readSize int) {
	return c.proofs.getParts(c.ledger, hash)
}
