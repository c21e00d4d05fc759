// Package retrievaltest serves the read protocol from memory for every storage
// node and relay of a generated network, with injectable faults. It uses no
// sockets and no goroutines, so it also runs in a testing/synctest bubble.
package retrievaltest

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport"
)

// Fault is the way in which a server misbehaves.
type Fault string

// The faults of SetFault.
const (
	FaultNone      Fault = ""
	FaultCrashed   Fault = "crashed"    // refuses connections
	FaultPaused    Fault = "paused"     // answers nothing
	FaultStalled   Fault = "stalled"    // claims shards and never sends them
	FaultCorrupt   Fault = "corrupt"    // flips the last bit of every reply
	FaultBusy      Fault = "busy"       // answers transport.ErrBusy
	FaultEmptyDisk Fault = "empty-disk" // holds nothing and has not caught up
	FaultOldDisk   Fault = "old-disk"   // answers as if caught up, but lacks the header given to SetLostHeader
)

// Cluster implements transport.Requester. It is safe for concurrent use.
type Cluster struct {
	Network *roster.Network
	Keys    map[roster.NodeID]*roster.PrivateKey
	// Approvals belong in each commitment of Network.
	Approvals []epoch.Approval
	// Storage lists the storage nodes. Servers lists them and then the relays,
	// which know headers but hold no shards.
	Storage, Servers []roster.NodeID
	// ReplyBytes counts the bytes of all replies.
	ReplyBytes atomic.Int64
	// RequestCount counts all requests.
	RequestCount atomic.Int64
	// Downlink, if set before the first request, limits the bytes of all replies together.
	Downlink *rate.Limiter

	t      testing.TB
	meshes map[roster.NodeID]handlerMesh

	mutex       sync.Mutex
	faults      map[roster.NodeID]Fault
	entries     []retrieval.Entry
	squares     map[header.Hash]*square.Square
	bounds      retrieval.Bounds
	lostHeader  header.Header
	epochStatus retrieval.EpochStatus
}

// handlerMesh collects the handlers that retrieval.Serve registers.
type handlerMesh struct {
	transport.Mesh
	handlers map[transport.Kind]transport.RequestHandler
}

func (m handlerMesh) HandleRequest(kind transport.Kind, options transport.RequestOptions, handler transport.RequestHandler) {
	m.handlers[kind] = func(ctx context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
		if options.Wait != nil {
			if options.Wait(ctx, payload); ctx.Err() != nil {
				return nil, ctx.Err()
			}
		}
		return handler(ctx, from, payload)
	}
}

// NewCluster returns a Cluster without blocks or faults.
func NewCluster(t testing.TB, storageCount int) *Cluster {
	network, keys := rostertest.NewNetwork(t, storageCount, roster.MinRelayCount)
	return newCluster(t, network, keys)
}

func newCluster(t testing.TB, network *roster.Network, keys map[roster.NodeID]*roster.PrivateKey) *Cluster {
	c := &Cluster{
		Network: network, Keys: keys, t: t,
		Storage: network.ListNodes(roster.RoleStorage), Servers: network.ListNodes(roster.RoleStorage, roster.RoleRelay),
		meshes: map[roster.NodeID]handlerMesh{}, faults: map[roster.NodeID]Fault{}, squares: map[header.Hash]*square.Square{},
	}
	for _, node := range c.Servers {
		c.meshes[node] = handlerMesh{handlers: map[transport.Kind]transport.RequestHandler{}}
		retrieval.Serve(c.meshes[node], source{c, node})
		retrieval.ServeEpochStatus(c.meshes[node], source{c, node}.getEpochStatus)
	}
	return c
}

// NewFetcher returns a Fetcher that has not yet observed any server.
func (c *Cluster) NewFetcher() *retrieval.Fetcher {
	return retrieval.NewFetcher(c, c.Network, retrieval.Options{})
}

// NewChainFetcher is NewFetcher for a network whose root epoch is that of c.
func (c *Cluster) NewChainFetcher() *retrieval.ChainFetcher { return NewChainFetcher(c.Network, c) }

// NewChainFetcher returns a ChainFetcher that knows root, and sends the requests of every epoch to requester.
func NewChainFetcher(root *roster.Network, requester transport.Requester) *retrieval.ChainFetcher {
	return retrieval.NewChainFetcher(retrieval.ChainConfig{
		Chain: epoch.NewTracker(root), GetRequester: func(*roster.Network) transport.Requester { return requester },
		FetchLinks: func(_ context.Context, known *epoch.Chain) (*epoch.Chain, error) { return known, nil },
	})
}

