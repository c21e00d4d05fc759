package circuit

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/node/relay/peers"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// maxCachedKeyCount holds the spare keys of 4,000 nodes in about 60 MiB.
	maxCachedKeyCount = 128 << 10
	// maxQueuedKeyCount bounds each queue of a preparationRouter. Each peer has an equal share.
	maxQueuedKeyCount     = 16 << 10
	decapsulationInterval = 500 * time.Millisecond
	// A new header pauses decapsulation for blockPause, which covers a block's delivery. Pauses are
	// minPauseGap apart, so that SpareKeyShare keeps its rate whatever the producer sends.
	blockPause, minPauseGap = 2 * time.Second, time.Second
)

// preparationRouter is all three hops of light nodes' spare keys. Relays decapsulate
// them while they are idle, so that a failover needs almost no public-key work.
type preparationRouter struct {
	*Config
	keys                   *onion.KeyCache
	toMiddles, fromEntries *peerQueue[onion.Preparation]
	toExits, fromMiddles   *peerQueue[onion.EncapsulatedKey]
	pause                  pauseSchedule
}

// pauseSchedule keeps background work off the core while a block needs it. It is safe for concurrent use.
type pauseSchedule struct {
	mutex  sync.Mutex
	endsAt time.Time
}

func (s *pauseSchedule) startPause() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.endsAt) >= minPauseGap {
		s.endsAt = time.Now().Add(blockPause)
	}
}

func (s *pauseSchedule) waitForEnd(ctx context.Context) {
	s.mutex.Lock()
	delay := time.Until(s.endsAt)
	s.mutex.Unlock()
	if delay > 0 {
		timing.Sleep(ctx, delay)
	}
}

func newPreparationRouter(config *Config) *preparationRouter {
	links := config.Links
	p := &preparationRouter{
		Config: config, keys: onion.NewKeyCache(links.Runtime.Network, links.Runtime.Key.Onion, maxCachedKeyCount),
		toMiddles: newPeerQueue[onion.Preparation](links), fromEntries: newPeerQueue[onion.Preparation](links),
		toExits: newPeerQueue[onion.EncapsulatedKey](links), fromMiddles: newPeerQueue[onion.EncapsulatedKey](links),
	}
	const maxSize = relayproto.MaxBatchFrameSize
	peers.HandleFrames(links, relayproto.KindMiddlePreparations, maxSize, relayproto.DecodePreparations, p.fromEntries.addElements)
	peers.HandleFrames(links, relayproto.KindExitKeys, maxSize, relayproto.DecodeKeys, p.fromMiddles.addElements)
	links.RegisterGauge("dasnet_relay_spare_keys", "Keys that await a circuit.", p.keys.Len)
	links.Runtime.Metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "dasnet_relay_unprepared_layers_total", Help: "Layers of circuit requests that needed a public-key operation, because they used no spare key.",
	}, func() float64 { return float64(p.keys.CountMisses()) }))
	return p
}

// CheckDeadlines implements rounds.Participant.
func (p *preparationRouter) CheckDeadlines(rounds.Time) (hasDeadline bool) { return false }

// QueueFrames forwards keys only in ticks, so that many share a shuffled batch.
func (p *preparationRouter) QueueFrames(s *rounds.Step) {
	if s.IsTick {
		p.toMiddles.queueShuffled(relayproto.KindMiddlePreparations, relayproto.EncodePreparations)
		p.toExits.queueShuffled(relayproto.KindExitKeys, relayproto.EncodeKeys)
	}
}

func (p *preparationRouter) run(ctx context.Context) {
	timing.RunPeriodically(ctx, decapsulationInterval, func() {
		for entryIndex, preparations := range p.fromEntries.takeElements() {
			for index := range preparations {
				p.runWork(ctx, func() { p.addPreparation(entryIndex, &preparations[index]) })
			}
		}
		for middleIndex, keys := range p.fromMiddles.takeElements() {
			for _, key := range keys {
				p.runWork(ctx, func() {
					if p.keys.AddKey(middleIndex, key) != nil {
						p.Runtime.CountDrop("preparation_invalid")
					}
				})
			}
		}
	})
}

func (p *preparationRouter) runWork(ctx context.Context, work func()) {
	p.pause.waitForEnd(ctx)
	p.SpareKeyShare.RunWork(ctx, work)
}

func (p *preparationRouter) addPreparation(entryIndex int, preparation *onion.Preparation) {
	if exitIndex, exitKey, err := p.keys.AddPreparation(entryIndex, preparation); err != nil || exitIndex == entryIndex {
		p.Runtime.CountDrop("preparation_invalid")
	} else {
		p.toExits.addElements(exitIndex, []onion.EncapsulatedKey{exitKey})
	}
}

// peerQueue holds elements from, or for, each relay.
type peerQueue[T any] struct {
	*peers.Links
	mutex   sync.Mutex
	byRelay [][]T
}

func newPeerQueue[T any](links *peers.Links) *peerQueue[T] {
	return &peerQueue[T]{Links: links, byRelay: make([][]T, links.CountRelays())}
}

func (q *peerQueue[T]) addElements(relayIndex int, elements []T) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if relayIndex >= len(q.byRelay) || len(q.byRelay[relayIndex]) >= maxQueuedKeyCount/len(q.byRelay) {
		q.Runtime.CountDrop("preparation_refused")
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
		peers.Shuffle(elements)
		for batch := range slices.Chunk(elements, relayproto.MaxBatchLength) {
			q.QueueControl(relayIndex, kind, rounds.WithNextWrite, encode(batch))
		}
	}
}
