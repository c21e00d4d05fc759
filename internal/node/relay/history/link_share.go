package history

import (
	"context"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
)

// linkBurstDuration is how far a linkShare may run ahead of its rate.
const linkBurstDuration = 100 * time.Millisecond

// linkShare bounds the bytes per second that one kind of work for old heights takes from live blocks. It is safe for concurrent use.
// See journal/catch-up-at-the-large-load.md.
type linkShare struct {
	bytesPerSecond int

	mutex sync.Mutex
	// busyUntil is when all bytes so far have passed at that rate.
	busyUntil time.Time
}

// chargeBytes returns when size bytes have passed, after those of earlier calls, or when ctx ends.
func (s *linkShare) chargeBytes(ctx context.Context, size int) {
	s.mutex.Lock()
	delay := max(time.Until(s.busyUntil), 0) + time.Duration(float64(size)/float64(s.bytesPerSecond)*float64(time.Second))
	s.busyUntil = time.Now().Add(delay)
	s.mutex.Unlock()
	if delay > linkBurstDuration {
		timing.Sleep(ctx, delay-linkBurstDuration)
	}
}
