package voting

import (
	"sync"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/service"
)

// collector aggregates the votes that reach this node.
type collector struct {
	runtime       *service.Runtime
	onCertificate func(header.Header, header.Certificate)

	lock        sync.Mutex
	collections map[header.Hash]*collection
}

// collection has its own lock, so that one header's pairings delay no other header.
type collection struct {
	height uint64

	lock         sync.Mutex
	aggregator   *header.Aggregator // nil once a certificate has witnessCount signers
	witnessCount int
}

func newCollector(runtime *service.Runtime, onCertificate func(header.Header, header.Certificate)) *collector {
	return &collector{runtime: runtime, onCertificate: onCertificate, collections: make(map[header.Hash]*collection)}
}

func (c *collector) addVote(storageIndex int, blockHeader header.Header, vote header.Vote) {
	certificate, err := c.getCollection(blockHeader).addVote(storageIndex, vote)
	if err != nil {
		c.runtime.CountDrop("invalid_vote")
	}
	if certificate != nil {
		c.onCertificate(blockHeader, certificate)
	}
}

func (c *collector) getCollection(blockHeader header.Header) *collection {
	hash := blockHeader.Hash()
	c.lock.Lock()
	defer c.lock.Unlock()
	if c.collections[hash] == nil {
		if evictLowestHeight(c.collections, func(entry *collection) uint64 { return entry.height }) {
			c.runtime.CountDrop("vote_collection_evicted")
		}
		c.collections[hash] = &collection{height: blockHeader.Height, aggregator: header.NewAggregator(c.runtime.Network, hash), witnessCount: c.runtime.Network.StorageWitnessCount()}
	}
	return c.collections[hash]
}

func (c *collector) removeCollection(hash header.Hash) {
	c.lock.Lock()
	defer c.lock.Unlock()
	delete(c.collections, hash)
}

// addVote returns a certificate at a quorum of the votes, and another one when the voters are a witness quorum.
func (c *collection) addVote(storageIndex int, vote header.Vote) (header.Certificate, error) {
	c.lock.Lock()
	defer c.lock.Unlock()
	if c.aggregator == nil {
		return nil, nil
	}
	certificate, err := c.aggregator.Add(storageIndex, vote)
	if certificate != nil && c.aggregator.Count() >= c.witnessCount {
		c.aggregator = nil
	} else if certificate != nil {
		c.aggregator.RaiseQuorum(c.witnessCount)
	}
	return certificate, err
}
