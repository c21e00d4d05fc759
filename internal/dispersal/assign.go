package dispersal

import (
	"slices"

	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/roster"
	"github.com/baltra/dasnet/internal/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

// rowMessageSize is the body size, in bytes, at which rows are split into
// messages. A storage node forwards one message while it receives the next.
const rowMessageSize = 160 << 10

// getPushedRowCount returns the number of half-rows in a broadcast: the K
// systematic rows and K/4 parity rows, so that the slowest fifth of the
// forwarders delays nobody. See journal/dispersal.md.
func getPushedRowCount(geometry square.Geometry) int { return geometry.K + geometry.K/4 }

// getRowShare returns the most half-rows assigned to one storage node at once:
// its share when only a quorum is connected.
func getRowShare(network *roster.Network, geometry square.Geometry) int {
	return (getPushedRowCount(geometry) + network.Quorum() - 1) / network.Quorum()
}

// sendRows queues encoded half-rows, which must stay unmodified, to each node.
func sendRows(runtime *service.Runtime, nodes []roster.NodeID, blockHeader header.Header, flags RowFlags, rows [][]byte) {
	prefix := encodeBlockPrefix(blockHeader, flags)
	rowsPerMessage := max(1, rowMessageSize/blockHeader.Commitment.Geometry().EncodedHalfRowSize())
	for batch := range slices.Chunk(rows, rowsPerMessage) {
		parts := append([][]byte{prefix}, batch...)
		for _, node := range nodes {
			if !runtime.Mesh.Send(node, KindRows, transport.PriorityLow, parts...) {
				runtime.CountDrop("rows_not_queued")
			}
		}
	}
}

// assignRows distributes the broadcast's half-rows round-robin over the
// connected storage nodes, so each forwards its systematic rows before its
// parity rows. It returns the encoded rows by index.
func assignRows(runtime *service.Runtime, peers peerSet, blockHeader header.Header, extended *square.Square, flags RowFlags) [][]byte {
	geometry := extended.Geometry()
	rows := make([][]byte, getPushedRowCount(geometry))
	share := getRowShare(runtime.Network, geometry)
	forwarders := peers.sampleConnected(peers.storage, len(rows))
	// With less than a quorum connected, some rows stay unassigned.
	stride := max(len(forwarders), (len(rows)+share-1)/share)
	for forwarderIndex := range stride {
		var assigned [][]byte
		for rowIndex := forwarderIndex; rowIndex < len(rows); rowIndex += stride {
			rows[rowIndex] = extended.HalfRow(rowIndex).Append(make([]byte, 0, geometry.EncodedHalfRowSize()))
			assigned = append(assigned, rows[rowIndex])
		}
		if forwarderIndex < len(forwarders) {
			sendRows(runtime, forwarders[forwarderIndex:][:1], blockHeader, flags|RowsAssigned, assigned)
		}
	}
	return rows
}
