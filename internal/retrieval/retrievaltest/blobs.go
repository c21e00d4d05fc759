package retrievaltest

import (
	"maps"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/blob"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// PackBlobs returns the block that holds the given blobs of each namespace.
func PackBlobs(blobs map[string][][]byte) []byte {
	var index blob.Index
	var data []byte
	for _, namespace := range slices.Sorted(maps.Keys(blobs)) {
		for _, content := range blobs[namespace] {
			index, data = append(index, blob.Entry{Namespace: namespace, Length: len(content)}), append(data, content...)
		}
	}
	return append(blob.EncodeIndex(index), data...)
}

// AddBlobBlock is AddBlock with header.PayloadBlobs, whether or not data begins with a valid index.
func (c *Cluster) AddBlobBlock(height uint64, data []byte) header.Header {
	extended := c.ExtendData(data)
	unsigned := header.Header{Height: height, Commitment: extended.Commitment(), PayloadFormat: header.PayloadBlobs}
	signed := unsigned.Sign(c.Network, c.Keys[roster.NodeID{Role: roster.RoleProducer}])
	c.mutex.Lock()
	c.squares[signed.Hash()] = extended
	c.mutex.Unlock()
	c.CertifyHeader(signed)
	return signed
}
