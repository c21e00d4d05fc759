package download

import "time"

const (
	// repairHopCount counts the stall report, the assignment and the forwarding.
	// The stall timeout is at least the duration of one hop.
	repairHopCount = 3
	// maxRepairWait bounds how long pulls defer to the producer's repair.
	maxRepairWait = time.Second
	// After a stall, pushed rows count as arriving until a gap of 1/pushGapDivisor of the stall timeout.
	pushGapDivisor = 4

	unavailableRoundCount = 3
	// UnavailableDelay without data, and unavailableRoundCount pull rounds, make a block unavailable.
	UnavailableDelay = 1500 * time.Millisecond
	// lostBlockTimeout replaces the stall timeout between those rounds if the block is probably lost.
	lostBlockTimeout = 100 * time.Millisecond

	// The interval between pull rounds doubles up to a ceiling, which is an
	// eighth of the time without data, within these limits.
	minPullCeiling = 2 * time.Second
	maxPullCeiling = 5 * time.Minute
)

// pullRounds is the part of progress that paces repair.
type pullRounds struct {
	first, last    time.Time // zero before the first round
	repairDeadline time.Time // when the producer should have repaired the first stall
	lastReport     time.Time // zero before the first stall report
	backoff        time.Time // no round starts earlier
	idleCount      int       // rounds since the last data or attempt
	// emptyProbeCount probes found nothing, or were suppressed by the rate limit.
	emptyProbeCount int
}

// round describes one pull round.
type round struct {
	isUnlikely    bool // Earlier rounds have found nothing.
	isUnavailable bool
	isReportDue   bool
}

// getRoundTime returns when the next pull round is due. isProbablyLost means that
// no broadcast is expected and that no peer has shown any data.
func (p *progress) getRoundTime(others activity, timeout time.Duration, isProbablyLost bool) time.Time {
	r := &p.rounds
	if p.state == stateReceiving {
		return selectLaterTime(p.getStallTime(others, timeout), r.backoff)
	}
	isProbablyLost = isProbablyLost && p.state == stateStalled && r.emptyProbeCount >= probesPerRole
	if isProbablyLost {
		timeout = min(timeout, lostBlockTimeout)
	}
	ceiling := min(max(r.last.Sub(p.lastData)/8, minPullCeiling), maxPullCeiling)
	roundTime := selectLaterTime(r.last.Add(min(timeout<<min(max(r.idleCount-1, 0), 16), ceiling)), p.lastBroadcast.Add(timeout))
	roundTime = selectLaterTime(roundTime, p.getResumedStallTime(others, timeout))
	if r.idleCount == unavailableRoundCount && isProbablyLost {
		roundTime = selectLaterTime(roundTime, p.lastData.Add(UnavailableDelay))
	}
	return selectLaterTime(roundTime, r.backoff)
}

// postponeRound follows a timer for roundTime that fired at now. If that is
// late, the process was not running, so its sockets may hold unread rows.
func (p *progress) postponeRound(roundTime, now time.Time, timeout time.Duration) {
	if lateness := now.Sub(roundTime); lateness > 0 && !roundTime.Equal(p.rounds.backoff) {
		p.rounds.backoff = now.Add(min(lateness, timeout))
	}
}

// beginRound is called at getRoundTime.
func (p *progress) beginRound(now time.Time, timeout time.Duration) (next round) {
	r := &p.rounds
	// The broadcast may still be delivering, and the rows of the previous report may be in transit.
	isDelivering := !r.last.IsZero() && now.Sub(p.lastBroadcast) < timeout
	if next.isReportDue = !isDelivering && now.Sub(r.lastReport) >= repairHopCount*timeout && (r.idleCount <= unavailableRoundCount || p.hasData()); next.isReportDue {
		r.lastReport = now
	}
	if p.markStalled(); r.first.IsZero() {
		r.first, r.repairDeadline = now, now.Add(min(repairHopCount*timeout, maxRepairWait))
	}
	next.isUnlikely = r.idleCount >= unavailableRoundCount
	if next.isUnavailable = next.isUnlikely && now.Sub(p.lastData) >= UnavailableDelay; next.isUnavailable {
		p.markUnavailable()
	}
	r.last = now
	r.idleCount++
	return next
}

// canPull reports whether to request rows from a peer. Pulls would duplicate rows in transit
// while pushed rows arrive, and from an incomplete peer until repairDeadline. Faulty forwarders
// can send rows slowly, so arrivals count only for maxRepairWait beyond that deadline.
func (p *progress) canPull(isPeerComplete bool, now time.Time, timeout time.Duration) bool {
	// A slow broadcast has longer gaps between rows.
	maxGap := max(timeout, p.lastPush.Sub(p.start)) / pushGapDivisor
	// Forwarders serve relays first, so a node without data may only be the last in their queues.
	expectsRows := now.Sub(p.lastPush) < maxGap || !p.hasData() && !isPeerComplete
	if !p.isPulling() || expectsRows && now.Sub(p.rounds.repairDeadline) < maxRepairWait {
		return false
	}
	return isPeerComplete || !p.wasEvicted && !now.Before(p.rounds.repairDeadline)
}
