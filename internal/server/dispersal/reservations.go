package dispersal

import (
	"math"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/peerset"
	"github.com/baltra/dasnet/internal/server/reservation"
	"github.com/baltra/dasnet/internal/transport"
)

func (r *Replica) serveReservations(mesh transport.Mesh) {
	r.reservations = reservation.Serve(mesh, reservation.Config{
		Network: r.runtime.Network, Role: r.runtime.Self.Role, DataDirectory: r.runtime.DataDirectory, Logger: r.runtime.Logger,
		IsCurrent: r.isCurrent, OnWriteFailure: r.events.OnReservationFailure,
		ListHashes: func(height uint64) (hashes []header.Hash) {
			for _, summary := range r.ledger.ListSummaries(height, height, math.MaxInt) {
				hashes = append(hashes, summary.Hash)
			}
			return hashes
		},
	})
	// The producer continues above every reservation, even if no server has a header near it.
	r.admission.getReservedHeight = r.reservations.GetHighestHeight
	linkUp := make(chan struct{}, 1)
	mesh.OnLinkChange(func(peer roster.NodeID, connected bool) {
		if connected && peer == peerset.Producer {
			timing.SendSignal(linkUp)
		}
	})
	r.startTask(func() { r.copyProducerReservations(linkUp) })
}

// RetryFailedReservation repeats the write that Events.OnReservationFailure last reported.
func (r *Replica) RetryFailedReservation() error { return r.reservations.RetryFailedWrite() }

// copyProducerReservations fetches, after each signal, the keys that the producer got while it or this server ran an earlier release.
func (r *Replica) copyProducerReservations(linkUp chan struct{}) {
	for timing.WaitForSignal(r.ctx, linkUp) {
		if r.reservations.CopyRecords(r.ctx, peerset.Producer, false) != nil && r.runtime.Mesh.IsConnected(peerset.Producer) {
			timing.SendSignal(linkUp)
		}
		timing.Sleep(r.ctx, tipInterval)
	}
}

// copyReservations reports whether this server has the reservations of peer, whose tip reported isCurrent.
func (c *catchUp) copyReservations(peer roster.NodeID, isCurrent bool) bool {
	return c.hasAnswered(peer) && !isCurrent || c.replica.reservations.CopyRecords(c.ctx, peer, isCurrent) == nil
}
