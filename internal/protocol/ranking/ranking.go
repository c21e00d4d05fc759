// Package ranking orders servers by rendezvous hashing, so that nodes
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
	return rankNodes(roster.RoleStorage, storageCount, hash, round)
}

// RankRelays orders all relays as RankStorageNodes orders storage nodes in round 0.
func RankRelays(relayCount int, hash header.Hash) []roster.NodeID {
	return rankNodes(roster.RoleRelay, relayCount, hash, 0)
}

func rankNodes(role roster.Role, nodeCount int, hash header.Hash, round uint32) []roster.NodeID {
	nodes := make([]roster.NodeID, nodeCount)
	scores := make([][sha256.Size]byte, nodeCount)
	prefix := binary.BigEndian.AppendUint32(hash[:], round)
	for index := range nodes {
		nodes[index] = roster.NodeID{Role: role, Index: index}
		scores[index] = sha256.Sum256(binary.BigEndian.AppendUint32(prefix, uint32(index)))
	}
	slices.SortFunc(nodes, func(left, right roster.NodeID) int {
		return bytes.Compare(scores[left.Index][:], scores[right.Index][:])
	})
	return nodes
}
