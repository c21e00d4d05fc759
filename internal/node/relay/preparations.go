package relay

import (
	"runtime"
	"slices"
	"sync"

	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// maxCachedKeyCount holds the spare keys of 4,000 nodes in about 60 MiB.
	maxCachedKeyCount = 128 << 10
	// maxQueuedKeyCount bounds each queue of a preparationRouter. Each peer has an equal share.
	maxQueuedKeyCount = 16 << 10
)

// preparationRouter is all three hops of light nodes' spare keys. Relays decapsulate
// them while they are idle, so that a failover needs almost no public-key work.
type preparationRouter struct {
	*peers
	keys                   *onion.KeyCache
	toMiddles, fromEntries *peerQueue[onion.Preparation]
	toExits, fromMiddles   *peerQueue[onion.EncapsulatedKey]
}

func newPreparationRouter(links *peers) *preparationRouter {
	p := &preparationRouter{
		peers: links, keys: onion.NewKeyCache(links.runtime.Network, links.runtime.Key.Onion, maxCachedKeyCount),
		toMiddles: newPeerQueue[onion.Preparation](links), fromEntries: newPeerQueue[onion.Preparation](links),
		toExits: newPeerQueue[onion.EncapsulatedKey](links), fromMiddles: newPeerQueue[onion.EncapsulatedKey](links),
	}
	const maxSize = relayproto.MaxBatchFrameSize
	handleFrames(links, relayproto.KindMiddlePreparations, maxSize, relayproto.DecodePreparations, p.fromEntries.addElements)
	handleFrames(links, relayproto.KindExitKeys, maxSize, relayproto.DecodeKeys, p.fromMiddles.addElements)
	links.registerGauge("dasnet_relay_spare_keys", "Keys that await a circuit.", p.keys.Len)
	return p
}

func (p *preparationRouter) checkDeadlines(roundTime) (hasDeadline bool) { return false }

// queueFrames forwards keys only in ticks, so that many share a shuffled batch.
func (p *preparationRouter) queueFrames(s *step) {
	if s.isTick {
		p.toMiddles.queueShuffled(relayproto.KindMiddlePreparations, relayproto.EncodePreparations)
		p.toExits.queueShuffled(relayproto.KindExitKeys, relayproto.EncodeKeys)
	}
}

// decapsulateKeys yields after each key, because no verdict waits for it.
func (p *preparationRouter) decapsulateKeys() {
	for entryIndex, preparations := range p.fromEntries.takeElements() {
		for _, preparation := range preparations {
			exitIndex, exitKey, err := p.keys.AddPreparation(entryIndex, &preparation)
			if err != nil || exitIndex == entryIndex {
				p.runtime.CountDrop("preparation_invalid")
			} else {
				p.toExits.addElements(exitIndex, []onion.EncapsulatedKey{exitKey})
			}
			runtime.Gosched()
		}
	}
	for middleIndex, keys := range p.fromMiddles.takeElements() {
		for _, key := range keys {
			if p.keys.AddKey(middleIndex, key) != nil {
				p.runtime.CountDrop("preparation_invalid")
			}
			runtime.Gosched()
		}
	}
}

// peerQueue holds elements from, or for, each relay.
type peerQueue[T any] struct {
	*peers
	mutex   sync.Mutex
	byRelay [][]T
}

func newPeerQueue[T any](links *peers) *peerQueue[T] {
	return &peerQueue[T]{peers: links, byRelay: make([][]T, links.relayCount())}
}

func (q *peerQueue[T]) addElements(relayIndex int, elements []T) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if relayIndex >= len(q.byRelay) || len(q.byRelay[relayIndex]) >= maxQueuedKeyCount/len(q.byRelay) {
		q.runtime.CountDrop("preparation_refused")
		return
	}
	q.byRelay[relayIndex] = append(q.byRelay[relayIndex], elements...)
}

func (q *peerQueue[T]) takeElements() [][]T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := q.byRelay
	q.byRelay = make([][]T, len(taken))
	return taken
}

func (q *peerQueue[T]) queueShuffled(kind transport.Kind, encode func([]T) []byte) {
	for relayIndex, elements := range q.takeElements() {
		shuffle(elements)
		for batch := range slices.Chunk(elements, relayproto.MaxBatchLength) {
			q.queueControl(relayIndex, kind, false, encode(batch))
		}
	}
}
