package storagetest

import (
	"context"
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/baltra/dasnet/internal/base/parallel"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/crypto/bls"
	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/headersync"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/store/shardstore"
	"github.com/baltra/dasnet/internal/transport"
)

// History is a long series of certified blocks. All have the same bytes, so its servers need one shard file each.
type History struct {
	Square *square.Square
	// Records are in ascending order of height, and have both certificates of random signers.
	Records []ledger.Record
	// LowestHeight makes the servers fail each request for an inventory that starts below it.
	LowestHeight atomic.Uint64
	// AlterShard, if set, may modify each reply of a server with a shard.
	AlterShard func(server roster.NodeID, shard []byte)

	summaries []ledger.Summary
	indices   map[header.Hash]int
}

// ListHeights returns the heights from first to last.
func ListHeights(first, last uint64) (heights []uint64) {
	for height := first; height <= last; height++ {
		heights = append(heights, height)
	}
	return heights
}

// NewHistory signs and certifies extended at the ascending heights.
func (c *Cluster) NewHistory(extended *square.Square, heights []uint64) *History {
	records, shardRoots := make([]ledger.Record, len(heights)), extended.RootList().ShardRoots()
	parallel.RunTasks(len(heights), func(index int) {
		block, random := c.SignSquare(heights[index], extended), rand.New(rand.NewPCG(heights[index], 0))
		storageSigners := drawSigners(random, c.Storage, c.Network.Quorum())
		records[index] = ledger.Record{
			Header: block.Header, ShardRoots: &shardRoots, Certificate: c.signCertificate(block.Hash, storageSigners, nil),
			JointCertificate: c.signCertificate(block.Hash, storageSigners, drawSigners(random, c.Relays, c.Network.RelayQuorum())),
		}
	})
	return NewHistoryOfRecords(extended, records)
}

// NewHistoryOfRecords returns the History of records of extended.
func NewHistoryOfRecords(extended *square.Square, records []ledger.Record) *History {
	h := &History{Square: extended, Records: records, indices: map[header.Hash]int{}}
	for index, record := range records {
		h.summaries = append(h.summaries, record.Summarize())
		h.indices[h.summaries[index].Hash] = index
	}
	return h
}

func drawSigners(random *rand.Rand, nodes []roster.NodeID, count int) wire.Bitmap {
	return wire.NewBitmap(len(nodes), random.Perm(len(nodes))[:count])
}

// signCertificate signs once, with the sum of the signers' private keys.
func (c *Cluster) signCertificate(hash header.Hash, storageSigners, relaySigners wire.Bitmap) header.Certificate {
	const certificateVersion = 4
	var sum fr.Element
	for node, key := range c.Keys {
		if node.Role == roster.RoleStorage && storageSigners.Has(node.Index) || node.Role == roster.RoleRelay && relaySigners.Has(node.Index) {
			sum.Add(&sum, new(fr.Element).SetBytes(key.BLS.Bytes()))
		}
	}
	key, err := bls.DecodePrivateKey(sum.Marshal())
	c.RequireNoError(err)
	vote := header.SignVote(&roster.PrivateKey{BLS: key}, hash)
	return slices.Concat([]byte{certificateVersion}, vote[:], []byte(storageSigners), []byte(relaySigners))
}

// StartHistoryServers starts each node as a server that has the records of history and, if it is a storage node,
// its custody shards. It forwards new blocks, but neither votes nor sends requests for history.
func (c *Cluster) StartHistoryServers(history *History, nodes ...roster.NodeID) {
	c.t.Helper()
	head := history.Records[len(history.Records)-1]
	for _, node := range nodes {
		c.StartCustomNode(node, func(runtime *service.Runtime) []func(context.Context) error {
			shards, err := shardstore.Open(c.GetPath(node, storage.ShardDirectoryName), shardstore.Options{})
			c.RequireNoError(err)
			if node.Role == roster.RoleStorage {
				c.RequireNoError(shards.PutSquare(head.Header, history.Square, custody.GetStorageShards(len(c.Storage), node.Index)))
			}
			runtime.Mesh = historyMesh{runtime.Mesh.(service.ManagedMesh), history}
			replica, err := dispersal.NewReplica(runtime, shards, dispersal.Events{})
			c.RequireNoError(err)
			_, _, err = replica.Ledger().Merge(head, nil)
			c.RequireNoError(err)
			if node.Role == roster.RoleRelay {
				c.lastRelay = replica
			}
			return []func(context.Context) error{func(ctx context.Context) error {
				<-ctx.Done()
				return replica.Close()
			}}
		})
	}
}

// historyMesh answers anti-entropy from a History, and redirects each read of its blocks to the highest one.
type historyMesh struct {
	service.ManagedMesh
	history *History
}

func (m historyMesh) HandleRequest(kind transport.Kind, options transport.RequestOptions, handler transport.RequestHandler) {
	h := m.history
	m.ManagedMesh.HandleRequest(kind, options, func(ctx context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
		switch kind {
		case dispersalproto.KindGetInventory:
			return h.serveInventory(payload)
		case dispersalproto.KindGetRecords:
			return h.serveRecords(payload)
		case retrieval.KindGetHeldShards, retrieval.KindReadRootList, retrieval.KindReadShard:
			return h.serveRead(m.Self(), kind, payload, func() ([]byte, error) { return handler(ctx, from, payload) })
		}
		return handler(ctx, from, payload)
	})
}

func (h *History) serveRead(server roster.NodeID, kind transport.Kind, payload []byte, read func() ([]byte, error)) ([]byte, error) {
	_, found := h.indices[header.Hash(payload[1:])]
	if found {
		copy(payload[1:], h.summaries[len(h.summaries)-1].Hash[:])
	}
	reply, err := read()
	if found && kind == retrieval.KindReadShard && len(reply) > 0 && h.AlterShard != nil {
		h.AlterShard(server, reply)
	}
	return reply, err
}

func (h *History) serveInventory(payload []byte) ([]byte, error) {
	heights, err := dispersalproto.DecodeHeightRange(payload)
	head := h.summaries[len(h.summaries)-1].Height
	if heights == (dispersalproto.HeightRange{}) || heights == headersync.CatchUpTip {
		heights = dispersalproto.HeightRange{First: head - min(head, headersync.TipHeightCount), Last: head}
	}
	if heights.First < h.LowestHeight.Load() {
		return nil, transport.ErrBusy
	}
	first := sort.Search(len(h.summaries), func(index int) bool { return h.summaries[index].Height >= heights.First })
	end := sort.Search(len(h.summaries), func(index int) bool { return h.summaries[index].Height > heights.Last })
	inventory := dispersalproto.Inventory{Head: head, Summaries: h.summaries[first:end]}
	if first > 0 {
		inventory.PreviousHeight = h.summaries[first-1].Height
	}
	return inventory.Encode(), err
}

func (h *History) serveRecords(payload []byte) ([]byte, error) {
	hashes, err := dispersalproto.DecodeHashList(payload)
	var records []ledger.Record
	for _, hash := range hashes {
		if index, found := h.indices[hash]; found {
			records = append(records, h.Records[index])
		}
	}
	return wire.AppendList(nil, records, ledger.Record.Append), err
}

// FindHeight asks only node for the certified header at height.
func (c *Cluster) FindHeight(ctx context.Context, node roster.NodeID, height uint64) (retrieval.Entry, error) {
	reader := c.Hub.NewReader()
	defer reader.Close()
	return retrieval.NewFetcher(reader, c.Network, retrieval.Options{Nodes: []roster.NodeID{node}}).FindByHeight(ctx, height)
}
