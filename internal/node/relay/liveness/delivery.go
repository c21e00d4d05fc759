package liveness

import (
	"time"

	"github.com/baltra/dasnet/internal/node/relay/rounds"
)

// These delays start when this relay has delivered a block. Its peers have delivered it too by deliveryMargin.
// It sends them a heartbeat after deliveryHeartbeatDelay, and probes those not heard since deliveryMargin after deliveryProbeDelay.
const deliveryMargin, deliveryHeartbeatDelay, deliveryProbeDelay = 250 * time.Millisecond, 550 * time.Millisecond, time.Second

// deliveryCheck finds a peer that fails between its last frame for a block and the delivery to its subscribers.
// That peer misses no deadline until the next block. The zero value means that no check is pending.
type deliveryCheck struct {
	deliveredAt       rounds.Time
	hasSentHeartbeats bool
}

// RecordDelivery starts the check that follows a block, and cancels that of the previous one.
func (m *Monitor) RecordDelivery() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.delivery = deliveryCheck{deliveredAt: m.now}
	m.links.Rounds.WakeUp()
}

// checkDelivery costs one write per peer, so it ends without slack. A relay that half of the others have not reached probes none.
func (m *Monitor) checkDelivery(quorumHeardAt rounds.Time) (hasDeadline bool) {
	check := &m.delivery
	elapsed, cutoff := m.now-check.deliveredAt, check.deliveredAt+deliveryMargin
	switch {
	case check.deliveredAt == 0 || m.GetStretch() > 1:
		*check = deliveryCheck{}
	case !check.hasSentHeartbeats && elapsed >= deliveryHeartbeatDelay:
		check.hasSentHeartbeats = true
		for index := range m.relays {
			if m.IsPeerUp(index) {
				m.links.Rounds.RequestWrite(index)
			}
		}
	case elapsed >= deliveryProbeDelay:
		*check = deliveryCheck{}
		for index := range m.relays {
			if m.IsPeerUp(index) && m.relays[index].heardAt < cutoff && quorumHeardAt >= cutoff {
				m.startProbe(index)
			}
		}
	}
	return check.deliveredAt != 0
}
