package fraud

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/square"
)

// These describe the large load. A model has 1/fleetScale of the light nodes, and of each relay's link.
const (
	fleetRelayCount, fleetNodeCount, fleetScale = 128, 100_000 / fleetScale, 10
	fleetProofSize, fleetLinkRate               = 206_000, 118e6 / fleetScale
	// Each honest block takes three bursts of fleetHopSize bytes from a relay's link.
	fleetHopSize, fleetHopDelay = 24e6 / fleetScale, 300 * time.Millisecond
	// The relay that finds the proof sends it to the others within half of maxProofSpread, apart from the round trips. At the peak it needs all of it.
	maxProofSpread = time.Second
	// A relay notifies its subscribers within subscriberSpread, and its standbys from standbyDelay on, in standbyStepCount steps.
	subscriberSpread, standbyDelay, standbyStepInterval, standbyStepCount = 100 * time.Millisecond, 500 * time.Millisecond, 50 * time.Millisecond, 80
	// It takes relayCoreCount steps at once while its link has at most maxLeadBacklog to send.
	relayCoreCount, maxLeadBacklog = 4, time.Second
	// minPacedSize is what the answer to a request for part 0 takes from a relay's link.
	minPacedSize = 4 << 10
)

var regionRoundTrips = [3][3]time.Duration{
	{4 * time.Millisecond, 90 * time.Millisecond, 145 * time.Millisecond},
	{90 * time.Millisecond, 4 * time.Millisecond, 240 * time.Millisecond},
	{145 * time.Millisecond, 240 * time.Millisecond, 4 * time.Millisecond},
}

// fleetModel describes light nodes that share the lossless links of their relays, which answer in the order of the requests.
type fleetModel struct {
	blockInterval time.Duration
	// colluderCount relays never complete the proof. They announce it colluderLead before the first honest relay has it, if that is not 0.
	colluderCount int
	colluderLead  time.Duration
	// isTruncating makes them answer every part but the last, instead of none.
	isTruncating bool
}

type eventQueue []modelEvent

