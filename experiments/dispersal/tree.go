// Package dispersal implements pipelined broadcast trees with pull repair, the
// alternative to the product's coded two-hop broadcast. TestCompareProtocols
// measures both, and journal/dispersal.md has the results.
package dispersal

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	coded "github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// kindRow is a coded.BlockMessage with at most one half-row, and the fanout in Flags.
	kindRow       transport.Kind = 200
	kindHasStripe transport.Kind = 201 // a row selection; the reply is empty unless all rows are held
	kindGetStripe transport.Kind = 202 // a row selection; the reply is concatenated half-rows
)

var producerID = roster.NodeID{Role: roster.RoleProducer}

// Node is the producer or a server. A block has as many trees as the fanout.
// Tree t carries stripe t: the systematic rows whose index is t modulo the
// fanout. The trees are rotations of one permutation of the servers, so a server
// is an interior node of about one tree, and sends about as much as it receives.
type Node struct {
	ctx     context.Context
	mesh    transport.Mesh
	network *roster.Network
	onBlock func(header.Header)
	// StallTimeout is the time without a new row, in nanoseconds, that starts pull repair.
	StallTimeout atomic.Int64

	mutex  sync.Mutex
	newest *transfer
}

// transfer is a node's state for one block.
type transfer struct {
	header     header.Header
	geometry   square.Geometry
	fanout     int
	servers    []roster.NodeID // permuted by the header hash
	getHalfRow func(rowIndex int) (square.HalfRow, bool)
	decoder    *square.Decoder
	progress   chan struct{}
}

// NewNode registers the handlers on mesh. onBlock follows the verification of a whole block.
func NewNode(ctx context.Context, mesh transport.Mesh, network *roster.Network, onBlock func(header.Header)) *Node {
	n := &Node{ctx: ctx, mesh: mesh, network: network, onBlock: onBlock}
	mesh.Handle(kindRow, coded.MaxBodySize, n.handleRow)
	mesh.HandleRequest(kindHasStripe, transport.RequestOptions{MaxSize: 256}, n.newStripeHandler(func(square.HalfRow, []byte) []byte { return []byte{1} }))
	mesh.HandleRequest(kindGetStripe, transport.RequestOptions{MaxSize: 256}, n.newStripeHandler(square.HalfRow.Append))
	return n
}

func (n *Node) newTransfer(blockHeader header.Header, fanout int) *transfer {
	servers := n.network.ListNodes(roster.RoleStorage, roster.RoleRelay)
	rand.New(rand.NewChaCha8(blockHeader.Hash())).Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	return &transfer{header: blockHeader, geometry: blockHeader.Commitment.Geometry(), fanout: fanout, servers: servers, progress: make(chan struct{}, 1)}
}

func (t *transfer) getRotation(stripe int) int { return stripe * len(t.servers) / t.fanout }

// getPosition returns the breadth-first index of server in the tree of stripe.
func (t *transfer) getPosition(stripe int, server roster.NodeID) int {
	return (slices.Index(t.servers, server) - t.getRotation(stripe) + len(t.servers)) % len(t.servers)
}

// sendRow sends row to count consecutive positions of its tree.
func (n *Node) sendRow(t *transfer, row square.HalfRow, firstPosition, count int) {
	payload := coded.EncodeRows(t.header, coded.RowFlags(t.fanout), row)
	for position := firstPosition; position < min(firstPosition+count, len(t.servers)); position++ {
		n.mesh.Send(t.servers[(position+t.getRotation(row.Row%t.fanout))%len(t.servers)], kindRow, transport.PriorityLow, payload)
	}
}

// Disperse sends the header to every server, and each row to the root of its tree.
func (n *Node) Disperse(blockHeader header.Header, extended *square.Square, fanout int) {
	t := n.newTransfer(blockHeader, fanout)
	t.getHalfRow = func(rowIndex int) (square.HalfRow, bool) { return extended.HalfRow(rowIndex), true }
	n.mutex.Lock()
	n.newest = t
	n.mutex.Unlock()
	for _, server := range t.servers {
		n.mesh.Send(server, kindRow, transport.PriorityHigh, coded.EncodeRows(blockHeader, coded.RowFlags(fanout)))
	}
	for rowIndex := range t.geometry.K {
		n.sendRow(t, extended.HalfRow(rowIndex), 0, 1)
	}
}

// startTransfer returns the transfer of message's block, or nil for an older block.
func (n *Node) startTransfer(message coded.BlockMessage) (t *transfer, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.newest != nil && n.newest.header == message.Header {
		return n.newest, nil
	}
	if err := message.Header.Verify(n.network); err != nil || n.newest != nil && n.newest.header.Height > message.Header.Height {
		return nil, err
	}
	t = n.newTransfer(message.Header, max(1, int(message.Flags)))
	if t.decoder, err = square.NewDecoder(t.header.Commitment); err != nil {
		return nil, err
	}
	t.getHalfRow, n.newest = t.decoder.GetHalfRow, t
	go n.completeTransfer(t)
	return t, nil
}

func (n *Node) handleRow(_ roster.NodeID, payload []byte) error {
	message, err := coded.DecodeBlockMessage(payload)
	if err != nil {
		return err
	}
	t, err := n.startTransfer(message)
	if t == nil {
		return err
	}
	return n.addRows(t, message.Body)
}

// addRows verifies each new row, pushed or pulled, and forwards it to the children.
func (n *Node) addRows(t *transfer, body []byte) error {
	for encoded := range slices.Chunk(body, t.geometry.EncodedHalfRowSize()) {
		row, err := square.DecodeHalfRow(t.geometry, encoded)
		if err != nil {
			return err
		}
		if t.decoder.HasHalfRow(row.Row) {
			continue
		}
		if err := t.decoder.AddHalfRow(row); err != nil {
			return err
		}
		n.sendRow(t, row, t.getPosition(row.Row%t.fanout, n.mesh.Self())*t.fanout+1, t.fanout)
		select {
		case t.progress <- struct{}{}:
		default:
		}
	}
	return nil
}