// UpdateEpochStatus changes what the servers report about other epochs.
func (c *Cluster) UpdateEpochStatus(update func(status *retrieval.EpochStatus)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(&c.epochStatus)
}

// GenerateData returns length pseudo-random bytes that seed determines.
func GenerateData(seed byte, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// ExtendData returns the square of data.
func (c *Cluster) ExtendData(data []byte) *square.Square {
	extended, err := square.Extend(data)
	if err != nil {
		c.t.Fatal(err)
	}
	return extended
}

// AddBlock stores data as a certified block.
func (c *Cluster) AddBlock(height uint64, data []byte) header.Header {
	signed := c.AddUncertifiedSquare(height, c.ExtendData(data))
	c.CertifyHeader(signed)
	return signed
}

// AddUncertifiedSquare signs and stores extended without a certificate.
func (c *Cluster) AddUncertifiedSquare(height uint64, extended *square.Square) header.Header {
	signed := header.Sign(c.Network, c.Keys[roster.NodeID{Role: roster.RoleProducer}], height, extended.Commitment())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = append(c.entries, retrieval.Entry{Header: signed})
	c.squares[signed.Hash()] = extended
	return signed
}

// CertifyHeader stores signed with a certificate, and returns the certificate.
func (c *Cluster) CertifyHeader(signed header.Header) header.Certificate {
	certificate := headertest.Certify(c.t, c.Network, c.Keys, signed.Hash())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = slices.DeleteFunc(c.entries, func(entry retrieval.Entry) bool { return entry.Header == signed })
	c.entries = append(c.entries, retrieval.Entry{Header: signed, Certificate: certificate})
	c.bounds.Head = max(c.bounds.Head, signed.Height)
	return certificate
}

// PruneThrough ends the retention period of all heights up to height.
func (c *Cluster) PruneThrough(height uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = slices.DeleteFunc(c.entries, func(entry retrieval.Entry) bool { return entry.Header.Height <= height })
	c.bounds.PrunedHeight = height
}

// RestoreBackup returns every server to the time at which head was the highest height.
func (c *Cluster) RestoreBackup(head uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = slices.DeleteFunc(c.entries, func(entry retrieval.Entry) bool { return entry.Header.Height > head })
	c.bounds = retrieval.Bounds{PrunedHeight: min(c.bounds.PrunedHeight, head), Head: head}
}

// SetLostHeader selects the header that servers with FaultOldDisk do not know.
func (c *Cluster) SetLostHeader(lost header.Header) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lostHeader = lost
}

// SetFault replaces the fault of each of nodes.
func (c *Cluster) SetFault(fault Fault, nodes ...roster.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range nodes {
		c.faults[node] = fault
	}
}

// GetFault returns the current fault of node.
func (c *Cluster) GetFault(node roster.NodeID) Fault {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.faults[node]
}

// Request implements transport.Requester.
func (c *Cluster) Request(ctx context.Context, to roster.NodeID, kind transport.Kind, payload []byte, maxReplySize int) ([]byte, error) {
	c.RequestCount.Add(1)
	fault := c.GetFault(to)
	switch {
	case fault == FaultCrashed:
		return nil, transport.ErrNotConnected
	case fault == FaultBusy:
		return nil, transport.ErrBusy
	case fault == FaultPaused, fault == FaultStalled && (kind == retrieval.KindReadShard || kind == retrieval.KindReadCells):
		<-ctx.Done()
		return nil, ctx.Err()
	}
	reply, err := c.meshes[to].handlers[kind](ctx, roster.NodeID{}, payload)
	if len(reply) > maxReplySize {
		c.t.Errorf("reply of kind %d has %d bytes, maxReplySize is %d", kind, len(reply), maxReplySize)
	}
	if fault == FaultCorrupt && len(reply) > 0 {
		reply[len(reply)-1] ^= 1
	}
	c.ReplyBytes.Add(int64(len(reply)))
	if c.Downlink != nil && err == nil {
		err = c.transferReply(ctx, reply)
	}
	return reply, err
}

// transferReply reports progress in units of the burst size of Downlink, as a link does per record.
func (c *Cluster) transferReply(ctx context.Context, reply []byte) error {
	const packetSize = 4 << 10
	for record := range slices.Chunk(reply, c.Downlink.Burst()) {
		for packet := range slices.Chunk(record, packetSize) {
			if !timing.Sleep(ctx, c.Downlink.ReserveN(time.Now(), len(packet)).Delay()) {
				return ctx.Err()
			}
		}
		transport.GetReplyProgress(ctx)(len(record))
	}
	return nil
}
