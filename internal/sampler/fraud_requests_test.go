package sampler

import (
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/connections"
)

// proofSimulation gives each connection a delay of its notice and a round trip.
type proofSimulation struct {
	*simulation
	block     *testBlock
	fraud     *lightproto.Fraud
	startedAt time.Time
	// copyCount counts the copies of the proof that honest relays have sent.
	copyCount int
}

// startProof forgets the transfers of earlier proofs.
func (s *simulation) startProof(height uint64) *proofSimulation {
	p := &proofSimulation{simulation: s, startedAt: s.clock}
	p.block, p.fraud = s.newFraud(height)
	s.frauds, s.timers = []*lightproto.Fraud{p.fraud}, nil
	for _, c := range s.connections.List() {
		s.fraud.RemoveConnection(c)
	}
	return p
}

func (p *proofSimulation) scheduleMessage(c *connections.Connection, delay time.Duration, message lightproto.Message) {
	p.timers = append(p.timers, testTimer{p.clock.Add(delay), func() { p.HandleData(p.clock, c.RelayIndex, lightproto.Append(nil, message)) }})
	slices.SortStableFunc(p.timers, func(a, b testTimer) int { return a.dueAt.Compare(b.dueAt) })
}

// addSource makes c announce the proof. A colluder sends only the header.
func (p *proofSimulation) addSource(c *connections.Connection, noticeDelay, roundTrip time.Duration, isColluding bool) {
	p.scheduleMessage(c, noticeDelay, p.fraud.NewNotice())
	p.relays[c.RelayIndex].alterMessage = func(message lightproto.Message) lightproto.Message {
		part, isPart := message.(*lightproto.FraudPart)
		switch {
		case !isPart:
			return message
		case len(part.Data) == header.MaxSize:
			p.scheduleMessage(c, roundTrip, part)
		case !isColluding:
			p.copyCount++
			p.scheduleMessage(c, roundTrip, part)
		}
		return nil
	}
}

func (p *proofSimulation) waitForRejection() (latency time.Duration) {
	p.t.Helper()
	for p.settleEvents(); p.GetHeaderVerdict(p.block.hash).Status != StatusRejected; p.settleEvents() {
		if p.clock = p.getNextEventTime(); p.clock.Sub(p.startedAt) > time.Minute {
			p.t.Fatal("no rejection within a minute")
		}
	}
	return p.clock.Sub(p.startedAt)
}

func (p *proofSimulation) requireOneCopy(expectedLatency time.Duration) {
	p.t.Helper()
	if latency := p.waitForRejection(); latency != expectedLatency || p.copyCount != 1 {
		p.t.Errorf("rejected after %v and %d copies, expected %v and 1", latency, p.copyCount, expectedLatency)
	}
}

func TestEntryIsAskedAtOnceDespiteAnEarlierNotice(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	p := newSimulation(t, 12).startProof(1)
	p.addSource(p.connections.List()[1], 0, 0, true)
	p.addSource(p.connections.Entry(), time.Second, roundTrip, false)
	p.requireOneCopy(time.Second + 2*roundTrip)
}

func TestFirstNoticeAfterStaleOnesIsRequestedAtOnceAndWhole(t *testing.T) {
	const roundTrip, staleNoticeAge = time.Second, 2 * time.Second
	p := newSimulation(t, 12).startProof(1)
	p.addSource(p.connections.Entry(), 0, 0, true)
	for _, c := range p.connections.List()[1:] {
		p.addSource(c, staleNoticeAge, roundTrip, false)
	}
	p.requireOneCopy(staleNoticeAge + roundTrip)
}

func TestLateNodeWaitsLongerForItsEntryUpToALimit(t *testing.T) {
	for lateness, expectedDelay := range map[time.Duration]time.Duration{
		250 * time.Millisecond: time.Second, 1500 * time.Millisecond: 2 * time.Second,
	} {
		p := newSimulation(t, 12).startProof(1)
		p.addSource(p.connections.Entry(), 0, 0, true)
		p.addSource(p.connections.List()[1], 0, 0, false)
		p.settleEvents()
		dueAt := p.clock.Add(1500*time.Millisecond + (time.Second*time.Duration(len(p.fraud.Proof))>>20+1)/2) // Half of the span.
		p.advanceClock(dueAt.Sub(p.clock) - time.Nanosecond)
		p.clock = dueAt.Add(lateness)
		p.requireOneCopy(dueAt.Sub(p.startedAt) + expectedDelay)
	}
}

// Unlike transferModel, this covers the rules that depend on the Sampler: stale notices and its own lateness.
func TestSamplerRejectsInTimeAfterOneHonestCopy(t *testing.T) {
	const (
		runCount, maxMeanCopyCount = 60, 1.2
		mobile, overloaded         = 200 * time.Millisecond, 3 * time.Second
	)
	for name, test := range map[string]struct {
		// Each honest notice, and each answer, takes a half to one and a half times roundTrip.
		roundTrip time.Duration
		// Colluders announce the proof colluderLead before honest relays have it.
		colluderCount          int
		colluderLead, lateness time.Duration
		maxLatency             time.Duration
	}{
		"stall of 6 s":               {2 * overloaded, 0, 0, 0, 18 * time.Second},
		"a third, overload":          {overloaded, 4, 0, 0, 15 * time.Second},
		"overload":                   {overloaded, 0, 0, 0, 9 * time.Second},
		"a third is early":           {mobile, 4, 3 * time.Second, 0, 2 * time.Second},
		"a third is early, overload": {overloaded, 4, 3 * time.Second, 0, 10 * time.Second},
		"a third, late node":         {mobile, 4, 0, time.Second, 8 * time.Second},
		"all but one":                {mobile, 11, 0, 0, 8 * time.Second},
		"all but one, late node":     {mobile, 11, 0, time.Second, 9 * time.Second},
	} {
		s := newSimulation(t, 36)
		var maxLatency time.Duration
		copyCount := 0
		for height := range uint64(runCount) {
			p := s.startProof(height + 1)
			s.setLateness(test.lateness)
			for index, rank := range s.Random.Perm(len(s.connections.List())) {
				c, roundTrip := s.connections.List()[index], test.roundTrip/2+s.environment.DrawDuration(test.roundTrip)
				switch {
				case rank < test.colluderCount:
					p.addSource(c, 0, 0, true)
				case c == s.connections.Entry():
					p.addSource(c, test.colluderLead+roundTrip, roundTrip, false)
				default:
					p.addSource(c, test.colluderLead+roundTrip+time.Second/2+s.environment.DrawDuration(time.Second), roundTrip, false)
				}
			}
			maxLatency = max(maxLatency, p.waitForRejection()-test.colluderLead)
			copyCount += p.copyCount
		}
		meanCopyCount := float64(copyCount) / runCount
		t.Logf("%s: %.2f copies, last rejection after %v", name, meanCopyCount, maxLatency.Round(time.Millisecond))
		if meanCopyCount > maxMeanCopyCount || maxLatency > test.maxLatency {
			t.Errorf("%s: expected at most %v copies and %v", name, maxMeanCopyCount, test.maxLatency)
		}
	}
}

// setLateness makes the node act for the next 20 s as if it had just handled a timer that late.
func (s *simulation) setLateness(lateness time.Duration) {
	s.environment.StartStep(s.clock.Add(10*time.Second), s.clock, false)
	s.environment.StartStep(s.environment.Now.Add(s.environment.PlanTick(func() {})+lateness), s.clock, true)
}
