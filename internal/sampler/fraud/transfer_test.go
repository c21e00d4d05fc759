package fraud

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/sampler/step"
	"github.com/baltra/dasnet/internal/square"
)

const lineProofSize, subtreeProofSize = 107_623, 1_100_000

// transferModel describes one node's 12 connections. Colluders announce every proof first, and answer part 0 at once.
type transferModel struct {
	proofCount, proofSize int
	// An honest relay answers after a half to one and a half times roundTrip.
	roundTrip time.Duration
	// A colluder waits partInterval before each slice of a proof. It omits the last one, or all if partInterval is 0.
	partInterval time.Duration
	// colluderShare is the probability that a connection colludes. One is always honest.
	colluderShare float64
}

type modelEvent struct {
	at     time.Time
	handle func()
}

type modelRun struct {
	transferModel
	t       *testing.T
	random  *rand.Rand
	now     time.Time
	events  []modelEvent // In order of time, and then of insertion.
	sources [12]proofSource
	frauds  map[header.Hash]*lightproto.Fraud

	isColluding [12]bool
	rejected    map[header.Hash]bool
	rejectedAt  time.Time
	honestBytes int
}

func (r *modelRun) scheduleEvent(delay time.Duration, handle func()) {
	r.events = append(r.events, modelEvent{r.now.Add(delay), handle})
	slices.SortStableFunc(r.events, func(a, b modelEvent) int { return a.at.Compare(b.at) })
}

func (r *modelRun) summarizeTransfers(hash header.Hash) (summary transferSummary) {
	for index := range r.sources {
		summary.addTransfer(r.sources[index].findTransfer(hash))
	}
	return summary
}

func (r *modelRun) handleFraud(fraud lightproto.Fraud) error {
	r.rejected[fraud.Header.Hash()], r.rejectedAt = true, r.now
	for index := range r.sources {
		r.sources[index].cancelProof(fraud.Header.Hash())
	}
	return nil
}

func (r *modelRun) answerRequest(index int, request *lightproto.GetFraudParts) {
	parts, delay := r.frauds[request.HeaderHash].ListParts(), time.Duration(0)
	if !r.isColluding[index] {
		delay = r.roundTrip/2 + time.Duration(r.random.Int64N(int64(r.roundTrip)))
	}
	for partIndex := request.FirstIndex; partIndex < request.FirstIndex+request.PartCount; partIndex++ {
		data := parts[partIndex].(*lightproto.FraudPart).Data
		switch {
		case !r.isColluding[index]:
			r.honestBytes += len(data)
		case r.partInterval == 0 || partIndex == len(parts)-1:
			return
		case partIndex > 0:
			delay += r.partInterval
		}
		r.scheduleEvent(delay, func() {
			if err := r.sources[index].addPart(r.now, data, r.handleFraud); err != nil {
				r.t.Fatal(err)
			}
		})
	}
}

// runNode returns the time from the honest relays' first notice to the last rejection, and the copies from them.
func (m transferModel) runNode(t *testing.T, seed uint64) (latency time.Duration, copyCount float64) {
	start := time.Unix(1_800_000_000, 0)
	r := &modelRun{
		transferModel: m, t: t, random: rand.New(rand.NewPCG(seed, 0)), now: start,
		frauds: map[header.Hash]*lightproto.Fraud{}, rejected: map[header.Hash]bool{},
	}
	honestIndex, proof := r.random.IntN(len(r.sources)), make([]byte, m.proofSize)
	for index := range r.sources {
		r.isColluding[index] = index != honestIndex && r.random.Float64() < m.colluderShare
	}
	for height := range uint64(m.proofCount) {
		rejected := header.Header{Height: height, Commitment: square.Commitment{BlockLength: 1}}
		hash := rejected.Hash()
		r.frauds[hash] = &lightproto.Fraud{Header: rejected, Proof: proof}
		for index := range r.sources {
			noticeDelay := time.Duration(0)
			if index > 0 && !r.isColluding[index] { // A standby.
				noticeDelay = time.Duration(500+r.random.IntN(1000)) * time.Millisecond
			}
			r.scheduleEvent(noticeDelay, func() {
				if !r.rejected[hash] {
					r.sources[index].addOffer(proofOffer{hash: hash, proofSize: m.proofSize, noticedAt: r.now, isFromEntry: index == 0})
				}
			})
		}
	}
	r.processEvents()
	if len(r.rejected) != m.proofCount {
		t.Fatalf("seed %d: %d rejections, expected %d", seed, len(r.rejected), m.proofCount)
	}
	return r.rejectedAt.Sub(start), float64(r.honestBytes) / float64(m.proofCount*m.proofSize)
}

