package dispersal

import (
	"slices"

	"github.com/baltra/dasnet/internal/base/parallel"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

// The body sizes, in bytes, at which rows are split into messages.
const (
	// A storage node forwards one message while it receives the next.
	assignedMessageSize = 160 << 10
	// On a slow link, the gaps between larger messages would count as stalls.
	forwardedMessageSize = 60 << 10
)

// getPushedRowCount returns the number of half-rows in a broadcast: the K
// systematic rows and K/4 parity rows, so that the slowest fifth of the
// forwarders delays nobody. See journal/dispersal.md.
func getPushedRowCount(geometry square.Geometry) int { return geometry.K + geometry.K/4 }

// getRowShare returns the most half-rows assigned to one storage node at once,
// such that a quorum of forwarders holds K rows.
func getRowShare(network *roster.Network, geometry square.Geometry) int {
	return (geometry.K + network.Quorum() - 1) / network.Quorum()
}

// getGuaranteedRowCount returns the number of half-rows that a broadcast over
// forwarderCount storage nodes delivers even if a third of the roster fails.
// A server that holds fewer is late, and repair would only duplicate rows in transit.
func getGuaranteedRowCount(network *roster.Network, geometry square.Geometry, forwarderCount int) int {
	share, faultCount := getRowShare(network, geometry), len(network.Storage)-network.Quorum()
	return max(0, min(getPushedRowCount(geometry), forwarderCount*share)-faultCount*share)
}

// sendRows queues encoded half-rows, which must stay unmodified, to each node.
func sendRows(runtime *service.Runtime, nodes []roster.NodeID, blockHeader header.Header, flags RowFlags, rows [][]byte) {
	prefix, messageSize := encodeBlockPrefix(blockHeader, flags), forwardedMessageSize
	if flags&RowsAssigned != 0 {
		messageSize = assignedMessageSize
	}
	var messages [][][]byte
	for batch := range slices.Chunk(rows, max(1, messageSize/blockHeader.Commitment.Geometry().EncodedHalfRowSize())) {
		messages = append(messages, append([][]byte{prefix}, batch...))
	}
	for _, node := range nodes {
		for _, parts := range messages {
			if !runtime.Mesh.Send(node, KindRows, transport.PriorityLow, parts...) {
				runtime.CountDrop("rows_not_queued")
			}
		}
	}
}

// selectForwarders returns the connected storage nodes in random order, the
// signers of latest first. They answered fastest for that block, whereas a
// paused node stays connected until its link times out. latest may be nil.
func selectForwarders(peers peerSet, latest header.Certificate) []roster.NodeID {
	var signers, others []roster.NodeID
	for _, node := range peers.sampleConnected(peers.storage, len(peers.storage)) {
		if latest.HasSigner(node.Index) {
			signers = append(signers, node)
		} else {
			others = append(others, node)
		}
	}
	return append(signers, others...)
}

// encodePushedRows returns the encoded half-rows of a broadcast by index.
func encodePushedRows(extended *square.Square) [][]byte {
	rows := make([][]byte, getPushedRowCount(extended.Geometry()))
	parallel.RunTasks(len(rows), func(rowIndex int) { rows[rowIndex] = extended.HalfRow(rowIndex).Append(nil) })
	return rows
}

// assignRows sends one share of consecutive rows to each forwarder in turn, so the
// first ones get the systematic rows.
func assignRows(
	runtime *service.Runtime, forwarders []roster.NodeID, blockHeader header.Header, rows [][]byte, flags RowFlags,
) {
	shares := slices.Collect(slices.Chunk(rows, getRowShare(runtime.Network, blockHeader.Commitment.Geometry())))
	for index, share := range shares[:min(len(shares), len(forwarders))] {
		sendRows(runtime, forwarders[index:][:1], blockHeader, flags|RowsAssigned, share)
	}
}
