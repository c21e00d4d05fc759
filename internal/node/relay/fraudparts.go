package relay

import (
	"fmt"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/store/ledger"
)

const (
	// maxCachedProofSize bounds the bytes of a proofCache. It holds 150 line proofs of 8 MiB blocks, or 12 of the largest.
	maxCachedProofSize = 16 << 20
	// fraudBytesPerUnit sent bytes, or bytes read from the ledger, cost one unit of a connection's work quota.
	fraudBytesPerUnit = 512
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
	parts []queuedMessage
}

// getParts returns the parts of the proof of hash, if records has one, and the bytes that it read from records.
func (p *proofCache) getParts(records *ledger.Ledger, hash header.Hash) (parts []queuedMessage, readSize int) {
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
		parts = append(parts, encodeSharedMessage(part))
	}
	p.proofs = append(p.proofs, cachedProof{hash: hash, size: len(proof), parts: parts})
	p.totalSize += len(proof)
	for p.totalSize > maxCachedProofSize {
		p.totalSize -= p.proofs[0].size
		p.proofs = slices.Delete(p.proofs, 0, 1)
	}
	return parts, len(proof)
}

// sendFraudParts fails if the relay lacks a requested part. The connection then ends, so no node waits for that part.
func (e *entry) sendFraudParts(c *client, request *lightproto.GetFraudParts) error {
	parts, chargedSize := e.proofs.getParts(e.ledger, request.HeaderHash)
	endIndex := request.FirstIndex + request.PartCount
	if endIndex > len(parts) {
		return fmt.Errorf("fraud proof of header %s has %d parts, expected at least %d", request.HeaderHash, len(parts), endIndex)
	}
	for _, part := range parts[request.FirstIndex:endIndex] {
		c.outbox.enqueue(part)
		chargedSize += len(part.data)
	}
	c.outbox.startFlush()
	return e.consumeQuota(c.workQuota, chargedSize/fraudBytesPerUnit)
}
