package relay

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

const (
	// minRenewalInterval is the least time after which a write carries beacons again.
	minRenewalInterval = time.Second
	// Another relay's beacon costs the client a signature check, so it must be ageTolerance fresher than the one that it replaces.
	ageTolerance = 2 * time.Second
	// Beacons are renewed by the time that they are renewalAge old, which leaves time for the delivery.
	renewalAge = lightproto.MaxBeaconAge - 2*time.Second
	// Heartbeats leave at multiples of heartbeatGranularity, so that one wake-up sends those of many connections.
	heartbeatGranularity = 200 * time.Millisecond
)

// auditFeed selects the beacons for one client. Only the client's writer uses it, apart from requestAudit.
type auditFeed struct {
	table     *beaconTable
	requested atomic.Pointer[lightproto.Audit]

	audit              *lightproto.Audit
	answeredAt, sentAt time.Time
	sentAge            time.Duration // Of the oldest beacon of sent.
	sent               []*storedBeacon
}

func (f *auditFeed) requestAudit(audit *lightproto.Audit) error {
	if len(audit.Witnesses) > 0 && slices.Max(audit.Witnesses) >= f.table.relayCount() {
		return fmt.Errorf("witness %d out of range [0, %d)", slices.Max(audit.Witnesses), f.table.relayCount())
	}
	f.requested.Store(audit)
	return nil
}

// takeBeacons returns nil if no beacons are due.
func (f *auditFeed) takeBeacons() *lightproto.Beacons {
	now := time.Now()
	audit := f.requested.Swap(nil)
	if audit != nil {
		f.audit, f.answeredAt = audit, now
	} else if now.Sub(f.sentAt) < minRenewalInterval {
		return nil
	}
	if f.sentAt = now; f.audit == nil {
		return &lightproto.Beacons{}
	}
	selection := beaconSelection{clientTime: f.estimateClientTime(now), previous: f.sent, needsSignatures: audit != nil}
	selection.newest, selection.unverifiedHeights = f.table.getBeacons()
	f.sent = selection.selectBeacons(f.audit.Witnesses)
	message := &lightproto.Beacons{Renewals: make([]lightproto.Renewal, 0, len(f.sent))}
	if f.sentAge = selection.getMaxAge(f.sent); f.sent == nil {
		f.sentAge = renewalAge
	}
	for _, stored := range f.sent {
		if selection.canRenew(stored) {
			message.Renewals = append(message.Renewals, lightproto.Renewal{RelayIndex: stored.RelayIndex, Token: stored.Token})
		} else {
			message.Beacons = append(message.Beacons, stored.Beacon)
		}
	}
	return message
}

// computeHeartbeatDelay returns the time from the last beacons until the next ones need a write of their own.
func (f *auditFeed) computeHeartbeatDelay(maxDelay time.Duration) time.Duration {
	delay := min(max(renewalAge-f.sentAge, minRenewalInterval+heartbeatGranularity), maxDelay)
	return timing.AlignDelay(time.Now(), delay, heartbeatGranularity)
}

// estimateClientTime returns the relay's own time, unless the audit's differs by more than its delivery can have taken.
func (f *auditFeed) estimateClientTime(now time.Time) time.Time {
	const maxAuditDelay = 5 * time.Second
	clientTime, relayTime := f.audit.Time.Add(now.Sub(f.answeredAt)), f.table.runtime.Now()
	if delay := relayTime.Sub(clientTime); delay > 0 && delay < maxAuditDelay {
		return relayTime
	}
	return clientTime
}
