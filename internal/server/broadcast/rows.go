package broadcast

import (
	"slices"

	"github.com/baltra/dasnet/internal/base/parallel"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/ranking"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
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

// RowMessages holds the parts of KindRows messages. The queues of all links share their memory.
type RowMessages [][][]byte

// NewRowMessages divides encoded half-rows, which must stay unmodified, into messages. Only the first has RowsAnnounced.
func NewRowMessages(prefix dispersalproto.BlockPrefix, rows [][]byte) (messages RowMessages) {
	messageSize := forwardedMessageSize
	if prefix.Flags&dispersalproto.RowsAssigned != 0 {
		messageSize = assignedMessageSize
	}
	for batch := range slices.Chunk(rows, max(1, messageSize/prefix.Header.Commitment.Geometry().EncodedHalfRowSize())) {
		messages = append(messages, append([][]byte{prefix.Encode()}, batch...))
		prefix.Flags &^= dispersalproto.RowsAnnounced
	}
	return messages
}

// Send queues the messages to each of nodes.
func (m RowMessages) Send(runtime *service.Runtime, nodes ...roster.NodeID) {
	for _, node := range nodes {
		for _, parts := range m {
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

// share is the rows of one block that one storage node forwards.
type share struct {
	forwarder roster.NodeID
	rows      [][]byte
}

// shareList is in the order of each forwarder's first row.
type shareList []share

func (l *shareList) addRow(forwarder roster.NodeID, row []byte) {
	index := slices.IndexFunc(*l, func(s share) bool { return s.forwarder == forwarder })
	if index < 0 {
		index, *l = len(*l), append(*l, share{forwarder: forwarder})
	}
	(*l)[index].rows = append((*l)[index].rows, row)
}

// listShares groups the result of Plan.assignRows. The largest shares come first, because they take longest.
func (b encodedBlock) listShares(forwarders []roster.NodeID) (shares shareList) {
	for position, forwarder := range forwarders {
		shares.addRow(forwarder, b.rows[position])
	}
	slices.SortStableFunc(shares, func(left, right share) int { return len(right.rows) - len(left.rows) })
	return shares
}

// sendShare tells a forwarder to send its rows to every server.
func (b encodedBlock) sendShare(runtime *service.Runtime, assigned share, flags dispersalproto.RowFlags) {
	NewRowMessages(b.newPrefix(flags|dispersalproto.RowsAssigned), assigned.rows).Send(runtime, assigned.forwarder)
}

// Republish broadcasts a recovered block from a server, without a window or repair. The caller keeps ownership of extended.
// The header determines each share's forwarder, which forwards a row once, so several servers may republish one block.
func Republish(runtime *service.Runtime, blockHeader header.Header, extended *square.Square) {
	block := encodeBlock(runtime.Network, blockHeader, extended)
	shares, ranked := slices.Collect(slices.Chunk(block.rows, block.plan.share)), ranking.RankStorageNodes(len(runtime.Network.Storage), blockHeader.Hash(), 0)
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
		block.sendShare(runtime, share{forwarder: forwarder, rows: rows}, dispersalproto.RowsRepair)
	}
}

// PushBlock sends a whole block to each of nodes, without forwarders. The caller keeps ownership of extended.
func PushBlock(runtime *service.Runtime, nodes []roster.NodeID, blockHeader header.Header, extended *square.Square) {
	if len(nodes) > 0 {
		block := encodeBlock(runtime.Network, blockHeader, extended)
		NewRowMessages(block.newPrefix(dispersalproto.RowsRepair), block.rows[:extended.Geometry().DataRowCount()]).Send(runtime, nodes...)
	}
}
