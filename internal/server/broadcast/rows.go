package broadcast

import (
	"slices"

	"github.com/baltra/dasnet/internal/base/parallel"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/ranking"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/peerset"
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

// SendRows queues encoded half-rows, which must stay unmodified, to each node. Only the first message has RowsAnnounced.
func SendRows(runtime *service.Runtime, nodes []roster.NodeID, prefix dispersalproto.BlockPrefix, rows [][]byte) {
	messageSize := forwardedMessageSize
	if prefix.Flags&dispersalproto.RowsAssigned != 0 {
		messageSize = assignedMessageSize
	}
	var messages [][][]byte
	for batch := range slices.Chunk(rows, max(1, messageSize/prefix.Header.Commitment.Geometry().EncodedHalfRowSize())) {
		messages = append(messages, append([][]byte{prefix.Encode()}, batch...))
		prefix.Flags &^= dispersalproto.RowsAnnounced
	}
	for _, node := range nodes {
		for _, parts := range messages {
			if !runtime.Mesh.Send(node, dispersalproto.KindRows, transport.PriorityLow, parts...) {
				runtime.CountDrop("rows_not_queued")
			}
		}
	}
}

// encodedBlock holds the half-rows of a broadcast. It is immutable.
type encodedBlock struct {
	header       header.Header
	plan         Plan
	paddingProof []square.Hash
	rows         [][]byte // by position
}

func encodeBlock(network *roster.Network, blockHeader header.Header, extended *square.Square) encodedBlock {
	plan := NewPlan(network, extended.Geometry())
	rows := make([][]byte, plan.countPositions())
	parallel.RunTasks(len(rows), func(position int) { rows[position] = extended.HalfRow(plan.getRowIndex(position)).Append(nil) })
	return encodedBlock{header: blockHeader, plan: plan, paddingProof: extended.RootList().ProvePadding(plan.geometry), rows: rows}
}

func (b encodedBlock) newPrefix(flags dispersalproto.RowFlags) dispersalproto.BlockPrefix {
	return dispersalproto.BlockPrefix{Header: b.header, Flags: flags, PaddingProof: b.paddingProof}
}

func (b encodedBlock) listShares() [][][]byte {
	return slices.Collect(slices.Chunk(b.rows, b.plan.Share))
}

// assignRows tells forwarder to send rows to every server.
func (b encodedBlock) assignRows(runtime *service.Runtime, forwarder roster.NodeID, flags dispersalproto.RowFlags, rows [][]byte) {
	SendRows(runtime, []roster.NodeID{forwarder}, b.newPrefix(flags|dispersalproto.RowsAssigned), rows)
}

// selectForwarders returns the connected storage nodes in random order, the
// signers of latest first. They answered fastest for that block, whereas a
// paused node stays connected until its link times out. latest may be nil.
func selectForwarders(peers peerset.Set, latest header.Certificate) []roster.NodeID {
	var signers, others []roster.NodeID
	for _, node := range peers.SampleConnected(peers.Storage, len(peers.Storage)) {
		if latest.HasSigner(node.Index) {
			signers = append(signers, node)
		} else {
			others = append(others, node)
		}
	}
	return append(signers, others...)
}

// Republish broadcasts a recovered block from a server, without a window or repair. The caller keeps ownership of extended.
// The header determines each share's forwarder, which forwards a row once, so several servers may republish one block.
func Republish(runtime *service.Runtime, blockHeader header.Header, extended *square.Square) {
	block := encodeBlock(runtime.Network, blockHeader, extended)
	shares, ranked := block.listShares(), ranking.RankStorageNodes(len(runtime.Network.Storage), blockHeader.Hash(), 0)
	slices.Reverse(ranked) // The first ones collect the block.
	shares = shares[:min(len(shares), len(ranked))]
	isUnreachable := func(node roster.NodeID) bool { return node == runtime.Self || !runtime.Mesh.IsConnected(node) }
	spares := slices.DeleteFunc(ranked[len(shares):], isUnreachable)
	for index, rows := range shares {
		forwarder := ranked[index]
		if isUnreachable(forwarder) {
			if len(spares) == 0 {
				continue
			}
			forwarder, spares = spares[0], spares[1:]
		}
		block.assignRows(runtime, forwarder, dispersalproto.RowsRepair, rows)
	}
}

// PushBlock sends a whole block to each of nodes, without forwarders. The caller keeps ownership of extended.
func PushBlock(runtime *service.Runtime, nodes []roster.NodeID, blockHeader header.Header, extended *square.Square) {
	if len(nodes) > 0 {
		block := encodeBlock(runtime.Network, blockHeader, extended)
		SendRows(runtime, nodes, block.newPrefix(dispersalproto.RowsRepair), block.rows[:extended.Geometry().DataRowCount()])
	}
}
