// Package peers gives the parts of a relay their links to the other relays, by roster index.
package peers

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

// Links is safe for concurrent use. Handlers must be registered before the mesh starts.
type Links struct {
	Runtime *service.Runtime
	Ledger  *ledger.Ledger
	Rounds  *rounds.Scheduler

	isHeard []atomic.Bool // By relay index.
}

// NewLinks returns the links of runtime.Mesh, on which scheduler writes.
func NewLinks(runtime *service.Runtime, records *ledger.Ledger, scheduler *rounds.Scheduler) *Links {
	l := &Links{Runtime: runtime, Ledger: records, Rounds: scheduler, isHeard: make([]atomic.Bool, len(runtime.Network.Relays))}
	l.OnLinkEnd(scheduler.DiscardFrames)
	return l
}

// CountRelays includes this relay.
func (l *Links) CountRelays() int { return len(l.Runtime.Network.Relays) }

// GetHead returns the highest height with a joint certificate, which is the head of light nodes too.
func (l *Links) GetHead() uint64 { return l.Ledger.JointHead() }

// GetTip returns the height that precedes the next block. That is the head, except before an epoch's first block.
func (l *Links) GetTip() uint64 { return max(l.GetHead()+1, l.Runtime.Network.FirstHeight) - 1 }

// IsConnected is false for this relay itself.
func (l *Links) IsConnected(relayIndex int) bool {
	return relayIndex != l.Runtime.Self.Index && l.Runtime.Mesh.IsConnected(rounds.GetRelayID(relayIndex))
}

// ConsumeActivity reports whether a relay has sent a frame since the previous call.
func (l *Links) ConsumeActivity(relayIndex int) bool { return l.isHeard[relayIndex].Swap(false) }

// QueueControl drops payload if the link is down. It does not request a step.
func (l *Links) QueueControl(relayIndex int, kind transport.Kind, urgency rounds.Urgency, payload []byte) {
	if l.IsConnected(relayIndex) {
		l.Rounds.QueueFrame(relayIndex, rounds.Frame{Kind: kind, Parts: [][]byte{payload}, Urgency: urgency})
	}
}

// QueueBulk sends payload in the next step, behind all control frames.
func (l *Links) QueueBulk(relayIndex int, kind transport.Kind, payload []byte) {
	l.Rounds.QueueFrame(relayIndex, rounds.Frame{Kind: kind, Parts: [][]byte{payload}, Urgency: rounds.WithNextStep, IsBulk: true})
	l.Rounds.RequestStep()
}

// OnLinkStart calls handler before the first frame of each link to a relay.
func (l *Links) OnLinkStart(handler func(relayIndex int)) { l.onLinkChange(true, handler) }

// OnLinkEnd calls handler after the last frame of each link to a relay.
func (l *Links) OnLinkEnd(handler func(relayIndex int)) { l.onLinkChange(false, handler) }

func (l *Links) onLinkChange(isConnected bool, handler func(relayIndex int)) {
	l.Runtime.Mesh.OnLinkChange(func(peer roster.NodeID, connected bool) {
		if peer.Role == roster.RoleRelay && connected == isConnected {
			handler(peer.Index)
		}
	})
}

// RegisterGauge adds a metric.
func (l *Links) RegisterGauge(name, help string, getValue func() int) {
	l.Runtime.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help},
		func() float64 { return float64(getValue()) }))
}

// HandleFrames passes decoded frames of kind from relays to handler. Any other sender, or a malformed frame, closes the link.
func HandleFrames[T any](l *Links, kind transport.Kind, maxSize int, decode func([]byte) (T, error), handler func(relayIndex int, decoded T)) {
	l.Runtime.Mesh.Handle(kind, maxSize, func(from roster.NodeID, payload []byte) error {
		if from.Role != roster.RoleRelay {
			return fmt.Errorf("frame of kind %d from %v, expected a relay", kind, from)
		}
		decoded, err := decode(payload)
		if err != nil {
			return fmt.Errorf("decode frame of kind %d: %w", kind, err)
		}
		l.isHeard[from.Index].Store(true)
		handler(from.Index, decoded)
		return nil
	})
}

// Shuffle permutes the elements of a batch unpredictably.
func Shuffle[T any](elements []T) {
	if len(elements) < 2 {
		return
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // crypto/rand.Read never returns an error.
	rand.New(rand.NewChaCha8(seed)).Shuffle(len(elements), func(i, j int) { elements[i], elements[j] = elements[j], elements[i] })
}
