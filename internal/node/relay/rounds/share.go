package rounds

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
)

const (
	// shareBurst is the working time that a Share can save up. It covers a failover.
	shareBurst = 2 * time.Second
	// These bound the cost of one piece of work, whose duration includes the time for which it was preempted or paused.
	// maxUrgentCharge is about one time slice, so that a saturated relay does not starve urgent work.
	maxUrgentCharge, maxBackgroundCharge = 20 * time.Millisecond, 250 * time.Millisecond
	// minPause lets an exhausted Share work in bursts, which need fewer wake-ups.
	minPause = 20 * time.Millisecond
)

// Share bounds the time that one kind of work takes from live blocks. It is safe for concurrent use.
type Share struct {
	getFraction  func() float64
	maxCharge    time.Duration
	isBackground bool

	mutex sync.Mutex
	// balance is the working time that remained at updatedAt. It is negative while workers pause.
	balance   time.Duration
	updatedAt time.Time
}

// NewUrgentShare returns a Share of fraction of each core's time, for work that verdicts await.
func NewUrgentShare(fraction float64) *Share {
	return &Share{getFraction: func() float64 { return fraction }, maxCharge: maxUrgentCharge, balance: shareBurst, updatedAt: time.Now()}
}

// NewBackgroundShare returns a Share of getFraction of each core's time, whose workers yield after each piece of work.
func NewBackgroundShare(getFraction func() float64) *Share {
	return &Share{getFraction: getFraction, maxCharge: maxBackgroundCharge, isBackground: true, balance: shareBurst, updatedAt: time.Now()}
}

// RunWork calls work, and then pauses for as long as the share requires, or until ctx ends.
// Urgent work never yields: on a saturated core one yield lasts as long as hundreds of requests.
func (s *Share) RunWork(ctx context.Context, work func()) {
	startedAt := time.Now()
	work()
	if pause := s.chargeTime(min(time.Since(startedAt), s.maxCharge)); pause >= minPause {
		timing.Sleep(ctx, pause)
	} else if s.isBackground {
		runtime.Gosched()
	}
}

func (s *Share) chargeTime(cost time.Duration) (pause time.Duration) {
	rate := s.getFraction() * float64(runtime.GOMAXPROCS(0))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.balance = time.Duration(min(float64(s.balance)+float64(now.Sub(s.updatedAt))*rate-float64(cost), float64(shareBurst)))
	s.updatedAt = now
	return time.Duration(float64(-s.balance) / rate)
}