func (r *modelRun) processEvents() {
	for wakeAt := (time.Time{}); len(r.events) > 0 || !wakeAt.IsZero(); {
		if len(r.events) > 0 && (wakeAt.IsZero() || r.events[0].at.Before(wakeAt)) {
			event := r.events[0]
			r.now, r.events = event.at, r.events[1:]
			event.handle()
		} else {
			r.now = wakeAt
		}
		wakeAt = time.Time{}
		for index := range r.sources {
			request, dueAt := r.sources[index].takeRequest(r.now, r.summarizeTransfers)
			if wakeAt = step.SelectEarlier(wakeAt, dueAt); request != nil {
				r.answerRequest(index, request)
			}
		}
	}
}

func TestProofsArriveInTimeAndOnceFromHonestRelays(t *testing.T) {
	const (
		nodeCount, maxMeanCopyCount = 200, 1.2
		fast, mobile, overloaded    = 20 * time.Millisecond, 200 * time.Millisecond, 3 * time.Second
		truncating, slow            = time.Millisecond, 3 * time.Second
	)
	for _, test := range []struct {
		name       string
		model      transferModel
		maxLatency time.Duration
	}{
		{"no fault", transferModel{1, lineProofSize, fast, 0, 0}, 2 * fast},
		{"overload", transferModel{1, lineProofSize, overloaded, 0, 0}, 2 * overloaded},
		{"stall of 12 s", transferModel{1, lineProofSize, 12 * time.Second, 0, 0}, 18 * time.Second},
		{"burst in overload", transferModel{6, lineProofSize, overloaded, 0, 0}, 2 * overloaded},
		{"a third silent", transferModel{1, lineProofSize, fast, 0, 1. / 3}, 6 * time.Second},
		{"a third slow", transferModel{1, lineProofSize, mobile, slow, 1. / 3}, 7 * time.Second},
		{"a third truncating in a burst", transferModel{6, lineProofSize, mobile, truncating, 1. / 3}, 9 * time.Second},
		{"a third silent at 1 s", transferModel{1, lineProofSize, time.Second, 0, 1. / 3}, 8 * time.Second},
		{"a third silent in overload", transferModel{1, lineProofSize, overloaded, 0, 1. / 3}, time.Minute},
		{"a third truncating in overload", transferModel{1, lineProofSize, overloaded, truncating, 1. / 3}, time.Minute},
		{"all but one truncating", transferModel{1, lineProofSize, mobile, truncating, 1}, 8 * time.Second},
		{"all but one slow in a burst", transferModel{6, lineProofSize, mobile, slow, 1}, 9 * time.Second},
		{"large, a third truncating", transferModel{1, subtreeProofSize, fast, truncating, 1. / 3}, 9 * time.Second},
	} {
		var maxLatency time.Duration
		meanCopyCount := 0.0
		for seed := range uint64(nodeCount) {
			latency, copyCount := test.model.runNode(t, seed)
			maxLatency = max(maxLatency, latency)
			meanCopyCount += copyCount / nodeCount
		}
		t.Logf("%s: %.2f copies, last rejection after %v", test.name, meanCopyCount, maxLatency.Round(time.Millisecond))
		if meanCopyCount > maxMeanCopyCount || maxLatency > test.maxLatency {
			t.Errorf("%s: expected at most %v copies and %v", test.name, maxMeanCopyCount, test.maxLatency)
		}
	}
}

func TestRepeatedNoticeOfADeferredProofStaysStale(t *testing.T) {
	var source proofSource
	start, concealed := time.Unix(1_800_000_000, 0), header.Hash{1}
	source.addOffer(proofOffer{hash: concealed, noticedAt: start})
	for index := range maxProofOfferCount {
		source.addOffer(proofOffer{hash: header.Hash{2, byte(index)}, noticedAt: start})
	}
	now := start.Add(staleNoticeAge)
	if !source.addOffer(proofOffer{hash: concealed, noticedAt: now}) || !source.hasOffer(concealed) {
		t.Fatal("the repeated notice did not restore the deferred offer")
	}
	if source.hasCurrentNotice(now, concealed) {
		t.Errorf("the notice is current %v after the first, expected it to be stale", staleNoticeAge)
	}
}
