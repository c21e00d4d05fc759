// Package ranking orders storage nodes by rendezvous hashing, so that nodes
// agree without messages on which few of them perform a task for a header.
package ranking

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// RankStorageNodes returns all storage nodes in ascending order of
// SHA-256(hash || round || index). Each round gives an independent order.
func RankStorageNodes(storageCount int, hash header.Hash, round uint32) []roster.NodeID {
	nodes := make([]roster.NodeID, storageCount)
	scores := make([][sha256.Size]byte, storageCount)
	prefix := binary.BigEndian.AppendUint32(hash[:], round)
	for index := range nodes {
		nodes[index] = roster.NodeID{Role: roster.RoleStorage, Index: index}
		scores[index] = sha256.Sum256(binary.BigEndian.AppendUint32(prefix, uint32(index)))
	}
	slices.SortFunc(nodes, func(left, right roster.NodeID) int {
		return bytes.Compare(scores[left.Index][:], scores[right.Index][:])
	})
	return nodes
}
