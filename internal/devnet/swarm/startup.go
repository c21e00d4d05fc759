package swarm

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/sampler"
)

const (
	// startRatePerCore, in nodes per second, keeps start-up from overloading the relays.
	startRatePerCore = 80
	// startWindow bounds the nodes that have started but lack circuits to the starts of this duration.
	startWindow = 3 * time.Second
	// subscriptionTimeout lets start-up proceed if no further node gets its circuits for this long.
	subscriptionTimeout      = 10 * time.Second
	subscriptionPollInterval = 50 * time.Millisecond
)

// startMembers starts the nodes and waits for their circuits and standing connections.
func (s *swarm) startMembers(ctx context.Context) {
	s.isStarted = true
	s.recordPresence(history.Presence{Lights: listOnlineIDs(s.members), Online: true})
	ramp := s.newStartRamp()
	for _, m := range s.members {
		if !ramp.waitForNextStart(ctx) {
			return
		}
		m.activateNode()
		ramp.addNode(func() bool { return m.node == nil || m.node.GetStatus().Subscribed })
	}
	if !ramp.waitForSubscriptions(ctx, 0) {
		s.logger.Warn("light nodes lack circuits at the end of start-up", "count", len(ramp.pending))
		return
	}
	connectionCount := sampler.GetConnectionCount(len(s.network.Relays))
	for _, m := range s.members {
		ramp.addNode(func() bool { return m.node == nil || m.node.GetStatus().Connections == connectionCount })
	}
	ramp.waitForSubscriptions(ctx, 0)
}

func (s *swarm) newStartRamp() *startRamp {
	swarmCount := max(1, len(s.host.Swarms))
	interval := time.Second * time.Duration(swarmCount) / time.Duration(startRatePerCore*runtime.NumCPU())
	ramp := &startRamp{interval: interval, nextSlot: time.Now(), maxPendingCount: int(startWindow / interval)}
	start, _ := plan.ReadStart(plan.GetStartPath(s.HistoryDirectory)) // ReplayEvents has reported any error.
	if start.Time.IsZero() {
		return ramp
	}
	// The timeline does not wait for this swarm. The swarms of many hosts together
	// would overload the relays, so they spread their starts over the remaining time.
	ramp.maxPendingCount = len(s.members)
	if remaining := time.Until(start.Time); remaining > 0 {
		ramp.interval = remaining * 4 / 5 / time.Duration(len(s.members))
	}
	ramp.deadline = time.Now().Add(ramp.interval*time.Duration(len(s.members)) + subscriptionTimeout)
	return ramp
}

// startRamp paces the starts of a swarm's nodes.
type startRamp struct {
	// A node starts at a random time in [nextSlot, nextSlot+interval].
	nextSlot time.Time
	interval time.Duration
	// pending has, for each started node that may lack circuits, a function that reports whether it has them.
	pending         []func() bool
	maxPendingCount int
	// deadline, if set, ends every wait for circuits.
	deadline time.Time
}

func (r *startRamp) addNode(isSubscribed func() bool) { r.pending = append(r.pending, isSubscribed) }

// waitForNextStart returns false if ctx has ended.
func (r *startRamp) waitForNextStart(ctx context.Context) bool {
	if len(r.pending) > r.maxPendingCount && !r.waitForSubscriptions(ctx, r.maxPendingCount) {
		r.maxPendingCount = math.MaxInt // The relays refuse further nodes, so waiting would gain nothing.
	}
	startTime := r.nextSlot.Add(rand.N(r.interval + 1))
	r.nextSlot = r.nextSlot.Add(r.interval)
	return timing.Sleep(ctx, time.Until(startTime))
}

// waitForSubscriptions waits until at most maxPendingCount nodes lack circuits. It returns
// false at the deadline, when ctx ends, or after subscriptionTimeout without progress.
func (r *startRamp) waitForSubscriptions(ctx context.Context, maxPendingCount int) bool {
	for lastProgress := time.Now(); ; {
		previousCount := len(r.pending)
		r.pending = slices.DeleteFunc(r.pending, func(isSubscribed func() bool) bool { return isSubscribed() })
		if len(r.pending) <= maxPendingCount {
			return true
		}
		if len(r.pending) < previousCount {
			lastProgress = time.Now()
		}
		isPastDeadline := !r.deadline.IsZero() && time.Now().After(r.deadline)
		isStalled := time.Since(lastProgress) >= subscriptionTimeout
		if isPastDeadline || isStalled || !timing.Sleep(ctx, subscriptionPollInterval) {
			return false
		}
	}
}
