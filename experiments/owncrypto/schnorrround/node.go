// Package schnorrround runs the two-round Schnorr signature among storage nodes, an alternative
// certificate form that needs no pairing. journal/library-cryptography.md explains why the product omits it.
package schnorrround

import (
	"fmt"
	"slices"
	"sync"

	"github.com/baltra/dasnet/experiments/owncrypto/schnorr"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/ranking"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	aggregatorCount = 4
	signatureDomain = "dasnet/schnorr-vote/v1"
)

// Network is a roster with the Schnorr keys of its storage nodes.
type Network struct {
	*roster.Network
	SchnorrKeys *schnorr.KeySet
}

// Runtime is a storage node's runtime with its Schnorr secret.
type Runtime struct {
	*service.Runtime
	Network    *Network
	SchnorrKey *schnorr.PrivateKey
}

// Certificate is a signature followed by the bitmap of its signers.
type Certificate []byte

func (n *Network) encodeMessage(hash header.Hash) []byte {
	return slices.Concat([]byte(signatureDomain), n.ID[:], hash[:])
}

// readSigners records failure in reader unless the bitmap lists a quorum of the storage nodes, and no other index.
func (n *Network) readSigners(reader *wire.Reader) wire.Bitmap {
	signers := wire.Bitmap(reader.ReadBytes(wire.GetBitmapSize(len(n.Storage))))
	memberCount := 0
	for index := range n.Storage {
		if signers.Has(index) {
			memberCount++
		}
	}
	if memberCount < n.Quorum() || memberCount != signers.Count() {
		reader.Fail(fmt.Errorf("signer bitmap %x is not a quorum of %d storage nodes", signers, len(n.Storage)))
	}
	return signers
}

// VerifyCertificate reports whether a quorum of the storage nodes signed hash.
func (n *Network) VerifyCertificate(hash header.Hash, certificate Certificate) bool {
	reader := wire.NewReader(certificate)
	signature := reader.ReadBytes(schnorr.SignatureSize)
	signers := n.readSigners(reader)
	return reader.Finish() == nil && n.SchnorrKeys.Verify(signers, n.encodeMessage(hash), signature)
}

// Node is one storage node's signer and aggregator.
type Node struct{ cosigner *cosigner }

// NewNode registers the handlers of nonces, challenges and shares on the runtime's mesh.
func NewNode(runtime *Runtime) *Node {
	messages := &router{runtime.Mesh, make(map[transport.Kind]messageHandler)}
	coordinator := newCoordinator(runtime, messages)
	// startedHashes keeps a late nonce from starting a second attempt.
	var startedHashes sync.Map
	messages.registerHandler(KindNonce, func(storageIndex int, payload []byte) error {
		reader := newMessageReader(payload)
		hash := header.Hash(reader.ReadHash())
		nonce := schnorr.ReadNonce(reader)
		if err := finishMessage(reader, "nonce"); err != nil {
			return err
		}
		start, _ := startedHashes.LoadOrStore(hash, new(sync.Once))
		start.(*sync.Once).Do(func() { coordinator.startAttempt(hash) })
		coordinator.addNonce(hash, storageIndex, nonce)
		return nil
	})
	return &Node{newCosigner(runtime, messages)}
}

// Vote sends a nonce for blockHeader to each of its aggregators.
func (n *Node) Vote(blockHeader header.Header) {
	hash := blockHeader.Hash()
	aggregators := ranking.RankStorageNodes(len(n.cosigner.runtime.Network.Storage), hash, 0)[:aggregatorCount]
	for _, aggregator := range aggregators {
		nonce := n.cosigner.issueNonce(blockHeader, aggregator.Index)
		n.cosigner.router.sendMessage(aggregator.Index, KindNonce, nonce.Append(encodePrefix(hash)))
	}
}
