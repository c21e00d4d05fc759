package relay

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/base/bufferpool"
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
	preparations *preparationRouter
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

// send defers a frame that is not urgent to the link's next one, which is at the latest a heartbeat.
func (p *peers) send(relayIndex int, kind transport.Kind, isUrgent bool, parts ...[]byte) {
	priority := transport.PriorityDeferred
	if isUrgent {
		priority = transport.PriorityHigh
	}
	p.sendWithPriority(relayIndex, kind, priority, parts...)
}

func (p *peers) sendWithPriority(relayIndex int, kind transport.Kind, priority transport.Priority, parts ...[]byte) {
	if !p.runtime.Mesh.Send(getRelayID(relayIndex), kind, priority, parts...) {
		p.runtime.CountDrop("relay_link_unavailable")
	}
}

// sendStatuses reports whether it sent a refusal. Confirmations delay no verdict, so they are not urgent.
func (p *peers) sendStatuses(relayIndex int, kind transport.Kind, statuses []relayproto.Status) (isUrgent bool) {
	isUrgent = slices.ContainsFunc(statuses, func(status relayproto.Status) bool {
		return status.State != lightproto.CircuitEstablished
	})
	for batch := range slices.Chunk(statuses, relayproto.MaxBatchLength) {
		p.send(relayIndex, kind, isUrgent, relayproto.EncodeStatuses(batch))
	}
	return isUrgent
}

// sendReplyFrame sends frame after fill has appended at most replyCount entries to it.
// Its low priority lets votes, heartbeats and requests overtake it.
func (p *peers) sendReplyFrame(
	relayIndex int, kind transport.Kind, frame relayproto.Replies, replyCount int, fill func(*relayproto.Replies),
) {
	buffer := bufferpool.Get(frame.GetCapacity(replyCount))
	defer buffer.Release()
	frame.Entries = buffer.Bytes[:0]
	fill(&frame)
	p.sendWithPriority(relayIndex, kind, transport.PriorityLowCopied, frame.Encode()...)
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
func handleFrames[T any](p *peers, kind transport.Kind, maxSize int, decode func([]byte) (T, error), handler func(relayIndex int, frame T)) {
	p.runtime.Mesh.Handle(kind, maxSize, func(from roster.NodeID, payload []byte) error {
		if from.Role != roster.RoleRelay {
			return fmt.Errorf("frame of kind %d from %v, expected a relay", kind, from)
		}
		frame, err := decode(payload)
		if err != nil {
			return fmt.Errorf("decode frame of kind %d: %w", kind, err)
		}
		handler(from.Index, frame)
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
