package blob

import "github.com/baltra/dasnet/internal/protocol/header"

// Blob is one submission, with its range in its block.
type Blob struct {
	Offset int    `json:"offset"`
	Length int    `json:"length"`
	Data   []byte `json:"data"`
}

// List holds all blobs of a namespace in one block, in order. Its JSON form is the reply of GET /v1/blocks/{height}/blobs/{namespace}.
type List struct {
	Height     uint64      `json:"height"`
	HeaderHash header.Hash `json:"header_hash"`
	Namespace  string      `json:"namespace"`
	// IsIndexMalformed means that the producer misbehaved, and that the block has no blobs for any namespace.
	IsIndexMalformed bool   `json:"malformed_index,omitzero"`
	Blobs            []Blob `json:"blobs"`
	// Proof shows offline that the block is certified, and that Blobs is exact and complete. It does not repeat their bytes.
	Proof []byte `json:"proof"`
}
