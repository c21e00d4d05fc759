package circuit

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/relay/liveness"
	"github.com/baltra/dasnet/internal/node/relay/rounds"
	"github.com/baltra/dasnet/internal/square"
)

const maxWindowSize = 16

// testWindow holds a window and the progress of its blocks, by height.
type testWindow struct {
	*window
	t                       *testing.T
	now                     rounds.Time
	isCertified, hasArrived map[uint64]bool
	admittedHeights         chan uint64
	// heldCount counts the calls of pushBlock that have not returned.
	heldCount      atomic.Int32
	hasFullLinks   atomic.Bool
	unsampledBytes atomic.Int64
	roundCount     int
	failover       liveness.Failover
}

// runWindowTest also checks the shutdown, because synctest fails if a block still waits at the end.
func runWindowTest(t *testing.T, test func(w *testWindow)) {
	synctest.Test(t, func(t *testing.T) {
		w := &testWindow{t: t, now: 1, isCertified: map[uint64]bool{}, hasArrived: map[uint64]bool{}, admittedHeights: make(chan uint64, 2*maxWaitingCount)}
		getProgress := func(key blockKey) (bool, bool) { return w.isCertified[key.height], w.hasArrived[key.height] }
		w.window = &window{
			limits: Limits{WindowSize: maxWindowSize, RoundSize: maxWindowSize, SquareSize: 8}, getProgress: getProgress,
			stretchTimeout: func(timeout, _ time.Duration) time.Duration { return timeout }, pushRound: w.recordRound,
			areLinksFull: w.hasFullLinks.Load, requestCheck: func() {}, getFailover: func() liveness.Failover { return w.failover },
			setUnsampledBytes: func(size int) { w.unsampledBytes.Store(int64(size)) }, hasChanged: make(chan struct{}, 1),
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go w.run(ctx)
		test(w)
	})
}

func (w *testWindow) recordRound(round []*slot) {
	w.roundCount++
	for _, s := range round {
		w.admittedHeights <- s.height
	}
}

func (w *testWindow) requestSlots(size int, isCertified bool, heights ...uint64) {
	for _, height := range heights {
		w.isCertified[height] = isCertified
		go func() {
			w.heldCount.Add(1)
			defer w.heldCount.Add(-1)
			w.pushBlock(&slot{blockKey: blockKey{height: height}, cells: &square.Square{}, size: size, squareSize: 1, paddedLength: 1})
		}()
		synctest.Wait()
	}
}

// requireAdmitted advances the clock by duration, and checks the heights admitted since its last call.
func (w *testWindow) requireAdmitted(duration time.Duration, expected ...uint64) {
	w.t.Helper()
	for end := w.now + duration; w.now < end; w.now += rounds.CheckInterval {
		w.CheckDeadlines(w.now)
		synctest.Wait()
	}
	synctest.Wait()
	var heights []uint64
	for len(w.admittedHeights) > 0 {
		heights = append(heights, <-w.admittedHeights)
	}
	if slices.Sort(heights); !slices.Equal(heights, expected) {
		w.t.Fatalf("admitted the heights %v, expected %v", heights, expected)
	}
}

func TestWindowAdmitsTheLowestHeightsWithinItsSize(t *testing.T) {
	runWindowTest(t, func(w *testWindow) {
		w.requestSlots(maxWindowSize/2, true, 1, 2, 5, 3, 4)
		w.requireAdmitted(time.Second, 1, 2)
		for height := uint64(1); height <= 3; height++ {
			w.hasArrived[height] = true
			w.requireAdmitted(rounds.CheckInterval, height+2)
		}
		w.hasArrived[4], w.hasArrived[5] = true, true
		if w.CheckDeadlines(w.now) {
			w.t.Error("the empty window has a deadline, expected none")
		}
	})
}

func TestWindowAdmitsAnOversizedBlockAloneUntilItsSlotExpires(t *testing.T) {
	for isCertified, timeout := range map[bool]time.Duration{true: certifiedSlotTimeout, false: uncertifiedSlotTimeout} {
		runWindowTest(t, func(w *testWindow) {
			w.requestSlots(2*maxWindowSize, isCertified, 1)
			w.requestSlots(1, false, 2)
			w.requireAdmitted(timeout, 1)
			w.requireAdmitted(2*rounds.CheckInterval, 2)
		})
	}
}

func TestCertifiedBlockPassesUncertifiedOnesInTheWindow(t *testing.T) {
	runWindowTest(t, func(w *testWindow) {
		w.requestSlots(maxWindowSize, false, 1, 2, 3, 4)
		w.requireAdmitted(rounds.CheckInterval, 1)
		w.isCertified[3], w.isCertified[4] = true, true
		w.requireAdmitted(rounds.CheckInterval, 3)
	})
}

func TestWindowMakesNoBlockWaitForAHigherOne(t *testing.T) {
	runWindowTest(t, func(w *testWindow) {
		w.requestSlots(maxWindowSize, true, 2, 3, 1)
		w.requireAdmitted(rounds.CheckInterval, 1, 2)
	})
}

func TestWindowBoundsTheWaitingBlocksAndTheirSquares(t *testing.T) {
	runWindowTest(t, func(w *testWindow) {
		for height := range uint64(1 + maxWaitingCount) {
			w.requestSlots(maxWindowSize, true, 1+height)
		}
		w.requireAdmitted(time.Second, 1)
		if count := w.heldCount.Load(); count != 8 {
			w.t.Errorf("%d squares are held, expected 8", count)
		}
		w.requestSlots(maxWindowSize, true, 100, 101)
		w.requireAdmitted(time.Second, 2, 3)
	})
}

func TestWaitingBlocksLeaveInOneRound(t *testing.T) {
	runWindowTest(t, func(w *testWindow) {
		w.limits.RoundSize = 3 * maxWindowSize
		w.requestSlots(maxWindowSize, true, 1, 2, 3, 4, 5)
		w.requireAdmitted(time.Second, 1)
		w.hasArrived[1] = true
		w.requireAdmitted(time.Second, 2, 3, 4)
		if w.roundCount != 2 {
			w.t.Errorf("%d rounds, expected 2", w.roundCount)
		}
	})
}

func TestCertifiedBlocksBeyondTheHeldSquaresCountAgainstTheProducersCredit(t *testing.T) {
	runWindowTest(t, func(w *testWindow) {
		w.limits.SquareSize = 0
		w.requestSlots(maxWindowSize, true, 1, 2, 3, 4)
		w.requestSlots(maxWindowSize, false, 5)
		w.requireAdmitted(time.Second, 1)
		for index, expected := range []int64{2, 2, 1, 0} { // Height 2 holds its square.
			if size := w.unsampledBytes.Load(); size != expected {
				w.t.Errorf("%d unsampled bytes with height %d in flight, expected %d", size, index+1, expected)
			}
			w.hasArrived[uint64(index+1)] = true
			w.requireAdmitted(rounds.CheckInterval, uint64(index+2))
		}
	})
}

func TestWindowStartsNoRoundWhileTheLinksAreFull(t *testing.T) {
	runWindowTest(t, func(w *testWindow) {
		w.hasFullLinks.Store(true)
		w.requestSlots(1, true, 1, 2)
		w.requireAdmitted(2 * maxSlotTimeout)
		w.hasFullLinks.Store(false)
		w.requireAdmitted(rounds.CheckInterval, 1, 2)
	})
}

func TestNewerBlocksWaitForAFailoverInProportionToItsReplies(t *testing.T) {
	for size, expectedDelay := range map[int]time.Duration{maxWindowSize / 8: time.Second, maxWindowSize / 2: maxFailoverTime} {
		runWindowTest(t, func(w *testWindow) {
			w.failover = liveness.Failover{StartedAt: time.Now(), LastHeight: 1, LostBlocks: 1}
			w.requestSlots(size, true, 1, 2)
			time.Sleep(expectedDelay - time.Millisecond)
			w.requireAdmitted(rounds.CheckInterval, 1)
			time.Sleep(time.Millisecond)
			w.requireAdmitted(rounds.CheckInterval, 2)
		})
	}
}
