package relay

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

// peers is what the parts of a relay share: the links to other relays, by roster index, the ledger and the spare keys.
type peers struct {
	runtime      *service.Runtime
	ledger       *ledger.Ledger
	isRetained   func(ledger.Record) bool
	preparations *preparationRouter
	rounds       *rounds
	// isHeard is set, by relay index, by each frame. The monitor clears it.
	isHeard []atomic.Bool
}

func newPeers(runtime *service.Runtime, records *ledger.Ledger, isRetained func(ledger.Record) bool) *peers {
	p := &peers{runtime: runtime, ledger: records, isRetained: isRetained, rounds: newRounds(runtime), isHeard: make([]atomic.Bool, len(runtime.Network.Relays))}
	p.preparations = newPreparationRouter(p)
	p.onLinkChange(false, p.rounds.discardFrames)
	return p
}

func getRelayID(relayIndex int) roster.NodeID {
	return roster.NodeID{Role: roster.RoleRelay, Index: relayIndex}
}

func (p *peers) relayCount() int { return len(p.runtime.Network.Relays) }

// getHead returns the highest height with a joint certificate, which is the head of light nodes too.
func (p *peers) getHead() uint64 { return p.ledger.JointHead() }

func (p *peers) isConnected(relayIndex int) bool {
	return relayIndex != p.runtime.Self.Index && p.runtime.Mesh.IsConnected(getRelayID(relayIndex))
}

// queueControl does not request a step.
func (p *peers) queueControl(relayIndex int, kind transport.Kind, isUrgent bool, payload []byte) {
	if p.isConnected(relayIndex) {
		p.rounds.queueFrame(relayIndex, frame{kind: kind, parts: [][]byte{payload}, isUrgent: isUrgent})
	}
}

// queueBulk sends payload in the next step, behind all control frames.
func (p *peers) queueBulk(relayIndex int, kind transport.Kind, payload []byte) {
	p.rounds.queueFrame(relayIndex, frame{kind: kind, parts: [][]byte{payload}, isUrgent: true, isBulk: true})
	p.rounds.requestStep()
}

// queueStatuses treats only refusals as urgent, because confirmations delay no verdict.
func (p *peers) queueStatuses(relayIndex int, kind transport.Kind, statuses []relayproto.Status) {
	isUrgent := slices.ContainsFunc(statuses, func(status relayproto.Status) bool {
		return status.State != lightproto.CircuitEstablished
	})
	for batch := range slices.Chunk(statuses, relayproto.MaxBatchLength) {
		p.queueControl(relayIndex, kind, isUrgent, relayproto.EncodeStatuses(batch))
	}
}

// onLinkChange calls handler whenever the link to a relay starts (isConnected) or ends.
func (p *peers) onLinkChange(isConnected bool, handler func(relayIndex int)) {
	p.runtime.Mesh.OnLinkChange(func(peer roster.NodeID, connected bool) {
		if peer.Role == roster.RoleRelay && connected == isConnected {
			handler(peer.Index)
		}
	})
}

func (p *peers) registerGauge(name, help string, getValue func() int) {
	p.runtime.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help},
		func() float64 { return float64(getValue()) }))
}

// handleFrames passes decoded frames of kind from relays to handler. Any other sender, or a malformed frame, closes the link.
func handleFrames[T any](p *peers, kind transport.Kind, maxSize int, decode func([]byte) (T, error), handler func(relayIndex int, decoded T)) {
	p.runtime.Mesh.Handle(kind, maxSize, func(from roster.NodeID, payload []byte) error {
		if from.Role != roster.RoleRelay {
			return fmt.Errorf("frame of kind %d from %v, expected a relay", kind, from)
		}
		decoded, err := decode(payload)
		if err != nil {
			return fmt.Errorf("decode frame of kind %d: %w", kind, err)
		}
		p.isHeard[from.Index].Store(true)
		handler(from.Index, decoded)
		return nil
	})
}

// shuffle permutes elements unpredictably.
func shuffle[T any](elements []T) {
	if len(elements) < 2 {
		return
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // crypto/rand.Read never returns an error.
	rand.New(rand.NewChaCha8(seed)).Shuffle(len(elements), func(i, j int) { elements[i], elements[j] = elements[j], elements[i] })
}
