package relay

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

// announceFraud queues proof for every client, and leaves it to flushFraudProofs to wake their writers.
func (s *clientSet) announceFraud(rejected header.Header, proof []byte) {
	message := &lightproto.Fraud{Header: rejected, Proof: bytes.Clone(proof)}
	isOmitted := isOmittedIfRejected(rejected.Height, s.getVerifiedHead())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isOmitted {
		for c := range s.clients {
			c.outbox.discardAnnouncement(rejected)
		}
	}
	s.broadcastLazilyLocked(message)
	s.unsentProofSize += len(proof)
	s.hasFraudProofs.notify()
}

// flushFraudProofs spreads the writes, because all copies at once would fill the relay's uplink and delay its beacons.
func (s *clientSet) flushFraudProofs(ctx context.Context) error {
	const stepDuration, stepSize, maxStepCount = 50 * time.Millisecond, 3 << 20, 40
	for s.hasFraudProofs.wait(ctx) {
		s.mutex.Lock()
		clients := slices.Collect(maps.Keys(s.clients))
		groupSize := 1 + max(stepSize/max(s.unsentProofSize, 1), len(clients)/maxStepCount)
		s.unsentProofSize = 0
		s.mutex.Unlock()
		for group := range slices.Chunk(clients, groupSize) {
			for _, c := range group {
				c.outbox.pending.notify()
			}
			timing.Sleep(ctx, stepDuration)
		}
	}
	return nil
}