func (q eventQueue) Len() int           { return len(q) }
func (q eventQueue) Less(i, j int) bool { return q[i].at.Before(q[j].at) }
func (q eventQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(event any)    { *q = append(*q, event.(modelEvent)) }

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

type fleetRun struct {
	fleetModel
	t          *testing.T
	start, now time.Time
	events     eventQueue
	hash       header.Hash
	parts      []lightproto.Message
	// busyUntil is when each relay's link has sent its queue.
	busyUntil [fleetRelayCount]time.Time

	honestBytes int
	// maxHopWait is the longest time for which a burst of an honest block waited for a link.
	maxHopWait time.Duration
	latencies  []time.Duration
}

// fleetNode has its entry at index 0 of relayIndices and sources.
type fleetNode struct {
	*fleetRun
	region       int
	relayIndices []int
	sources      [12]proofSource
	wakeAt       time.Time
	isRejected   bool
}

func (r *fleetRun) scheduleEvent(at time.Time, handle func()) {
	heap.Push(&r.events, modelEvent{at, handle})
}

// reserveLink returns when size bytes have left the relay.
func (r *fleetRun) reserveLink(relayIndex, size int) time.Time {
	r.busyUntil[relayIndex] = step.SelectLater(r.busyUntil[relayIndex], r.now).Add(time.Duration(float64(size) / fleetLinkRate * float64(time.Second)))
	return r.busyUntil[relayIndex]
}

// isColluding spreads the colluders over the regions, and excludes the relay that finds the proof.
func (r *fleetRun) isColluding(relayIndex int) bool {
	return relayIndex >= fleetRelayCount-r.colluderCount
}

func (n *fleetNode) getDelay(index int) time.Duration {
	return regionRoundTrips[n.region][n.relayIndices[index]%3] / 2
}

func (n *fleetNode) summarizeTransfers(hash header.Hash) (summary transferSummary) {
	for index := range n.sources {
		summary.addTransfer(n.sources[index].findTransfer(hash))
	}
	return summary
}

func (n *fleetNode) sendNotice(index int, sentAt time.Time) {
	n.scheduleEvent(sentAt.Add(n.getDelay(index)), func() { n.handleNotice(index) })
}

func (n *fleetNode) handleNotice(index int) {
	if n.isRejected {
		return
	}
	isLeading := n.summarizeTransfers(n.hash).count > 0 &&
		!slices.ContainsFunc(n.sources[:], func(other proofSource) bool { return other.hasCurrentNotice(n.now, n.hash) })
	n.sources[index].addOffer(proofOffer{hash: n.hash, proofSize: fleetProofSize, noticedAt: n.now, isFromEntry: index == 0, isLeading: isLeading})
	n.sendRequests()
}

func (n *fleetNode) handleFraud(lightproto.Fraud) error {
	n.isRejected, n.latencies = true, append(n.latencies, n.now.Sub(n.start))
	for index := range n.sources {
		n.sources[index].cancelProof(n.hash)
	}
	return nil
}

func (n *fleetNode) sendRequests() {
	var wakeAt time.Time
	for index := range n.sources {
		request, dueAt := n.sources[index].takeRequest(n.now, n.summarizeTransfers)
		if wakeAt = step.SelectEarlier(wakeAt, dueAt); request != nil {
			n.scheduleEvent(n.now.Add(n.getDelay(index)), func() { n.answerRequest(index, request) })
		}
	}
	if !wakeAt.IsZero() && !wakeAt.Equal(n.wakeAt) {
		n.wakeAt = wakeAt
		n.scheduleEvent(wakeAt, n.sendRequests)
	}
}

func (n *fleetNode) answerRequest(index int, request *lightproto.GetFraudParts) {
	endIndex, sentAt := request.FirstIndex+request.PartCount, n.now
	if relayIndex := n.relayIndices[index]; !n.isColluding(relayIndex) {
		size := 0
		for _, part := range n.parts[request.FirstIndex:endIndex] {
			size += len(part.(*lightproto.FraudPart).Data)
		}
		n.honestBytes, sentAt = n.honestBytes+size, n.reserveLink(relayIndex, max(size, minPacedSize))
	} else if endIndex = min(endIndex, len(n.parts)-1); !n.isTruncating {
		return
	}
	n.scheduleEvent(sentAt.Add(n.getDelay(index)), func() {
		for _, part := range n.parts[request.FirstIndex:endIndex] {
			if err := n.sources[index].addPart(n.now, part.(*lightproto.FraudPart).Data, n.handleFraud); err != nil {
				n.t.Fatal(err)
			}
		}
		n.sendRequests()
	})
}

func (r *fleetRun) scheduleHonestBlocks() {
	for blockAt := r.start; blockAt.Sub(r.start) < time.Minute; blockAt = blockAt.Add(r.blockInterval) {
		for hop := range time.Duration(3) {
			r.scheduleEvent(blockAt.Add(hop*fleetHopDelay), func() {
				for relayIndex, busyUntil := range r.busyUntil {
					r.maxHopWait = max(r.maxHopWait, busyUntil.Sub(r.now))
					r.reserveLink(relayIndex, fleetHopSize)
				}
			})
		}
	}
}

func (r *fleetRun) scheduleStandbyNotices(relayIndex int, start time.Time, notices []func()) {
	groupSize, sentCount := 1+len(notices)/standbyStepCount, 0
	for stepIndex := range standbyStepCount {
		r.scheduleEvent(start.Add(time.Duration(stepIndex)*standbyStepInterval), func() {
			endIndex := (stepIndex + 1) * groupSize
			if r.busyUntil[relayIndex].Sub(r.now) <= maxLeadBacklog {
				endIndex = sentCount + relayCoreCount*groupSize
			}
			for ; sentCount < min(endIndex, len(notices)); sentCount++ {
				notices[sentCount]()
			}
		})
	}
}

// runFleet returns with sorted latencies, which count from the time at which the first honest relay has the proof.
func (m fleetModel) runFleet(t *testing.T) *fleetRun {
	rejected, random := header.Header{Height: 1, Commitment: square.Commitment{BlockLength: 1}}, rand.New(rand.NewPCG(1, 0))
	r := &fleetRun{fleetModel: m, t: t, start: time.Unix(1_800_000_000, 0), hash: rejected.Hash()}
	r.parts = (&lightproto.Fraud{Header: rejected, Proof: make([]byte, fleetProofSize)}).ListParts()
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	const finderIndex = 1
	var proofTimes [fleetRelayCount]time.Time
	for relayIndex := range proofTimes {
		if proofTimes[relayIndex] = r.start; relayIndex != finderIndex {
			proofTimes[relayIndex] = r.start.Add(regionRoundTrips[finderIndex][relayIndex%3]*3/2 + drawDuration(maxProofSpread*time.Second/m.blockInterval))
		}
	}
	var standbyNotices [fleetRelayCount][]func()
	for nodeIndex := range fleetNodeCount {
		n := &fleetNode{fleetRun: r, region: nodeIndex % 3}
		n.relayIndices = random.Perm(fleetRelayCount)[:len(n.sources)]
		for index, relayIndex := range n.relayIndices {
			noticeAt := proofTimes[relayIndex].Add(drawDuration(subscriberSpread))
			switch {
			case r.isColluding(relayIndex) && m.colluderLead == 0:
				continue
			case r.isColluding(relayIndex):
				noticeAt = r.start.Add(-m.colluderLead)
			case index > 0:
				standbyNotices[relayIndex] = append(standbyNotices[relayIndex], func() { n.sendNotice(index, r.now) })
				continue
			}
			n.sendNotice(index, noticeAt)
		}
	}
	for relayIndex, notices := range standbyNotices {
		random.Shuffle(len(notices), func(i, j int) { notices[i], notices[j] = notices[j], notices[i] })
		r.scheduleStandbyNotices(relayIndex, proofTimes[relayIndex].Add(standbyDelay), notices)
	}
	for r.scheduleHonestBlocks(); len(r.events) > 0; {
		event := heap.Pop(&r.events).(modelEvent)
		r.now = event.at
		event.handle()
	}
	slices.Sort(r.latencies)
	return r
}

func TestFleetOfTheLargeLoadRejectsInTimeWithoutDuplicateProofs(t *testing.T) {
	const steady, peak, third, maxCopyCount = 2 * time.Second, time.Second, fleetRelayCount / 3, 1.1
	for _, test := range []struct {
		name       string
		model      fleetModel
		maxLatency time.Duration
	}{
		{"honest entries", fleetModel{steady, 0, 0, false}, 3 * time.Second},
		{"honest entries at the peak", fleetModel{peak, 0, 0, false}, 4 * time.Second},
		{"silent colluders", fleetModel{steady, third, 0, false}, 4500 * time.Millisecond},
		{"false notices", fleetModel{steady, third, time.Millisecond, false}, 5500 * time.Millisecond},
		{"truncated proofs at the peak", fleetModel{peak, third, time.Millisecond, true}, 7 * time.Second},
	} {
		r := test.model.runFleet(t)
		if len(r.latencies) != fleetNodeCount {
			t.Fatalf("%s: %d nodes rejected the block, expected %d", test.name, len(r.latencies), fleetNodeCount)
		}
		getPercentile := func(percent int) float64 { return r.latencies[(fleetNodeCount-1)*percent/100].Seconds() }
		copyCount := float64(r.honestBytes) / (fleetNodeCount * fleetProofSize)
		t.Logf("%-30s half %.1f s, 90%% %.1f s, 99%% %.1f s, last %.1f s; %.2f copies; a hop waits up to %.1f s",
			test.name, getPercentile(50), getPercentile(90), getPercentile(99), getPercentile(100), copyCount, r.maxHopWait.Seconds())
		if r.latencies[fleetNodeCount-1] > test.maxLatency || copyCount > maxCopyCount {
			t.Errorf("%s: expected at most %v and %v copies", test.name, test.maxLatency, maxCopyCount)
		}
	}
}
